package cache

import (
	"cmp"
	"sort"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/recent"
	"spillway.example/spillway/internal/edge/meter"
	"spillway.example/spillway/internal/media"
)

const (
	// A track keeps its last few seconds, and its latest group however long that is, up to these limits.
	// One that has outgrown them loses only its oldest frames, so a viewer who is catching up keeps ahead of that.
	retention = 3 * media.Second
	maxFrames = 2048 // 34 s at 60 frames a second
	maxBytes  = 48 << 20
	// A group within one part in so many of a limit may lose its keyframe before a newcomer has connected.
	crampedOneIn = 16

	// stoppedAfter is how long a layer may trail another before it counts as stopped.
	// It is longer than an uplink's repair takes, and shorter than a freeze.
	stoppedAfter = 700 * time.Millisecond

	// slowestFrames is how far apart the frames of a running layer may be. One that has had only one may be that slow.
	slowestFrames = 2 * media.Second
	// lateMemory is how long a layer must trail the others before it counts as a late one.
	lateMemory = time.Second

	// beatTolerance is how much the groups of a periodic sender may differ.
	beatTolerance = media.Second / 10
	// answerWithin is how long after one requested keyframe the next can be had: the gate's window, and a round trip.
	answerWithin = 5 * media.Second / 2
)

// Frame is a media frame in its place on a track.
type Frame struct {
	*media.Frame
	number  int64
	size    int // of its payloads
	arrived mono.Time
	delayed time.Duration // by the sender's uplink and the tiers above, beyond the quickest that a frame reaches the origin

	endsPause bool // it is the first that was held after a pause
}

// originAt returns when the origin had the frame, to within its Doubt.
func (f *Frame) originAt() mono.Time { return f.arrived.Add(-f.Age) }

// Track is one layer's recent frames, or the sound's.
type Track struct {
	slot     media.TrackID
	opening  media.Position // of its first frame; set before it is listed as a layer
	ring     [maxFrames]atomic.Pointer[Frame]
	end      atomic.Int64          // one past the newest frame's number
	newest   atomic.Pointer[Frame] // nil while empty
	key      atomic.Pointer[Frame] // leads the latest group; nil if that has outgrown the track
	cramped  atomic.Bool           // that group is about to
	trailing atomic.Int64          // since when another layer has been ahead; zero if none is
	behind   atomic.Int64          // by how much, meanwhile
	late     atomic.Int64          // by how much it always trails the quickest layer
	gap      atomic.Int64          // between the last two frames, up to slowestFrames
	pixels   atomic.Int64          // of its latest keyframe
	meter.Traffic
	nextKey atomic.Int64 // where the next keyframe will be, if the shorter of the last two groups sets the period
	offBeat atomic.Bool  // the last two groups differ, so the latest keyframe may have been asked for
	rhythm  rhythm

	// The rest is the writer's.
	transit meter.Delay
	first   int64
	bytes   int
	told    int // how many layers its latest keyframe said that its codec has
	trailed recent.Least[media.Position]
	group   media.Position // between the last two keyframes
}

// Slot returns the track's place in its publication.
func (t *Track) Slot() media.TrackID { return t.slot }

// Codec returns the codec of a track that has frames.
func (t *Track) Codec() media.Codec { return t.newest.Load().Codec }

// Running reports whether the layer keeps up with the others, at its own frame rate. When the whole stream is still, all do.
func (t *Track) Running(now mono.Time) bool {
	since := mono.Time(t.trailing.Load())
	// An origin notices a loss a frame after it, and only then begins its wait for the repair.
	noticing := min(2*t.frameTime().Duration(), 100*time.Millisecond)
	return since == 0 || now.Sub(since) < max(stoppedAfter+noticing, t.frameTime().Duration()+stoppedAfter/2) || media.Position(t.behind.Load()) < media.Ticks(stoppedAfter/2)
}

func (t *Track) frameTime() media.Position { return media.Position(t.gap.Load()) }

func (t *Track) lateBy() media.Position { return media.Position(t.late.Load()) }

// trail notes how far a frame lies behind the newest of any layer.
func (t *Track) trail(now mono.Time, by media.Position) {
	t.trailed.Add(now, lateMemory, by)
	t.late.Store(int64(t.trailed.Value()))
}

// untilKeyframe returns how far off the next periodic keyframe is. It is not above zero if none is expected.
func (t *Track) untilKeyframe() media.Position {
	return media.Position(t.nextKey.Load()) - t.newest.Load().Position
}

