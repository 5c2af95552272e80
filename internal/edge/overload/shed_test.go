package overload

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestAMigratedStockClientIsShedAfterOtherNewcomersButBeforeOldViewers(t *testing.T) {
	now := mono.Start.Add(time.Hour)
	const old, ours, stock = 0, 1, 2
	viewers := []Viewer{old: {Since: mono.Start}, ours: {Since: now.Add(-2 * time.Second)}, stock: {Since: now.Add(-time.Second), Stays: true}}
	if order := shedOrder(now, viewers); !slices.Equal(order, []int{ours, stock, old}) {
		t.Errorf("they go in the order %v", order)
	}
}

// taking returns viewers whose lowest layers take so many bit/s.
func taking(rates ...float64) (viewers []Viewer) {
	for _, rate := range rates {
		viewers = append(viewers, Viewer{Demand: [...]Rate{{rate, 1}, {rate, 1}, {rate, 1}}})
	}
	return viewers
}

func TestViewersAreShedUntilTheirOwnLayersCoverTheExcess(t *testing.T) {
	p := new(Controller).pathPrices(Rate{100, 1000})
	for _, c := range []struct {
		rates []float64 // oldest first
		want  []int
	}{
		{[]float64{1, 1, 1, 1, 1, 1, 40, 40, 40}, []int{8}},
		{[]float64{80, 3, 3, 3, 3, 3, 3}, []int{4, 5, 6}},
		{[]float64{40, 40, 40, 1, 1}, []int{2}},
		{[]float64{40, 40}, nil},
	} {
		viewers := taking(c.rates...)
		taken := p.total(0, 0, viewers).lowest
		if got := p.beyond(viewers, shedOrder(0, viewers), taken, load{0.9, 0.9, 0.9}); !slices.Equal(got, c.want) {
			t.Errorf("of %v, the viewers %v are shed, want %v", c.rates, got, c.want)
		}
	}
}

func TestNoMoreAreShedForLatenessThatASheddingHasEnded(t *testing.T) {
	for _, staysLate := range []bool{false, true} {
		var c Controller
		p, s := prices{seat: load{processor: 0.5}}, &Sample{Span: Interval, Viewers: make([]Viewer, 8)}
		start := mono.Start.Add(time.Hour)
		for now := start; now < start.Add(group); now = now.Add(Interval) {
			if staysLate || len(s.Viewers) == 8 {
				c.behindAt = now
			}
			total := p.total(now, now, s.Viewers)
			s.Viewers = s.Viewers[:len(s.Viewers)-c.shed(now, s, total.lowest, &total)]
		}
		if left := len(s.Viewers); left > 4 || (left < 4) != staysLate {
			t.Errorf("still late: %t; %d of 8 viewers are left", staysLate, left)
		}
	}
}

func TestNoMoreAreShedWhileTheRestWorkOffTheirBacklog(t *testing.T) {
	var c Controller
	p, s := prices{seat: load{processor: 0.5}}, &Sample{Span: Interval, Viewers: make([]Viewer, 8)}
	start := mono.Start.Add(time.Hour)
	for now := start; now < start.Add(2*group); now = now.Add(Interval) {
		if len(s.Viewers) == 8 || now.Sub(c.relievedAt) < group*2/5 {
			c.behindAt = now
		}
		total := p.total(now, now, s.Viewers)
		s.Viewers = s.Viewers[:len(s.Viewers)-c.shed(now, s, total.lowest, &total)]
	}
	if len(s.Viewers) != 4 {
		t.Errorf("%d of 8 viewers are left", len(s.Viewers))
	}
}
