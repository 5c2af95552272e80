package audience

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

var kickOff = time.Unix(1_800_000_000, 0)

type fakeViewer struct{ frozenSince mono.Time }

func (f *fakeViewer) Observe(now mono.Time) Observation {
	return Observation{Connected: true, ServedAt: now, FrozenSince: f.frozenSince, Layer: 1, Limit: -1, FirstFrame: 150 * time.Millisecond}
}

func (*fakeViewer) Inspect(answer func(Detail)) { answer(Detail{}) }

func TestAFreezeIsCountedOnceFromItsStartAndAPauseIsNotWatchTime(t *testing.T) {
	var register Register
	viewer, now := new(fakeViewer), mono.Start
	register.Add(NewVisit(viewer, Identity{Broadcast: "cup"}, History{}), "session")
	pass := func(d time.Duration) {
		for until := now.Add(d); now < until; register.Observe(now) {
			now = now.Add(100 * time.Millisecond)
		}
	}
	register.Observe(now)
	for range 2 {
		pass(5 * time.Second)
		viewer.frozenSince = now.Add(-1500 * time.Millisecond)
		pass(time.Second)
		viewer.frozenSince = 0
	}
	if now = now.Add(time.Minute); register.Counts(now)[0].Gauges.Viewers != 0 {
		t.Error("a node that wakes gives its old viewers")
	}
	pass(1100 * time.Millisecond)
	got := register.Counts(now)[0]
	if sum := got.Totals; sum.Freezes != 2 || sum.FrozenTime != 5*time.Second || sum.WatchTime != 13*time.Second || sum.FirstFrameQuantile(0.5) != 150*time.Millisecond || got.Gauges.Viewers != 1 {
		t.Errorf("%+v", got)
	}
}

func TestMadeUpNamesDisplaceNoWatchedBroadcast(t *testing.T) {
	var register Register
	for i := range 2 * MaxBroadcasts {
		register.Refuse(mono.Start, fmt.Sprint("name-", i), signal.Full)
	}
	register.Add(NewVisit(new(fakeViewer), Identity{Broadcast: "cup"}, History{}), "session")
	now := mono.Start.Add(RestAfter)
	register.Observe(now)
	register.Observe(now + 1)
	if all := register.Counts(now + 1); len(all) > MaxBroadcasts || all[0].Broadcast != "cup" || all[1].Broadcast != Other {
		t.Errorf("%d broadcasts begin with %+v", len(all), all[:2])
	}
	if left := len(register.Counts(now + 1)); left != 1 {
		t.Errorf("%d broadcasts are left", left)
	}
}

// Nodes restart, and collectors miss rounds, restart and merge at random. Between two merges, one of the collectors reads every round.
func TestCollectorsThatMergeCountEverySessionOnce(t *testing.T) {
	for seed := range uint64(200) {
		random, collectors := rand.New(rand.NewPCG(seed, 0)), []*Collector{{}, {}}
		nodes, sessions := map[string][]Counts{"a": {{Broadcast: "cup", Epoch: 1}}, "b": {{Broadcast: "cup", Epoch: 1}}}, int64(0)
		steady := 0
		merge := func() {
			steady = random.IntN(2)
			collectors[0].Merge(kickOff, collectors[1].Page(""))
			collectors[1].Merge(kickOff, collectors[0].Page(""))
		}
		for round := range int64(40) {
			counts := &nodes[[]string{"a", "b"}[random.IntN(2)]][0]
			switch random.IntN(8) {
			case 0:
				*counts = Counts{Broadcast: "cup", Epoch: 2 + round}
			case 1:
				merge()
				collectors[random.IntN(2)] = new(Collector)
				merge()
			}
			counts.Totals.Sessions++
			sessions++
			collectors[steady].Count(kickOff, nodes)
			collectors[random.IntN(2)].Count(kickOff, nodes)
		}
		merge()
		if got := collectors[0].Summarize(Query{}).Broadcasts[0].Totals.Sessions; got != sessions {
			t.Fatalf("seed %d: %d sessions are counted as %d", seed, sessions, got)
		}
	}
}

