package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/lab/link"
)

// The report that the start is missing, and the frame that answers it, take a round trip.
func TestAFarBrowserWhoseStartIsOvertakenHasDroppedItsBufferByThen(t *testing.T) {
	if testkit.ExpectFailure(t, `still had its buffer`) {
		return
	}
	line := trialLine
	line.Extensions = []string{dial.TransportCCURI, playoutDelayURI}
	browser := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{line})))
	const oneWay, late, none = 150 * time.Millisecond, 300 * time.Millisecond, "\x00\x00\x00"
	r := newTrial(t, 1, link.Settings{Delay: oneWay}, browser)
	r.delayID, r.secondKey, r.headLate = browser.Video[0].PlayoutDelay, 0, oneWay+late
	r.frameTime, r.reportEvery, r.newDeltasOnly = 35*time.Millisecond, 60*time.Millisecond, true
	r.run()
	if d := r.delays; len(d) == 0 || d[0].value != none || d[0].at.Sub(r.firstSent) >= oneWay+late {
		t.Errorf("it still had its buffer when its first packet came; the delays were %+v", d)
	}
}

// A mover may have waited a window for its keyframe, which leaves this much of its 3 s.
func TestAStartThatLosesItsFirstPacketsIsInTimeForAMover(t *testing.T) {
	if testkit.ExpectFailure(t, `the picture took`) {
		return
	}
	const left = 750 * time.Millisecond
	for seed := uint64(0); seed < 20_000 && !t.Failed(); seed++ {
		if wait, _ := newTrial(t, seed, link.Settings{Delay: 20 * time.Millisecond, Loss: 0.02, Burst: 4}, trialOffer).run(); wait > left {
			t.Errorf("seed %d: the picture took %v", seed, wait)
		}
	}
}
