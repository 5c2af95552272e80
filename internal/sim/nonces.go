package sim

import (
	"encoding/binary"
	"net/netip"
	"time"

	"spillway.example/spillway/internal/rtc/transport"
)

// nonces watches all that edges send to viewers, lost packets too, for two different packets under one key and index.
// It has no keys: a viewer's port stands for its session, and a packet's authentication tag for its contents.
type nonces map[indexSpace]*usedIndexes

// indexSpace is the packets that share one run of SRTP or SRTCP indexes.
type indexSpace struct {
	viewer netip.AddrPort
	ssrc   uint32
	kind   transport.Kind
}

type usedIndexes struct {
	tags    map[int]*[64]uint32 // by the index over 64; zero where unused
	latest  map[netip.Addr]int  // each edge's
	highest int
}

// reused notes a datagram, and reports whether its index has been used for another.
func (n nonces) reused(from netip.Addr, to netip.AddrPort, datagram []byte) bool {
	kind := transport.Classify(datagram)
	word := func(fromEnd int) uint32 { return binary.BigEndian.Uint32(datagram[len(datagram)-fromEnd:]) }
	var ssrc uint32
	switch kind {
	case transport.KindRTP:
		ssrc = binary.BigEndian.Uint32(datagram[8:])
	case transport.KindRTCP:
		ssrc = binary.BigEndian.Uint32(datagram[4:])
	default:
		return false
	}
	used := n[indexSpace{to, ssrc, kind}]
	if used == nil {
		used = &usedIndexes{tags: map[int]*[64]uint32{}, latest: map[netip.Addr]int{}}
		n[indexSpace{to, ssrc, kind}] = used
	}

	const encrypted = 1 << 31
	var index int
	switch {
	case kind == transport.KindRTP:
		near, sent := used.latest[from]
		if !sent || used.highest-near >= 1<<15 { // a session can come back to an edge
			near = used.highest
		}
		index = near + int(int16(binary.BigEndian.Uint16(datagram[2:])-uint16(near)))
		used.latest[from], used.highest = index, max(used.highest, index)
	case len(datagram)%4 == 0: // AES-GCM puts the index last
		index = int(word(4) &^ encrypted)
	default: // AES-CM puts its tag of ten bytes last
		index = int(word(14) &^ encrypted)
	}

	if used.tags[index>>6] == nil {
		used.tags[index>>6] = new([64]uint32)
	}
	slot, tag := &used.tags[index>>6][index&63], word(8)|1
	earlier := *slot
	*slot = tag
	return earlier != 0 && earlier != tag
}

// tapNonces fails the run if an edge ever uses a key and index twice. It also notes whose media a cut drops.
func (w *world) tapNonces() {
	w.nonces, w.mediaCutAt = nonces{}, map[netip.Addr]time.Duration{}
	w.network.Tap = func(from, to netip.AddrPort, datagram []byte) {
		if from.Port() == mediaPort && w.watching[to.Addr()] && w.nonces.reused(from.Addr(), to, datagram) {
			w.failf("P1: %v used a key and index for a second packet to %v, at %v", from, to, now())
		}
		if a, b := w.side[from.Addr()], w.side[to.Addr()]; a != 0 && b != 0 && a != b && w.watching[to.Addr()] && transport.Classify(datagram) == transport.KindRTP {
			w.mediaCutAt[to.Addr()] = now()
		}
		for machine, lost := range w.cutOff {
			if machine.Addr() == from.Addr() && lost&toViewers != 0 && transport.Classify(datagram) == transport.KindRTP {
				w.mediaCutAt[to.Addr()] = now()
			}
		}
	}
}
