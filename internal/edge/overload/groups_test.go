package overload

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// grouping has 120 viewers report for some time, in trouble as a function says. It returns each one's group, or nil.
func grouping(seed uint64, troubled func(random *rand.Rand, who int, bin uint16) bool) (of []*subgroup) {
	var gs groups
	random, members, s := rand.New(rand.NewPCG(seed, 0)), make([]Member, 120), Sample{}
	for i := range members {
		s.Viewers = append(s.Viewers, Viewer{Member: &members[i], Demand: layers})
	}
	for now := mono.Start; now < mono.Start.Add(2*group); now = now.Add(binSpan) {
		for who := range members {
			members[who].note(now, troubled(random, who, binAt(now)))
		}
		gs.step(now, &s, &path{history: history{present: slotAt(now)}, pattern: pattern{heard: allBins, bin: binAt(now)}}, false)
	}
	for i := range members {
		of = append(of, members[i].group.Load())
	}
	return of
}

func TestViewersWhoAreInTroubleTogetherAreGroupedAndNoOthers(t *testing.T) {
	for seed := range uint64(20) {
		of := grouping(seed, func(random *rand.Rand, who int, bin uint16) bool {
			congested := who%4 == 0 && bin%16 < 7 || who%4 == 1 && bin%16 >= 9
			return congested && random.Float64() < 0.9 || random.Float64() < 0.03
		})
		var in [4]map[*subgroup]int
		for who, g := range of {
			if in[who%4] == nil {
				in[who%4] = map[*subgroup]int{}
			}
			in[who%4][g]++
		}
		for g, members := range in[0] {
			if g != nil && in[1][g] > 0 {
				t.Errorf("seed %d: a group has %d of one provider's viewers, and %d of the other's", seed, members, in[1][g])
			}
		}
		if slices.Max(slices.Collect(maps.Values(in[0]))) < 20 || in[0][nil] > 10 || in[1][nil] > 10 || in[2][nil]+in[3][nil] < 59 {
			t.Errorf("seed %d: the groups are %v", seed, in)
		}
	}
}

func TestTroubleThatAllViewersShareMakesNoGroup(t *testing.T) {
	for who, g := range grouping(1, func(_ *rand.Rand, _ int, bin uint16) bool { return bin%16 < 8 }) {
		if g != nil {
			t.Fatalf("viewer %d is in a group", who)
		}
	}
}

func TestAPatternKeepsItsBinsWhenTheirNumbersWrap(t *testing.T) {
	var p pattern
	wraps := mono.Time(1 << 16 * binSpan)
	p.note(wraps.Add(-binSpan), true)
	p.note(wraps.Add(binSpan), false)
	p.note(wraps.Add(-2*binSpan), true)
	if got := unpack(p.pack()); got.heard != 0b1101 || got.troubled != 0b1100 {
		t.Errorf("it is %+v", got)
	}
}

func TestMembersWithABacklogShareTheirGroupsPaceEvenly(t *testing.T) {
	const bitrate, lasts = 10e6, 10 * time.Second
	var f Feedback
	g, members, sent := new(subgroup), make([]Member, 30), make([]int, 30)
	g.lane.setPace(bitrate)
	for now := mono.Start; now < mono.Start.Add(lasts); now = now.Add(time.Millisecond) {
		for i := range members {
			m := &members[i]
			m.group.Store(g)
			if bytes := m.Allowance(now); bytes > 0 {
				f.Charge(now, m, bytes)
				sent[i] += bytes
			}
			m.EndTick(now, true)
		}
	}
	for i, bytes := range sent {
		if share := float64(8*bytes*len(members)) / (bitrate * lasts.Seconds()); share < 0.9 || share > 1.1 {
			t.Errorf("member %d got %.2f of its share", i, share)
		}
	}
}

func TestTroubleIsTheEdgesOwnIfAllTrainsOfAMomentHaveIt(t *testing.T) {
	now := mono.Start.Add(time.Minute)
	for name, c := range map[string]struct {
		of     func(slot int64) census
		shared bool
	}{
		"the last of each burst": {func(n int64) census { return census{12, 12 * int(n%4/3)} }, true},
		"a quarter of all":       {func(int64) census { return census{12, 3} }, false},
	} {
		h := history{present: slotAt(now)}
		for n := h.present - slotsIn(group); n <= h.present; n++ {
			h.slot(n).census = c.of(n)
		}
		if bins := h.sharedBins(now); bins&0b1110 != 0 != c.shared {
			t.Errorf("%s: the shared bins are %b", name, bins)
		}
	}
}

func TestAGroupIsSplitIfHalfOfItHasTroubleAlone(t *testing.T) {
	var gs groups
	now, members, viewers := mono.Start.Add(time.Minute), make([]Member, 40), make([]Viewer, 40)
	g := gs.add(now)
	g.knee, g.size = 40e6, len(members)
	for who := range members {
		viewers[who].Member, g.members = &members[who], append(g.members, who)
		members[who].join(g)
		for at := now.Add(-group); at <= now; at = at.Add(binSpan) {
			members[who].note(at, who%2 == 0 && binAt(at)%4 == 0)
			g.pattern.note(at, false)
		}
	}
	gs.split(now, g, viewers, 0)
	for who := range members {
		if left := members[who].group.Load() != g; left != (who%2 == 0) || members[who].group.Load().knee == 0 {
			t.Fatalf("viewer %d has left: %v", who, left)
		}
	}
}