func TestThePeakIgnoresOneRoundsDoubleCountAndTheTrendKeepsIt(t *testing.T) {
	var collector Collector
	for second := range 3 * 3600 {
		viewers := map[int]int{50: 200, 900: 150, 901: 150}[second]
		collector.Count(kickOff.Add(time.Duration(second)*time.Second), map[string][]Counts{"edge": {{Broadcast: "cup", Gauges: Gauges{Viewers: max(viewers, 100)}}}})
	}
	got := collector.Summarize(Query{Broadcast: "cup"}).Broadcasts[0]
	highest := slices.MaxFunc(got.Trend, func(a, b Point) int { return int(a.Viewers - b.Viewers) })
	if got.Peak.Viewers != 150 || highest.Viewers != 150 || len(got.Trend) > trendPoints || got.Trend[0].At > kickOff.Unix() {
		t.Errorf("the peak is %+v, and that of %d points is %+v", got.Peak, len(got.Trend), highest)
	}
	if collector.Count(kickOff.Add(3*time.Hour+idleRecordLife), nil); len(collector.Summarize(Query{}).Broadcasts) > 0 {
		t.Error("the broadcast is never forgotten")
	}
}

func TestACollectorsRestartOrCutLeavesNoDipInTheTrend(t *testing.T) {
	var steady, troubled Collector
	round := map[string][]Counts{"edge": {{Broadcast: "cup", Gauges: Gauges{Viewers: 100}}}}
	for i := range time.Duration(100) {
		now := kickOff.Add(i * 1300 * time.Millisecond)
		switch steady.Count(now, round); {
		case i == 10:
			troubled.Merge(kickOff, steady.Page(""))
		case i > 10 && i%7 == 0:
			troubled.Count(now.Add(-600*time.Millisecond), nil)
		case i > 10:
			troubled.Count(now.Add(-600*time.Millisecond), round)
		}
	}
	troubled.Merge(kickOff, steady.Page(""))
	if trend := troubled.Summarize(Query{Broadcast: "cup"}).Broadcasts[0].Trend; slices.ContainsFunc(trend[1:], func(p Point) bool { return p.Viewers != 100 }) {
		t.Error(trend)
	}
}

// largeRound has every node carry one broadcast, and a few of many others.
func largeRound(nodes, perNode int) map[string][]Counts {
	round := map[string][]Counts{}
	for node := range nodes {
		name := fmt.Sprintf("%064d", node)
		for i := range perNode {
			counts := Counts{Broadcast: fmt.Sprintf("%064d", min(i, 1)*(1+(node*perNode+i)%(2*MaxBroadcasts))), Epoch: kickOff.UnixMicro(), Gauges: Gauges{Viewers: 1000}}
			counts.Totals = Totals{Sessions: 1e5, WatchTime: time.Hour, FrozenTime: time.Hour, FirstFrameTime: time.Hour, Refusals: map[signal.Reason]int64{}}
			for bucket, reason := range strings.Fields("full queued measuring busy draining unfed unavailable not-live revoked unsupported-codec") {
				counts.Totals.Refusals[signal.Reason(reason)], counts.Totals.FirstFrames[bucket] = 1000, 1000
			}
			round[name] = append(round[name], counts)
		}
	}
	return round
}

func TestTheLargestMessagesFitInACall(t *testing.T) {
	var collector Collector
	collector.Count(kickOff, largeRound(1000, 8))
	counts := largeRound(1, MaxBroadcasts+1)
	for node, all := range counts {
		for i := range maxOrdinals {
			all[i].Inherited = []Ordinal{{Node: node, Epoch: kickOff.UnixMicro(), Sessions: 1e5}}
		}
	}
	for name, message := range map[string]any{"counts": counts, "summary": collector.Summarize(Query{}), "page": collector.Page("")} {
		var encoded []byte
		if err := codec.NewEncoderBytes(&encoded, new(codec.MsgpackHandle)).Encode(message); err != nil || len(encoded) > 1<<20 {
			t.Errorf("%s take %d bytes: %v", name, len(encoded), err)
		}
	}
}

func BenchmarkARoundOfAThousandNodes(b *testing.B) {
	var collector Collector
	for round := largeRound(1000, 20); b.Loop(); {
		collector.Count(kickOff, round)
		collector.Summarize(Query{})
	}
}
