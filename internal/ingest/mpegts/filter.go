package mpegts

import (
	"bufio"
	"io"

	"github.com/asticode/go-astits"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

const (
	packetBytes, payloadBytes = astits.MpegTsPacketSize, 184
	syncByte                  = 0x47
	counterModulus            = 16

	// A table or an audio PES packet states its length in 16 bits. The limit leaves room for stuffing.
	maxSmallUnitPackets = 2 * (1 << 16) / payloadBytes
	maxPicturePackets   = feed.MaxFrameBytes / payloadBytes
	// maxPIDs bounds the PIDs that a connection ever uses, since the library keeps a buffer for each.
	maxPIDs = 2 * feed.MaxTracks
	// maxOpenPackets bounds the unfinished units of all PIDs together.
	maxOpenPackets = 2 * maxPicturePackets
	// maxGarbageBytes is how much input may be out of step with the sync byte before the next PAT.
	maxGarbageBytes = 32 << 10
)

var errNotTransportStream = signal.Refuse(signal.UnsupportedType, "the feed is not an MPEG transport stream with packets of 188 bytes")

// filter stands between the input and the library. It finds each packet's start, lets only the wanted PIDs through,
// bounds what the library gathers for them, and knows which of the gathered units have lost nothing.
type filter struct {
	in          *bufio.Reader
	err         error // what has ended the input
	pids        map[uint16]*pid
	openPackets int
	garbage     int // bytes that were skipped since the last PAT

	trustsStuffing bool
	closing        []byte // a closingPacket, from when it is due until the library has seen its header
}

// pid follows the packets of one PID.
type pid struct {
	limit   int // the most packets in one unit
	packets int // in the current unit
	counter uint8
	// starts are the first packets of the current unit and of the one before, unless something has been lost since.
	starts [2]*astits.Packet
	lost   bool // something has been lost since the reader last looked

	continuity continuity
	stuffing   stuffing
}

func newFilter(in io.Reader) *filter {
	return &filter{in: bufio.NewReader(in), pids: map[uint16]*pid{astits.PIDPAT: {limit: maxSmallUnitPackets}}}
}

// want lets a PID through, with units of up to so many packets.
func (f *filter) want(number uint16, limit int) {
	if f.pids[number] == nil {
		f.pids[number] = new(pid)
	}
	if f.pids[number].limit = limit; len(f.pids) > maxPIDs {
		f.err = feed.ErrTooManyTracks
	}
}

// Read yields one packet.
func (f *filter) Read(p []byte) (int, error) {
	if f.closing != nil {
		return copy(p, f.closing), nil
	}
	for f.err == nil {
		var packet []byte
		if packet, f.err = f.in.Peek(packetBytes); f.err != nil {
			break
		}
		if packet[0] == syncByte {
			copy(p, packet)
			_, _ = f.in.Discard(packetBytes)
			if known := f.pids[pidOf(p)]; known == nil || known.continuity.admit(p[:packetBytes]) {
				return packetBytes, nil
			}
			continue
		}
		_, _ = f.in.Discard(1)
		f.loseAll()
		if f.garbage++; f.garbage > maxGarbageBytes {
			f.err = errNotTransportStream
		}
	}
	return 0, f.err
}

// skips is the library's PacketSkipper, which sees each packet's header before the packet is gathered.
func (f *filter) skips(packet *astits.Packet) bool {
	if f.closing != nil {
		f.closing = nil
		return false
	}
	header, p := packet.Header, f.pids[packet.Header.PID]
	if header.TransportErrorIndicator {
		f.loseAll() // its PID may be wrong too
		return true
	}
	if p == nil || !header.HasPayload {
		return true
	}
	if p.starts[0] != nil && header.ContinuityCounter != (p.counter+1)%counterModulus {
		p.lose()
	}
	if p.starts[0] == nil {
		p.stuffing.latest = false // what came between is not known
	}
	if p.stuffing.follow(packet) {
		p.lose()
	}
	if p.counter = header.ContinuityCounter; header.PayloadUnitStartIndicator {
		f.openPackets, p.packets, p.starts = f.openPackets-p.packets, 0, [2]*astits.Packet{packet, p.starts[0]}
	}
	if p.starts[0] == nil {
		return true // the rest of a unit that is not whole
	}
	f.openPackets, p.packets = f.openPackets+1, p.packets+1
	if p.packets > p.limit || f.openPackets > maxOpenPackets {
		f.err = feed.ErrFrameTooLarge
	} else if f.trustsStuffing && p.limit == maxPicturePackets && p.stuffing.showsEnd() && (p.packets == 1 || statesNoLength(p.starts[0])) { // a packet has no payload yet
		f.closing, p.stuffing.ended = closingPacket(header), true
	}
	return false
}

// skipsUnit is the library's PacketsParser, which sees each gathered unit before it is parsed.
func (f *filter) skipsUnit(packets []*astits.Packet) (_ []*astits.DemuxerData, skip bool, _ error) {
	first, starts := packets[0], f.pids[packets[0].Header.PID].starts
	// At the end of the input the library hands over whatever it has.
	return nil, f.err != nil || first != starts[0] && first != starts[1], nil
}

func (f *filter) loseAll() {
	for _, p := range f.pids {
		p.lose()
	}
}

func (p *pid) lose() { p.starts, p.lost = [2]*astits.Packet{}, true }
