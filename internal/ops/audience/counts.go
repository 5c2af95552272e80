// Package audience counts who watches each broadcast, and how well that goes.
//
// Each node has a Register of its own sessions and refusals. A few origins each have a Collector, which adds up the Registers
// of the whole fleet and remembers those of nodes that have died. Neither does any I/O. See journal/audience.md.
package audience

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Other stands for the broadcasts that are beyond a limit on their number. No broadcast can have this name.
const Other = "(other)"

// FirstFrameBounds are the upper bounds of the buckets for first-frame times. One more bucket takes all longer times.
var FirstFrameBounds = [...]time.Duration{
	50 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2 * time.Second, 3 * time.Second, 5 * time.Second,
}

// Gauges describe a broadcast's viewers at one moment.
type Gauges struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Viewers int
	Frozen  int
	OnBest  int                  // viewers whose main picture is on its sender's highest layer
	Layers  [media.MaxLayers]int // viewers by the layer of their main picture, lowest first
}

func (g *Gauges) add(other Gauges) {
	g.Viewers, g.Frozen, g.OnBest = g.Viewers+other.Viewers, g.Frozen+other.Frozen, g.OnBest+other.OnBest
	for layer, viewers := range other.Layers {
		g.Layers[layer] += viewers
	}
}

// Totals are a broadcast's counters, which only ever rise.
type Totals struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Sessions, Freezes     int64
	WatchTime, FrozenTime time.Duration
	FirstFrames           [len(FirstFrameBounds) + 1]int64 // sessions in each bucket
	FirstFrameTime        time.Duration                    // of all those together
	Refusals              map[signal.Reason]int64
	// WatchTime and FrozenTime have wrapped around so often. Read them with WatchSeconds and FrozenSeconds.
	WatchWraps, FrozenWraps int64
	Bytes                   int64 // of the media that viewers have been sent
}

func (t *Totals) watched() longTime { return longTime{t.WatchWraps, t.WatchTime} }
func (t *Totals) frozen() longTime  { return longTime{t.FrozenWraps, t.FrozenTime} }

func (t *Totals) setWatched(to longTime) { t.WatchWraps, t.WatchTime = to.wraps, to.rest }
func (t *Totals) setFrozen(to longTime)  { t.FrozenWraps, t.FrozenTime = to.wraps, to.rest }

// WatchSeconds returns the time that all viewers together have watched.
func (t *Totals) WatchSeconds() float64 { return t.watched().seconds() }

// FrozenSeconds returns the part of WatchSeconds for which they were frozen.
func (t *Totals) FrozenSeconds() float64 { return t.frozen().seconds() }

// combine sets each counter to a function of itself and the same counter of another.
func (t *Totals) combine(other Totals, with func(a, b int64) int64, times func(a, b longTime) longTime) {
	t.Sessions, t.Freezes, t.Bytes = with(t.Sessions, other.Sessions), with(t.Freezes, other.Freezes), with(t.Bytes, other.Bytes)
	t.setWatched(times(t.watched(), other.watched()))
	t.setFrozen(times(t.frozen(), other.frozen()))
	t.FirstFrameTime = time.Duration(with(int64(t.FirstFrameTime), int64(other.FirstFrameTime)))
	for bucket, sessions := range other.FirstFrames {
		t.FirstFrames[bucket] = with(t.FirstFrames[bucket], sessions)
	}
	if len(other.Refusals) > 0 {
		refusals := maps.Clone(other.Refusals) // copies of a Totals share its map
		for reason, count := range t.Refusals {
			refusals[reason] = with(count, refusals[reason])
		}
		t.Refusals = refusals
	}
}

func (t *Totals) add(other Totals) {
	t.combine(other, func(a, b int64) int64 { return a + b }, longTime.plus)
}

// catchUp takes in another reading of the same counters, which may be earlier or later.
func (t *Totals) catchUp(other Totals) {
	t.combine(other, func(a, b int64) int64 { return max(a, b) }, longTime.atLeast)
}

func (t *Totals) countFirstFrame(took time.Duration) {
	bucket, _ := slices.BinarySearch(FirstFrameBounds[:], took)
	t.FirstFrames[bucket]++
	t.FirstFrameTime += took
}

// FirstFrameQuantile estimates a quantile of the first-frame times as Prometheus does: it interpolates within
// a bucket, and gives the last bound for anything beyond that. It is zero if no session has had a frame.
func (t *Totals) FirstFrameQuantile(quantile float64) time.Duration {
	var rank float64
	for _, sessions := range t.FirstFrames {
		rank += quantile * float64(sessions)
	}
	var lower time.Duration
	for bucket := 0; bucket < len(FirstFrameBounds) && rank > 0; bucket++ {
		upper, sessions := FirstFrameBounds[bucket], float64(t.FirstFrames[bucket])
		if rank <= sessions {
			return lower + time.Duration(float64(upper-lower)*rank/sessions)
		}
		lower, rank = upper, rank-sessions
	}
	return lower
}

// Counts are one node's figures for one broadcast.
type Counts struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Broadcast string
	// Epoch is when Totals began at zero, in microseconds since 1970. Readings of one epoch replace each other, and epochs add up.
	Epoch  int64
	Gauges Gauges
	Totals Totals
	// Inherited are readings of other edges' counts, which young sessions have brought with them.
	Inherited []Ordinal
	// Passing are the viewers whom Gauges leave out because they may be at another edge by now, which may not count them yet.
	Passing int
	// Moves are those of Totals.Sessions that were opened by viewers who were watching already.
	Moves int64
}

func largestFirst(a, b Counts) int {
	return cmp.Or(cmp.Compare(b.Gauges.Viewers, a.Gauges.Viewers), cmp.Compare(b.Totals.attempts(), a.Totals.attempts()), cmp.Compare(a.Broadcast, b.Broadcast))
}

// attempts returns how often somebody has tried to watch.
func (t *Totals) attempts() int64 {
	attempts := t.Sessions
	for _, count := range t.Refusals {
		attempts += count
	}
	return attempts
}
