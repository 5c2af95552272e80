package timed

import (
	"testing"
	"time"
)

func TestATrailLengthensKeyframesOnlyForItsTakeover(t *testing.T) {
	for _, trail := range []time.Duration{4 * time.Second, 15 * time.Second, 30 * time.Second} {
		plain, trailing, posted := newAiring(0), newAiring(0), uint64(0)
		trailing.Trail = trail
		for range 2 { // the sender takes over twice
			plain.group(10, false)
			trailing.group(10, false)
			first := posted + 1
			for since := time.Duration(0); since < 2*time.Minute; since += 2 * time.Second {
				posted++
				plain.stream.Add(Entry{Message: Message{Serial: posted}})
				trailing.stream.Add(Entry{Message: Message{Serial: posted}})
				usual, got := plain.group(2, true), trailing.group(2, true)
				if since <= trail+treeDelay && got < int(posted-first+1) || since > trail+2*treeDelay && got != usual {
					t.Fatalf("%v after a takeover with a trail of %v, a keyframe has %d messages, and one without a trail %d", since, trail, got, usual)
				}
			}
		}
	}
}
