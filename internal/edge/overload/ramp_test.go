package overload

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// lowAudience returns viewers who are on their lowest layers, and have been allotted their highest.
func lowAudience(count int) []Viewer {
	viewers := make([]Viewer, count)
	for i := range viewers {
		viewers[i] = Viewer{Demand: layers, Below: Bottom}
	}
	return viewers
}

func allotted(viewers []Viewer) (bits float64) {
	for _, v := range viewers {
		bits += v.Demand[v.Steps].Bits
	}
	return bits
}

func TestTheOldestViewersRiseAsFarAsThePathHasShown(t *testing.T) {
	p, viewers := path{proven: 50e6}, lowAudience(100)
	p.ramp(viewers)
	if got, most := allotted(viewers), rampGrowth*p.proven; got > most || got < most-layers[0].Bits || viewers[0].Steps != 0 || viewers[99].Steps != Bottom {
		t.Errorf("%.0f bit/s are allotted of %.0f, and the oldest and the newest viewer go without %d and %d layers", got, most, viewers[0].Steps, viewers[99].Steps)
	}
}

func TestTheRampTakesNoLayerThatAViewerHas(t *testing.T) {
	var p path
	viewers := lowAudience(100)
	for i := 50; i < len(viewers); i++ {
		viewers[i].Below = 0
	}
	if p.ramp(viewers); allotted(viewers[50:]) != 50*layers[0].Bits || allotted(viewers[:50]) != 50*layers[Bottom].Bits {
		t.Errorf("those who were high are allotted %.0f bit/s, and the others %.0f", allotted(viewers[50:]), allotted(viewers[:50]))
	}
}

func TestABurstProvesNoMoreThanAPolicerWouldPass(t *testing.T) {
	const rate, at = 40e6, 200
	var h history
	h.slot(at).sent.Bits = rate * (usualBucket + slotSpan).Seconds()
	if got := h.sustained(at + 1); math.Abs(got/rate-1) > 0.01 {
		t.Errorf("a full bucket of a policer of %.0f bit/s is taken for %.0f", rate, got)
	}
}

func TestAnEdgeOfNewcomersSharesTheDelayOfItsFirstOverflow(t *testing.T) {
	m, shared := policed(1, 0.5), false
	if m.during(group, func() { shared = shared || m.PathRecovering }); !shared {
		t.Error("the newest viewers are held back")
	}
	if m.run(2 * group); m.PathRecovering {
		t.Error("it is still recovering")
	}
}

func TestBurstsStayNearALimitThatHasLapsed(t *testing.T) {
	m := crossed()
	m.run(10 * time.Second)
	limit := m.path.capacity().Bits
	m.narrow(100, false)
	m.leave(len(m.viewers) - fewViewers)
	for !m.path.lapsed && m.path.limited() {
		m.run(Interval)
	}
	if m.path.limited() || m.Path.Bits > blindBurst*near*limit {
		t.Errorf("after a limit of %.0f bit/s, bursts leave at %.0f", limit, m.Path.Bits)
	}
}

func TestALimitIsTrimmedByWhatItsOwnPaceLoses(t *testing.T) {
	for _, c := range []struct{ sent, want float64 }{{1, 0.98}, {settledGain, 1}, {0.5, 1}} {
		p := path{state: limitEnforced, vote: vote{bursts: true}, best: [4]Rate{{40e6, 5000}}}
		p.present = slotsIn(lapse)
		p.trim(tally{sent: p.capacity().Times(c.sent * Interval.Seconds()), received: 98, lost: 2})
		if got := p.capacity().Bits / 40e6; math.Abs(got-c.want) > 1e-9 {
			t.Errorf("a round at %v times the limit lost 2%%, which leaves %v of the limit, want %v", c.sent, got, c.want)
		}
	}
}

func TestAFullLearntPathSpillsItsExcess(t *testing.T) {
	m, spilt := crossed(), 0
	if m.during(10*time.Second, func() { spilt += m.Spill }); spilt == 0 || m.WholeRoom >= 0 {
		t.Errorf("%d were to be passed on, and there is room for %d more", spilt, m.WholeRoom)
	}
}

func TestNobodyIsShedForALimitThatNoProbeHasTried(t *testing.T) {
	p := path{state: limitEnforced, cutAt: 1, waryFrom: 1, pacer: pacer{unsure: true}, best: [4]Rate{{20e6, 3500}}}
	lowest := load{bits: 1.05, packets: 1.05}
	if !p.mayFit(lowest) {
		t.Error("they are shed before the probe")
	}
	if p.pacer.unsure = false; p.mayFit(lowest) {
		t.Error("they are kept after it has run into the limit")
	}
}

func TestBurstsArePacedOnceAMinorityHasLostMuchOfOne(t *testing.T) {
	m, paced := newModel(1), false
	m.link = func(who int) link {
		if who%3 == 0 && slotAt(m.now)%slotsIn(group) < slotsIn(Interval) {
			return link{loss: 0.9}
		}
		return link{}
	}
	if m.seat(crowd).during(2*group, func() { paced = paced || !math.IsInf(m.Path.Bits, 1) }); !paced || m.everLimited || m.Lowered > 0 {
		t.Errorf("paced: %v; limited: %v; %d are lowered", paced, m.everLimited, m.Lowered)
	}
}

func TestALimitDoesNotLapseJustAsTheAudienceGrowsIntoIt(t *testing.T) {
	at := mono.Start.Add(time.Minute)
	p := path{state: limitFound, best: [4]Rate{layers[0].Times(leastViewers)}, fullAt: slotAt(at.Add(time.Second - lapse))}
	p.pacer.ceiling = p.capacity()
	s := &Sample{Viewers: lowAudience(leastViewers)}
	for now := at; now < at.Add(group); now = now.Add(Interval) {
		p.observe(now, s, false)
	}
	if !p.enforced() {
		t.Error("the limit has gone")
	}
}

func TestALapsedLimitIsBackAtTheFirstQueue(t *testing.T) {
	const at = 100 * round
	p := path{lapsed: true, vote: vote{bursts: true}}
	for n := at - window; n < at+round; n++ {
		s := p.slot(n)
		s.tally, s.quickest = tally{sent: layers[0], received: 100, known: 100, timed: 2}, []report{{sentAt: startOf(n), wait: leastQueue}}
	}
	if p.judge(at, at+round); !p.limited() {
		t.Error("a queue that no burst has outrun is ignored")
	}
}
