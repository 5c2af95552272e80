package overload

import (
	"cmp"
	"math"
)

const (
	// A front door's traffic is left doorShare of a stated path, and no more than doorBitrate, which is what it sends as it answers all that a core can.
	doorShare, doorBitrate = 0.085, 20e6
	// paceShare of the stated rates is the most that is sent. The rest is for what the media port does not count: gossip, TCP's acknowledgements, and Ethernet's framing.
	paceShare = 0.97
	// mostJoins is more than one core admits in a second, so it only bounds the offers that a core has to refuse.
	mostJoins = 1000
)

// pathPerJoin is how much of its path gives an edge without a door one join a second. Their calls and handshakes then take a quarter of it.
var pathPerJoin = Rate{Bits: 250e3, Packets: 100}

// Stated is what the operator says of an edge's path. A rate of zero is unknown.
type Stated struct {
	Bitrate float64 // bit/s
	Packets float64 // a second, both ways together
	NoDoor  bool    // the node has no front door
}

func (s Stated) known() bool { return s.Bitrate > 0 || s.Packets > 0 }

// Trusted reports whether the ledger accounts for all that takes the path.
func (s Stated) Trusted() bool { return s.known() && s.NoDoor }

func (s Stated) rate() Rate {
	return Rate{cmp.Or(s.Bitrate, math.Inf(1)), cmp.Or(s.Packets, math.Inf(1))}
}

// capacity returns what the viewers may use of the path, beside a feed that takes so much.
func (s Stated) capacity(feed Rate) Rate {
	if s.NoDoor {
		return s.pace(feed)
	}
	left := s.rate().Times(1 - doorShare)
	left.Bits = max(left.Bits, s.rate().Bits-doorBitrate)
	return left.atMost(s.beside(feed).Times(paceShare))
}

// pace returns the rate at which bursts leave.
func (s Stated) pace(feed Rate) Rate {
	pace := s.beside(feed).Times(paceShare)
	if !s.NoDoor {
		pace.Bits = s.rate().Bits
	}
	return pace
}

func (s Stated) beside(feed Rate) Rate { return s.rate().minus(feed).atLeast(s.rate().Times(0.5)) }

// joins returns how many a second the edge can afford beside the load that is being sent, or zero if it knows of no limit.
func (s Stated) joins(p *prices, sending load, shards int) float64 {
	joins := p.joins(sending)
	if s.NoDoor {
		each := p.of(pathPerJoin).plus(-1, p.seat)
		joins = min(1/max(each[bits], each[packets]), float64(mostJoins*shards))
	}
	if math.IsInf(joins, 1) {
		return 0
	}
	return joins
}
