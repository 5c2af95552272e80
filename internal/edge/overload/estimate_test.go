package overload

import (
	"testing"

	"spillway.example/spillway/internal/control/signal"
)

func TestALimitThatWasProbedOnlyUnderACrowdsRequestsIsAnEstimate(t *testing.T) {
	var c Controller
	p, limit := &c.path, Rate{8e6, 2500}
	p.state, p.best[0] = limitEnforced, limit
	for range p.usage.recent {
		p.usage.add(limit)
	}
	p.present = slotsIn(2 * group)
	for _, step := range []struct {
		name     string
		requests float64 // as a share of the limit
		full     bool
		want     signal.Limit
	}{
		{"requests fill the path", 0.9, true, signal.Estimate},
		{"they have just left", 0, false, signal.Estimate},
		{"media fills it", 0, true, signal.Packets},
		{"requests come back", 0.9, true, signal.Packets},
	} {
		if p.present += round; step.full {
			p.fullAt = p.present
		}
		p.requests.held = limit.Times(step.requests)
		p.noteTrial()
		d := Decision{Movers: Room{Limit: signal.Packets, names: limits}}
		if c.nameEstimates(&d, Stated{}.rate()); d.Movers.Limit != step.want {
			t.Errorf("%s: the limit is %q", step.name, d.Movers.Limit)
		}
	}
}
