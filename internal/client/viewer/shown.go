package viewer

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/assemble"
)

// longestTrail is the most that one side of a split can be found to trail the other by, as for a standby sender.
const longestTrail = 5 * time.Second

// showings are the keyframes, or frames of sound, that a line has lately shown, oldest first.
// If one encoder feeds both sides of a split, they tell how much later the other side has its frames.
type showings []showing

type showing struct {
	at, again mono.Time // when it was shown, and when it first came again
	digest    uint32
}

func digest(frame *assemble.Frame) (sum uint32) {
	for _, payload := range frame.Payloads {
		sum = crc32.Update(sum, crc32.IEEETable, payload)
	}
	return sum
}

// note keeps twice longestTrail, since a still picture may come in two sets of bytes by turns.
func (s *showings) note(now mono.Time, frame *assemble.Frame) {
	if len(*s) == cap(*s) {
		*s = slices.DeleteFunc(*s, func(old showing) bool { return now.Sub(old.at) > 2*longestTrail })
	}
	*s = append(*s, showing{at: now, digest: digest(frame)})
}

// trailOf returns how long after it was shown a frame first came again, or zero. One that was shown twice is of a still picture, or silence.
// So is one that keeps coming, which therefore adds nothing.
func (s showings) trailOf(frame *assemble.Frame) time.Duration {
	sum := digest(frame)
	same := func(old showing) bool { return old.digest == sum }
	i := slices.IndexFunc(s, same)
	if i < 0 || slices.ContainsFunc(s[i+1:], same) {
		return 0
	}
	s[i].again = cmp.Or(s[i].again, frame.Arrived)
	if trail := s[i].again.Sub(s[i].at); trail <= longestTrail {
		return trail
	}
	return 0
}
