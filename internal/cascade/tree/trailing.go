package tree

import (
	"hash/crc32"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// A connection may trail another inside its encoder, where no origin can time it. But then both bring the same keyframes.

const (
	// longestTrail is the most that a connection can be found to trail by.
	longestTrail = 5 * time.Second
	// maxAiredKeys holds twice that of a sender with many keyframes.
	maxAiredKeys = 128
)

// airedKey is a keyframe that has been on air.
type airedKey struct {
	wire.Key
	at mono.Time // at its origin, at the earliest
}

func digest(frame *media.Frame) int64 {
	var sum uint32
	for _, payload := range frame.Payloads {
		sum = crc32.Update(sum, crc32.IEEETable, payload)
	}
	return int64(sum)
}

// noteKey remembers a keyframe that its origin had no earlier than at.
func (a *air) noteKey(now, at mono.Time, key wire.Key) {
	a.keys = slices.DeleteFunc(a.keys, func(k airedKey) bool { return now.Sub(k.at) > 2*longestTrail })
	if now.Sub(at) < longestTrail && len(a.keys) < maxAiredKeys && !slices.ContainsFunc(a.keys, func(k airedKey) bool { return k.Key == key }) {
		a.keys = append(a.keys, airedKey{key, at})
	}
}

// broughtKey is a keyframe of a sender that is off the air.
type broughtKey struct {
	digest            int64
	arrived, captured mono.Time
	repeated          bool // the sender had just brought the same bytes
}

func (p *Publication) noteBrought(now mono.Time, frame *media.Frame, captured mono.Time) {
	sum := digest(frame)
	repeated := slices.ContainsFunc(p.brought, func(k broughtKey) bool { return k.digest == sum })
	p.brought = append(p.brought, broughtKey{sum, now, captured, repeated})
}

// measureTrail returns how far a sender that is off the air trails the one on it, by the latest keyframe that both have brought.
// Either may bring it first, and a repeat may yet show that it tells nothing. So it is judged anew until it is longestTrail old.
func (p *Publication) measureTrail(now mono.Time) time.Duration {
	air := &p.record.air
	for len(p.brought) > 0 && (len(p.brought) > maxAiredKeys || now.Sub(p.brought[0].arrived) > longestTrail) {
		if trail, told := air.trailOf(p.brought[0]); told {
			p.trail = trailing{behind: air.priority, by: trail}
		}
		p.brought = p.brought[1:]
	}
	for _, key := range slices.Backward(p.brought) {
		if trail, told := air.trailOf(key); told {
			return trail
		}
	}
	return p.trail.against(air.priority)
}

// trailOf compares a keyframe with those that have been on air. One that either sender has brought twice is of a still picture, and tells nothing.
func (a *air) trailOf(key broughtKey) (trail time.Duration, told bool) {
	equals := 0
	for _, k := range a.keys {
		if k.Digest == key.digest {
			equals, trail = equals+1, key.captured.Sub(k.at)
		}
	}
	return max(trail+beatInterval-unknownLag, 0), equals == 1 && !key.repeated && trail.Abs() <= longestTrail
}

// trailing is what was last settled of a connection.
type trailing struct {
	behind int // the other's priority, which it keeps when it connects anew
	by     time.Duration
}

// against returns how far the connection trails a sender of some priority. It says nothing of any other: an encoder
// that is restarted on a file repeats its own last session, and not the backup that has come on since.
func (t trailing) against(priority int) time.Duration {
	if priority != t.behind {
		return 0
	}
	return t.by
}
