package check

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/lab/record"
)

const (
	// pageSize is how many consecutive packet indexes share one allocation.
	pageSize = 512
	// keptPages covers the 2^15 indexes behind the highest, which is as far back as a receiver can place a packet (RFC 3711, section 3.3.1).
	keptPages = 1 << 15 / pageSize
)

// IndexTap watches all that one session is sent, for two different packets under the same SRTP or SRTCP index.
// That would give away the plaintext of both, and with AES-GCM the authentication key. A session has one key, at every edge.
// The tap needs no key: 16 bits of a packet's authentication tag stand for its contents.
//
// The zero IndexTap is ready. It belongs to one goroutine.
type IndexTap struct {
	ids    []spaceID // of the spaces, apart from them so that a search touches little memory
	spaces []indexSpace
}

// spaceID is an SSRC, with rtcpSpace added for its RTCP.
type spaceID uint64

const rtcpSpace spaceID = 1 << 32

// indexSpace is the packets that share one run of indexes: the RTP or the RTCP of one SSRC.
type indexSpace struct {
	sender netip.AddrPort // of the latest packet
	latest int64          // its index
	page   *tagPage       // and the page that holds it

	highest int64
	pages   map[int64]*tagPage       // by their first index
	others  map[netip.AddrPort]int64 // the latest index of each earlier sender, which may wake from a pause and go on from there
}

// tagPage holds the tags of consecutive indexes. Zero stands for an index that has not been used.
type tagPage [pageSize]uint16

// Note takes a datagram as it was sent, and returns an error if another packet has had its index. It ignores all but SRTP and SRTCP.
func (t *IndexTap) Note(from netip.AddrPort, datagram []byte) error {
	const shortest, rtpVersion, firstRTCPType, lastRTCPType = 22, 2, 192, 223 // RFC 5761, section 4
	if len(datagram) < shortest || datagram[0]>>6 != rtpVersion {
		return nil
	}
	var id spaceID
	var s *indexSpace
	var index int64
	protocol := "SRTP"
	if firstRTCPType <= datagram[1] && datagram[1] <= lastRTCPType {
		id = rtcpSpace | spaceID(binary.BigEndian.Uint32(datagram[4:]))
		s, index, protocol = t.space(id), srtcpIndex(datagram), "SRTCP"
	} else {
		id = spaceID(binary.BigEndian.Uint32(datagram[8:]))
		s = t.space(id)
		index = s.unwrap(from, binary.BigEndian.Uint16(datagram[2:]))
	}
	// With either cipher and either protocol, the tag covers the eighth and seventh bytes from the end.
	slot, tag := s.slot(index), max(1, binary.BigEndian.Uint16(datagram[len(datagram)-8:]))
	if *slot != 0 && *slot != tag {
		return fmt.Errorf("%v sent a second, different packet under %s index %d of SSRC %d", from, protocol, index, uint32(id))
	}
	*slot = tag
	return nil
}

// srtcpIndex reads a packet's index. AES-GCM puts it last (RFC 7714), and AES-CM before a tag of ten bytes (RFC 3711).
func srtcpIndex(packet []byte) int64 {
	const encrypted, counterModeTag = 1 << 31, 10
	if len(packet)%4 != 0 {
		packet = packet[:len(packet)-counterModeTag]
	}
	return int64(binary.BigEndian.Uint32(packet[len(packet)-4:]) &^ encrypted)
}

func (t *IndexTap) space(id spaceID) *indexSpace {
	if i := slices.Index(t.ids, id); i >= 0 {
		return &t.spaces[i]
	}
	t.ids, t.spaces = append(t.ids, id), append(t.spaces, indexSpace{pages: map[int64]*tagPage{}, others: map[netip.AddrPort]int64{}})
	return &t.spaces[len(t.spaces)-1]
}

// Touches returns the memory that each packet touches first, for a caller that wants to fetch it ahead.
func (t *IndexTap) Touches() ([]spaceID, []indexSpace) { return t.ids, t.spaces } //nolint:revive // it is not to be read

// NextTags yields the places that the next RTP packets will probably write, for the same caller.
func (t *IndexTap) NextTags(yield func([]uint16) bool) {
	const ahead = 32
	for i, id := range t.ids {
		s := &t.spaces[i]
		if next := s.latest & (pageSize - 1); id < rtcpSpace && !yield(s.page[next:min(next+ahead, pageSize)]) {
			return
		}
	}
}

// unwrap returns the index with the given sequence number that is nearest to its sender's latest. A new sender goes on from the highest.
// One that returns may have woken from a pause, or may have been given the session back, so it goes on from whichever is nearer.
func (s *indexSpace) unwrap(from netip.AddrPort, sequence uint16) int64 {
	near := s.latest
	switch {
	case s.page == nil:
		s.sender, near = from, int64(sequence)
	case from != s.sender:
		near = s.highest
		if own, known := s.others[from]; known && distance(own, sequence) <= distance(s.highest, sequence) {
			near = own
		}
		s.others[s.sender], s.sender = s.latest, from
	}
	return near + int64(int16(sequence-uint16(near)))
}

// distance returns how far a sequence number is from that of an index, either way.
func distance(index int64, sequence uint16) int {
	ahead := int(int16(sequence - uint16(index)))
	return max(ahead, -ahead)
}

// slot makes an index the latest, and returns the place of its tag.
func (s *indexSpace) slot(index int64) *uint16 {
	if first := index &^ (pageSize - 1); s.page == nil || first != s.latest&^(pageSize-1) {
		if s.page = s.pages[first]; s.page == nil {
			s.page = new(tagPage)
			s.pages[first] = s.page
			delete(s.pages, first-(keptPages+1)*pageSize)
		}
	}
	s.latest, s.highest = index, max(s.highest, index)
	return &s.page[index&(pageSize-1)]
}

// ReusedIndex notes what an IndexTap has found in one of the viewer's sessions.
func (v *Viewer) ReusedIndex(now time.Time, found error) {
	v.update(now, func(at record.Millis) {
		v.flaw(record.Flaw{At: at, Kind: record.ReusedIndex, Wire: true, Detail: found.Error()})
	})
}
