// Package overload keeps an edge within its processor time and its path.
//
// A Controller shares out processor time, bits and packets among the viewers, by what it measures of the processor
// and learns of the path.
// Nothing here reads a clock or touches a socket: the time and a sample come in, and a decision goes out.
// journal/overload-control.md has the measurements behind the numbers.
package overload

import (
	"math"
	"time"
)

const (
	// Interval is how often a node is sampled.
	Interval = 100 * time.Millisecond
	// group is the usual time between keyframes. Means are taken over about that long.
	group = 2 * time.Second
)

// Rate is traffic a second, or an amount of it.
type Rate struct{ Bits, Packets float64 }

// Plus returns the sum of two rates.
func (r Rate) Plus(s Rate) Rate { return Rate{r.Bits + s.Bits, r.Packets + s.Packets} }

// Times returns a multiple of the rate.
func (r Rate) Times(k float64) Rate { return Rate{r.Bits * k, r.Packets * k} }

func (r Rate) minus(s Rate) Rate { return r.Plus(s.Times(-1)) }

func (r Rate) atLeast(s Rate) Rate { return Rate{max(r.Bits, s.Bits), max(r.Packets, s.Packets)} }

func (r Rate) atMost(s Rate) Rate { return Rate{min(r.Bits, s.Bits), min(r.Packets, s.Packets)} }

// share returns how much of a capacity the rate takes, in bits or in packets, whichever is more.
func (r Rate) share(of Rate) float64 { return max(r.Bits/of.Bits, r.Packets/of.Packets) }

func (r Rate) exceeds(s Rate) bool { return r.Bits > s.Bits || r.Packets > s.Packets }

// weight returns that of a sample of so many seconds in a moving mean.
func weight(span float64) float64 { return 1 - math.Exp(-span/group.Seconds()) }