// KeyframeWithin reports whether a layer whose keyframes come on a beat is about to have its next.
func (t *Track) KeyframeWithin(now mono.Time, span time.Duration) bool {
	until := t.newest.Load().arrived.Add(t.untilKeyframe().Duration()).Sub(now)
	return until > 0 && until < span && !t.offBeat.Load()
}

// keyframeInSight reports whether one is due within a gate's window: by the period, or because the latest may have been
// asked for, so that the next request is waiting. At other times a sender answers at once or never.
func (t *Track) keyframeInSight() bool {
	key := t.key.Load()
	return t.untilKeyframe() <= answerWithin || key != nil && t.offBeat.Load() && t.newest.Load().Position-key.Position < answerWithin
}

// at returns a frame, or nil if it has not come or has gone.
func (t *Track) at(number int64) *Frame {
	if f := t.ring[uint64(number)%maxFrames].Load(); f != nil && f.number == number {
		return f
	}
	return nil
}

// reaching returns the earliest frame that is not before a position, or nil.
func (t *Track) reaching(p media.Position) *Frame {
	end := t.end.Load()
	first := max(end-maxFrames, 0)
	return t.at(first + int64(sort.Search(int(end-first), func(i int) bool {
		f := t.at(first + int64(i))
		return f != nil && !p.After(f.Position)
	})))
}

// keyAfter returns the latest keyframe if it shows a later picture than p.
func (t *Track) keyAfter(p media.Position) *Frame {
	if key := t.key.Load(); key != nil && key.Position.After(p) {
		return key
	}
	return nil
}

// firstKeyAfter returns the earliest keyframe that shows a later picture than p, or nil.
func (t *Track) firstKeyAfter(p media.Position) *Frame {
	key := t.keyAfter(p)
	for f := key; f != nil && f.Position.After(p); f = t.at(f.number - 1) {
		if f.Key {
			key = f
		}
	}
	return key
}

func (t *Track) add(now mono.Time, frame *media.Frame, lender *lender) {
	f := &Frame{Frame: frame, number: t.end.Load(), size: frame.Size(), arrived: now}
	if f.number == 0 {
		t.opening = f.Position
	}
	transit := now.Sub(0) - f.Position.Duration()
	f.delayed = transit - t.transit.Add(now, transit-f.Age)
	f.endsPause = t.endsPause(f)
	t.measure(f)
	t.makeRoom(f, lender)
	t.cramped.Store(!f.Key && t.at(t.first) == t.key.Load() && (f.number-t.first > maxFrames-maxFrames/crampedOneIn || t.bytes > maxBytes-maxBytes/crampedOneIn))
	// Readers rely on this order: a layer that they see drawn level has shown its keyframe.
	t.ring[f.number%maxFrames].Store(f)
	if f.Key {
		t.pixels.Store(int64(f.Width) * int64(f.Height))
		t.told = int(f.Layers)
		if last := t.key.Swap(f); last != nil {
			// One long group may only mean that nobody asked for a keyframe meanwhile.
			group := f.Position - last.Position
			t.nextKey.Store(int64(f.Position + min(group, cmp.Or(t.group, group))))
			t.offBeat.Store(max(group-t.group, t.group-group) > beatTolerance)
			t.rhythm.note(f.Position, group, t.group)
			t.group = group
		}
	}
	t.newest.Store(f)
	t.end.Add(1)
	t.trailing.Store(0)
}

func (t *Track) makeRoom(f *Frame, lender *lender) {
	t.bytes += f.size
	for ; t.first < f.number; t.first++ {
		oldest, key := t.at(t.first), t.key.Load()
		full := f.number-t.first >= maxFrames || t.bytes > maxBytes
		if !full && (key == nil || oldest == key || f.Position-oldest.Position < retention) {
			return
		}
		t.key.CompareAndSwap(oldest, nil)
		t.ring[t.first%maxFrames].Store(nil)
		t.bytes -= oldest.size
		lender.evict(f.arrived, oldest.Frame)
	}
}

func (t *Track) measure(f *Frame) {
	elapsed, gap := media.Position(0), slowestFrames
	if previous := t.newest.Load(); previous != nil {
		elapsed = f.Position - previous.Position
		gap = min(gap, elapsed)
	}
	t.gap.Store(int64(gap))
	t.Measure(f.Frame, elapsed)
}

// compare notes that some layer has reached a position.
func (t *Track) compare(now mono.Time, reached media.Position) {
	if newest := t.newest.Load().Position; reached.After(newest) {
		t.behind.Store(int64(reached - newest))
		t.trailing.CompareAndSwap(0, int64(now))
	}
}
