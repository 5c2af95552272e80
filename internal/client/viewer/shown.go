package viewer

import (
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
	at     mono.Time
	digest uint32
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
	*s = append(*s, showing{now, digest(frame)})
}

// trailOf returns how long after it was shown a frame has come again, or zero. One that was shown twice is of a still picture, or silence.
func (s showings) trailOf(frame *assemble.Frame) (trail time.Duration) {
	sum, equals := digest(frame), 0
	for _, old := range s {
		if old.digest == sum {
			equals, trail = equals+1, frame.Arrived.Sub(old.at)
		}
	}
	if equals != 1 || trail > longestTrail {
		return 0
	}
	return trail
}
