package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/lab/link"
)

func TestANewViewerRisesOnlyOnceOtherJoinsNoLongerWaitOrItHasYieldedEnough(t *testing.T) {
	t.Parallel()
	const group = 2 * time.Second
	for _, backlog := range []time.Duration{0, 3 * time.Second, time.Hour} {
		var rose time.Duration
		sitting{cameras: []camera{fullGame}, link: link.Settings{Delay: 20 * ms}, length: 15 * time.Second}.play(1, func(r *theatre) {
			r.v.arrival.Since = r.joinedAt
			r.edge.shared.JoinsWait = func(now mono.Time) bool { return now.Sub(r.joinedAt) < backlog }
			if rose == 0 && r.v.streams[0].rank > 0 {
				rose = r.now.Sub(r.joinedAt)
			}
		})
		if held := min(backlog, yieldFor); rose <= held || rose > held+group+2*planEvery {
			t.Errorf("joins waited for %v, and it rose after %v", backlog, rose)
		}
	}
}

func TestAnUpgradeThatIsTakenBackJustBeforeItsKeyframeIsNotMade(t *testing.T) {
	t.Parallel()
	riseTime := func(takenBack time.Duration) (rose time.Duration) {
		sitting{cameras: []camera{fullGame}, link: link.Settings{Delay: 20 * ms}, length: 4 * time.Second}.play(1, func(r *theatre) {
			if r.now.Sub(r.joinedAt) >= takenBack {
				r.v.demand.steps.Store(overload.Bottom)
			}
			if rose == 0 && r.v.streams[0].frames.Rank() > 0 {
				rose = r.now.Sub(r.joinedAt)
			}
		})
		return rose
	}
	usual := riseTime(time.Hour)
	if rose := riseTime(usual - 20*ms); usual == 0 || rose != 0 {
		t.Errorf("it rises after %v as a rule, and did after %v", usual, rose)
	}
}

func TestAnEdgeThatIsNotYetShortOfTimePadsOnlyForLinksWithRoomToSpare(t *testing.T) {
	t.Parallel()
	for rate, want := range map[link.Rate]egress.Padding{100e6: 3, 8e6: egress.PadNothing} {
		r := sitting{cameras: []camera{fullGame}, link: link.Settings{Delay: 20 * ms, Rate: rate}, browser: true, length: 6 * time.Second}.play(1, func(r *theatre) {
			r.edge.shared.Decided().Pad, r.edge.shared.Decided().Thrift = false, 3
		})
		if got := r.v.account.Padding; got != want {
			t.Errorf("at %v the padding is %d, want %d", rate, got, want)
		}
	}
}
