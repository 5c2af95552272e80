package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// The primary goes on at the very keyframe at which its standby could start.
func TestAKeyframeThatBothConnectionsWaitForIsShown(t *testing.T) {
	eachSeed(t, 60, func(w *world) {
		w.delay = everywhere(pick(w, []time.Duration{2 * time.Millisecond, 40 * time.Millisecond}))
		w.loseAKeyframeOnBothConnections()
	})
}

func TestAKeyframeThatBothConnectionsWaitForIsShownInZonesFarApart(t *testing.T) {
	eachSeed(t, 60, func(w *world) {
		w.inZonesFarApart()
		w.loseAKeyframeOnBothConnections()
	})
}

func TestAKeyframeThatAStandbyHasAskedForIsShownInZonesFarApart(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.inZonesFarApart()
		primary, standby := w.inTurn(browser, pairings[0][0], pairings[0][1])
		standby.dialAt, primary.stock, standby.stock = 0, true, true
		w.run(5*time.Second + w.upTo(2*time.Second))
		primary.silent, standby.silent = true, true
		w.run(2 * time.Second)
		primary.silent, standby.silent = false, false
		plays := func(v *viewer) bool { return w.now.Sub(v.arrivedAt) < 200*time.Millisecond }
		for waited := 0; waited < 200 && !slices.ContainsFunc(w.viewers, plays); waited++ {
			w.run(50 * time.Millisecond)
		}
		w.run(time.Second)
		for _, v := range w.viewers {
			w.require(plays(v), "a viewer on %s has no picture a second after the first", v.edge.Name)
		}
	})
}

func (w *world) inZonesFarApart() {
	far := 60*time.Millisecond + w.upTo(100*time.Millisecond)
	w.delay = func(a, b *host) time.Duration {
		if a.Name[len(a.Name)-1]%2 != b.Name[len(b.Name)-1]%2 {
			return far
		}
		return 2 * time.Millisecond
	}
}

func (w *world) loseAKeyframeOnBothConnections() {
	primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
	standby.dialAt, primary.stock, standby.stock = 0, true, true
	pick(w, []*sender{primary, standby}).lag = w.upTo(3 * time.Millisecond)
	w.run(3*time.Second + w.upTo(2*time.Second))
	outage := pick(w, []time.Duration{200 * time.Millisecond, 2 * time.Second, 12 * time.Second})
	primary.silent, standby.silent = true, w.seed%3 > 0 || outage > time.Second
	w.run(outage)
	primary.silent, standby.silent = false, false
	back := w.now
	w.run(stockEncoder.keyInterval + 400*time.Millisecond)
	for _, v := range w.viewers {
		w.require(v.key != nil && truthOf(v.key.Payloads[0]).capturedAt > back.Add(-outage) && w.now.Sub(v.arrivedAt) < 200*time.Millisecond, "a viewer on %s has no picture", v.edge.Name)
	}
}

// Its new session has been on air for less than the trail, so the standby has brought none of its keyframes.
func TestAStandbyStillTrailsAPrimaryThatHasConnectedAnew(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		standby.lag, standby.dialAt, primary.stock, standby.stock = 2*time.Second+w.upTo(2500*time.Millisecond), 0, true, true
		w.run(8*time.Second + w.upTo(6*time.Second))
		mend := w.breakSender(primary, 1)
		w.run(8 * time.Second)
		w.requireStates(standby)
		mend()
		for waited := 0; waited < 300 && (primary.session == nil || primary.session.state != signal.OnAir); waited++ {
			w.run(50 * time.Millisecond)
		}
		w.run(w.upTo(time.Second))
		w.breakSender(primary, 1)
		w.run(8 * time.Second)
		w.requireStates(standby)
	})
}
