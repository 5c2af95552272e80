package hls

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hlstest"
)

func TestPartsAreLongEnoughAtAnyFrameRate(t *testing.T) {
	for _, rate := range []int{1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 24, 25, 30, 50, 60} {
		for _, dropped := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, uint64(rate)))} {
			p, judge := newPackager(""), hlstest.NewJudge(t)
			sender := hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: rate, Group: 2 * time.Second, Height: 90, Dropped: dropped}
			for _, frame := range sender.Frames(noon, noon+30*media.Second) {
				if p.Add(frame); frame.Track == media.Audio || p.Progress(mono.Start, 0, p.Lineage(0), Target{}) != Reached {
					continue
				}
				playlist := p.playlist(mono.Start, 0)
				judge.Check("", playlist, p.fetch)
				for _, s := range playlist.Segments {
					stated := 0.0
					for _, part := range s.Parts {
						stated += part.Seconds
						if rate >= 24 && strings.Contains(part.URI, "-first") {
							t.Fatalf("at %d frames a second, a part is not the one that was hinted at: %+v", rate, s)
						}
					}
					// Fewer frames may each last longer than any part can state.
					if s.URI != "" && len(s.Parts) > 0 && (stated > s.Seconds+0.1 || rate >= 8 && math.Abs(stated-s.Seconds) > 0.1) {
						t.Fatalf("at %d frames a second, the parts come to %.3f s: %+v", rate, stated, s)
					}
				}
			}
		}
	}
}
