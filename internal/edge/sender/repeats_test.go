package sender

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/lab/link"
)

// askAsPion has the viewer ask ten times a second for every packet among its last 512 that has ever been repaired.
func askAsPion(r *theatre) {
	if r.now.Sub(r.began)%(100*ms) != 0 {
		return
	}
	line := &r.v.streams[0].video
	last, _ := line.Tail()
	var lost []uint16
	for seq := last - 511; seq != last; seq++ {
		if tries, _ := line.Repaired(seq); tries > 0 {
			lost = append(lost, seq)
		}
	}
	if len(lost) > 0 {
		r.say(&rtcp.TransportLayerNack{MediaSSRC: line.SSRC, Nacks: rtcp.NackPairsFromSequenceNumbers(lost)})
	}
}

func TestAViewerThatAsksForWhatItHasKeepsItsRepairs(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rate    int
		loss    link.Share
		reports time.Duration
	}{
		"a thin stream":        {520e3, 0.13, 100 * ms},
		"a thick one":          {4e6, 0.08, 100 * ms},
		"with hardly a report": {520e3, 0.04, time.Hour},
	} {
		s := sitting{cameras: []camera{{fps: 30, rates: []int{c.rate}}}, link: link.Settings{Delay: 20 * ms, Loss: c.loss}, reportEvery: c.reports}
		const seeds, due = 5, 5 * 24 * 30
		var all seen
		for seed := range uint64(seeds) {
			all.add(s.play(seed, func(r *theatre) {
				r.v.asksInVain = r.v.asksInVain || c.reports > time.Second // as it would be known by its offer
				askAsPion(r)
			}).seen)
		}
		if all.frames < due*97/100 {
			t.Errorf("%s: it was shown %d of %d frames", name, all.frames, due)
		}
	}
}

func TestALostStartIsSeenThroughToAViewerThatCannotAskForIt(t *testing.T) {
	t.Parallel()
	s := sitting{cameras: []camera{{fps: 30, rates: []int{2e6}, groups: []int{20}, deaf: true}}, link: link.Settings{Delay: 20 * ms, Loss: 0.13}, reportEvery: 100 * ms, silent: true}
	mended := 0
	for seed := range uint64(60) {
		r := s.play(seed, func(r *theatre) { r.v.asksInVain = true })
		if start := r.screens[0].openedAt.Sub(r.joinedAt); start < 0 || start > 1500*ms {
			t.Errorf("seed %d: its first picture came after %v", seed, start)
		}
		mended += min(r.v.streams[0].opening.resends, 1)
	}
	if mended == 0 {
		t.Error("no start was lost")
	}
}
