package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/origin/permit"
)

// takeOverAtAnyMoment does not put its fault off until the primary's request has its receipt. It aims at that time in half of the seeds.
// The takeover must end in 3 s, or within the given limit if the primary's origin has failed with its permit open.
func takeOverAtAnyMoment(t *testing.T, withOpenPermit time.Duration) {
	eachSeed(t, 100, func(w *world) {
		primary, standby := w.withStandby(browser, 2)
		w.askAlways()
		w.run(3*time.Second + w.upTo(3*time.Second))
		for waited := 0; w.seed%2 == 0 && waited < 5000 && !primary.session.asker.Busy(); waited++ {
			w.run(time.Millisecond)
		}
		limit := 3 * time.Second
		if originFails := w.seed%5 >= 2; originFails && primary.session.asker.Busy() {
			limit = withOpenPermit
		}
		w.after(0, func() { w.breakSender(primary, int(w.seed)) })
		gap := w.measure(limit + 5*time.Second).stall
		w.require(gap <= limit, "the standby took %v", gap)
		w.requireStates(standby)
	})
}

func TestOnlyAFailedOriginsOpenPermitDelaysAStandby(t *testing.T) {
	takeOverAtAnyMoment(t, permit.Lapse+time.Second)
}

// See journal/bugs/open-permit-stops-requests.md.
func TestAStandbyThatMustBeAskedTakesOverIn3SecondsAtAnyMoment(t *testing.T) {
	if !testkit.ExpectFailure(t, `the standby took [78]`) {
		takeOverAtAnyMoment(t, 3*time.Second)
	}
}
