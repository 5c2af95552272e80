package tree

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

// A connection may trail another inside its encoder, where no origin can time it. But then both bring the same keyframes.
// Where there is no picture, marks stand in for those: frames of sound that every origin picks alike, by their bytes.

const (
	// longestTrail is the most that a connection can be found to trail by.
	longestTrail = 5 * time.Second
	// maxAiredKeys holds twice that of a sender with many keyframes.
	maxAiredKeys = 128
	// One frame of sound in markEvery is a mark. maxAiredMarks holds as long a time of the shortest frames.
	markEvery, maxAiredMarks = 8, 512
)

// airedKey is a keyframe or a mark that has been on air.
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

// markOf takes a sender's next frame of sound, and returns its digest if it is a mark. That is negative, and covers the frame
// before as well, since a quiet one has few bytes. Silence is one frame over and over, and has no marks.
func (d *delivery) markOf(now mono.Time, frame *media.Frame) int64 {
	const scatter = 0x9E3779B1
	before, sum := d.soundSum, uint32(digest(frame))
	if d.soundSum = sum; d.soundFrom == 0 {
		d.soundFrom, before = now, sum
	}
	pair := (before*scatter + sum) * scatter
	if hasPicture := d.lead != media.Audio && now < d.leaseEnd; hasPicture || sum == before || pair > math.MaxUint32/markEvery {
		return 0
	}
	return -1 - int64(pair)
}

// kindOf returns the list in which a digest belongs, and its limit.
func (a *air) kindOf(digest int64) (*[]airedKey, int) {
	if digest < 0 {
		return &a.marks, maxAiredMarks
	}
	return &a.keys, maxAiredKeys
}

// noteKey remembers a keyframe or a mark that its origin had no earlier than at.
func (a *air) noteKey(now, at mono.Time, key wire.Key) {
	old := func(k airedKey) bool { return now.Sub(k.at) > 2*longestTrail }
	a.keys, a.marks = slices.DeleteFunc(a.keys, old), slices.DeleteFunc(a.marks, old)
	list, limit := a.kindOf(key.Digest)
	if now.Sub(at) < longestTrail && len(*list) < limit && !slices.ContainsFunc(*list, func(k airedKey) bool { return k.Key == key }) {
		*list = append(*list, airedKey{key, at})
	}
}

// broughtKey is a keyframe or a mark of a sender that is off the air.
type broughtKey struct {
	digest            int64
	arrived, captured mono.Time
	repeated          bool // the sender had just brought the same bytes
}

func (p *Publication) noteBrought(now mono.Time, sum int64, captured mono.Time) {
	p.marked = p.marked || sum < 0
	repeated := slices.ContainsFunc(p.brought, func(k broughtKey) bool { return k.digest == sum })
	p.brought = append(p.brought, broughtKey{sum, now, captured, repeated})
}

// soundUnjudged reports whether the sender's sound may yet come to another's marks, and has had none to be compared by.
// If it has gone without for longer than it could trail one of those, it is other sound.
func (p *Publication) soundUnjudged(now mono.Time) (unjudged bool) {
	air := &p.record.air
	if p.marked || air.sender == p.source.sender {
		return false
	}
	for _, k := range air.marks {
		if now.Sub(k.at) <= longestTrail {
			unjudged = true
		} else if k.at > p.soundFrom {
			return false
		}
	}
	return unjudged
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
	aired, _ := a.kindOf(key.digest)
	for _, k := range *aired {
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
