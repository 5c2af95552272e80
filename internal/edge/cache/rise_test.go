package cache

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

func TestARiseOfTheBitrateShowsWithinASecondAndKeyframesAreNone(t *testing.T) {
	for _, times := range []int{2, 5} {
		track, random, n := new(Track), rand.New(rand.NewPCG(1, 1)), 0
		play := func(d time.Duration, size int, check func()) {
			for range 30 * d / time.Second {
				bytes, key := size*(80+random.IntN(41))/100, n%60 == 0
				if n++; key {
					bytes *= 10
				}
				track.add(mono.Start, &media.Frame{Key: key, Position: media.Position(n) * media.Second / 30, Payloads: [][]byte{make([]byte, bytes)}}, nil)
				check()
			}
		}
		play(11*time.Second, 1000, func() {
			if track.Rise() != 0 {
				t.Fatalf("frame %d of a steady layer shows a rise of %d bit/s", n, track.Rise())
			}
		})
		want := times * track.Rate()
		play(time.Second, times*1000, func() {})
		play(10*time.Second, times*1000, func() {
			if got := track.Rate() + track.Rise(); got < want*3/4 || got > want*5/4 {
				t.Fatalf("at frame %d, %d bit/s are taken for %d", n, want, got)
			}
		})
	}
}
