package placement

import (
	"errors"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

func TestADoorThatIsBehindSendsANewcomerToOtherDoorsOnlyIfNoSearchFindsThemFull(t *testing.T) {
	const moment = 120 * time.Millisecond
	for name, c := range map[string]struct {
		moved, full, catchesUp bool
		want                   error
		within                 time.Duration
	}{
		"the fleet is full":   {full: true, want: noTime, within: 2 * moment},
		"the node catches up": {catchesUp: true, within: 2 * moment},
		"others have room":    {want: errBusy, within: 400 * time.Millisecond},
		"a mover is not held": {moved: true, want: errBusy},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, 4, func(t *testing.T, w *world) {
				door, began := w.door(), time.Now()
				if w.edges[0].own = true; c.full {
					w.edges[0].refusal, w.edges[1].refusal = signal.Full, signal.Full // by their queues of joins, which their loads do not show
				}
				time.AfterFunc(moment, func() { w.join(door, Offer{Moved: c.moved}) })
				err := door.AwaitPassOn(c.moved, func() bool { return !c.catchesUp || time.Since(began) < moment }, noTime)
				if took := time.Since(began); !errors.Is(err, c.want) || took > c.within {
					t.Errorf("got %v after %v, want %v within %v", err, took, c.want, c.within)
				}
			})
		})
	}
}

func TestADoorThatIsBehindTellsAMoverThatItIsBusy(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, w *world) {
		w.edges[0].own, w.edges[0].refusal, w.edges[1].refusal = true, signal.Full, signal.Full
		if err := w.door().AwaitPassOn(true, func() bool { return true }, noTime); err == nil || signal.AsRefusal(err).Reason != signal.Busy {
			t.Errorf("got %v", err)
		}
	})
}
