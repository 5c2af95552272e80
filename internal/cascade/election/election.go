// Package election decides which of a stream's senders is on air.
//
// Origins do not hear from each other, so their children arbitrate. An origin bids for a Sender when the stream is vacant,
// or has a sender that this one displaces. Each child's Arbiter tells every origin what it carries, and the best bid that it
// has heard. The sender on air then delays its frames a little, so that it can stop short of the bidder's next keyframe.
//
// The election decides only when a sender tries. Whether its keyframe may follow what was shown is up to package splice.
package election

import (
	"math"
	"math/rand/v2"
	"reflect"
	"time"

	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
)

// Timing holds the times that decide when a stream changes its sender. They bear only on how long viewers wait.
// P1 to P3 hold for any values, also different ones at each node, and the simulations check that with RandomTiming.
type Timing struct {
	// A sender counts as delivering for Lease after each frame: longer than a repair takes, and short enough for
	// its standby to be on air within a second. One whose frames are rarer, as of a still screen, gets up to LongestLease.
	Lease, LongestLease time.Duration
	// VacantAfter is how long reports must come without one that has the stream delivering. Every child reports within it.
	VacantAfter time.Duration
	// HoldsFor is how long a silent sender keeps those without a priority off the air. A still screen sends a frame a second.
	HoldsFor time.Duration
	// SteadyAfter is how long a sender must have run without a break to take the stream from one that is delivering.
	SteadyAfter time.Duration
	// ReplacedAfter is how long a successor's frames must span before a sender is told to stay away. The backlog of a dead session is over sooner.
	ReplacedAfter time.Duration

	// BidLife is how long a bid counts after it was last heard of.
	BidLife time.Duration
	// A bid whose sender is being asked, and has not got on air in ClaimLife, makes way for other bids for ClaimRest.
	ClaimLife, ClaimRest time.Duration
	// YieldSlack allows for a keyframe that is slower than the last, and for the ticks on which origins act.
	YieldSlack time.Duration
	// YieldLife is ample for a yield to be obeyed, and for word of that to come back.
	YieldLife time.Duration

	// FirstLag is allowed for a sender's first keyframe, from capture until it is whole.
	FirstLag time.Duration
	// LongestApproach bounds the wait of a new sender's handshake, and ApproachLife a bid that no frame follows.
	LongestApproach, ApproachLife time.Duration
}

var defaultTiming = Timing{
	Lease: 450 * time.Millisecond, LongestLease: 5 * time.Second, VacantAfter: hop.RoundInterval + hop.BeatInterval,
	HoldsFor: 2 * time.Second, SteadyAfter: 6 * time.Second, ReplacedAfter: time.Second,
	BidLife: 250 * time.Millisecond, ClaimLife: feed.LongestGroup, ClaimRest: 3 * time.Second, YieldSlack: 60 * time.Millisecond, YieldLife: 2 * time.Second,
	FirstLag: 200 * time.Millisecond, LongestApproach: 800 * time.Millisecond, ApproachLife: 3 * time.Second,
}

// RandomTiming draws each time from between a tenth and ten times its default.
func RandomTiming(random *rand.Rand) Timing {
	timing := defaultTiming
	for _, field := range reflect.ValueOf(&timing).Elem().Fields() {
		field.SetInt(int64(float64(field.Int()) * math.Pow(10, 2*random.Float64()-1)))
	}
	return timing
}
