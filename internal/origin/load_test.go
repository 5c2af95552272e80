package origin

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/transport"
)

func TestTheLoadIsTheSendersShareOfTheScarcestProcessor(t *testing.T) {
	const ms = time.Millisecond
	shard := func(thread, busy time.Duration) []transport.Work {
		return []transport.Work{{Thread: 1 + thread, Busy: busy, Ticks: 1000}}
	}
	for name, test := range map[string]struct {
		usage    usage
		load     float64
		overflow bool
	}{
		"a shard":            {usage{shards: shard(500*ms, 800*ms), ticks: 1000, dropping: true, lost: 1}, 0.8, true},
		"the tree":           {usage{shards: shard(100*ms, 100*ms), ticks: 1000, tree: 900 * ms}, 0.9, false},
		"the readers":        {usage{shards: shard(100*ms, 100*ms), ticks: 1000, reading: 1700 * ms, readDelay: 700 * ms}, 0.9, true},
		"an edge's viewers":  {usage{shards: shard(900*ms, 1000*ms), ticks: 100}, 0.11, false},
		"a flood":            {usage{shards: []transport.Work{{Thread: time.Second, Busy: time.Second, Ticks: 1000, Traffic: transport.Traffic{Received: 99_000, Media: 99_000}}}, ticks: 1000}, 0.011, false},
		"the tree's stalls":  {usage{shards: shard(20*ms, 800*ms), ticks: 1000, tree: 1000 * ms}, 0.1, false},
		"a machine's stalls": {usage{shards: shard(20*ms, 900*ms), ticks: 1000}, 0.08, false},
	} {
		test.usage.at = mono.Start.Add(time.Second)
		if got := test.usage.since(usage{at: mono.Start, shards: []transport.Work{{Thread: 1}}}, 2); math.Abs(got.load-test.load) > 0.001 || got.overflow != test.overflow {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAnOriginSaysWhetherItIsFullOrOnlyMeasuring(t *testing.T) {
	for _, test := range []struct {
		sample              loadSample
		senders, unmeasured int
		want                signal.Reason
		surplus             int
	}{
		{loadSample{load: 0.02}, 1, 63, "", 0},
		{loadSample{load: 0.4, overflow: true}, 8, 4, "", 0},
		{loadSample{load: 0.4}, 8, 8, signal.Unavailable, 0},
		{loadSample{load: 0.9}, 8, 0, signal.Full, 0},
		{loadSample{load: 0.92}, 8, 0, signal.Full, 0},
		{loadSample{load: 0.8, overflow: true}, 8, 0, signal.Full, 1},
		{loadSample{load: 0.9, overflow: true}, 8, 0, signal.Full, 2},
		{loadSample{load: 0.92, overflow: true}, 8, 0, signal.Full, 2},
		{loadSample{load: 1.0}, 8, 0, signal.Full, 2},
		{loadSample{load: 1.1}, 8, 0, signal.Full, 3},
	} {
		var c capacity
		var got signal.Reason
		test.sample.period, test.sample.cores, test.sample.perEvent = loadSampleEvery, 1, cost{serial: test.sample.load / float64(test.senders)}
		var senders []*demand
		for range test.senders {
			senders = append(senders, &demand{offeredAt: mono.Start, usage: senderUsage{events: 1}})
		}
		if c.note(mono.Start, test.sample, senders) != nil {
			t.Errorf("%+v: one sample closes sessions", test)
		}
		surplus := len(c.note(mono.Start, test.sample, senders))
		if err := c.admit(mono.Start, test.senders+test.unmeasured, test.unmeasured); err != nil {
			got = signal.AsRefusal(err).Reason
		}
		if got != test.want || surplus != test.surplus || c.admit(mono.Start, 0, 0) != nil {
			t.Errorf("%+v: the reason is %q, and %d senders must go", test, got, surplus)
		}
	}
}

func TestASenderIsNotBlamedForWhatTheOriginsSocketDropped(t *testing.T) {
	r := newRig(t, 720)
	r.run(time.Second)
	r.layers[0].repairs, r.lose = false, losing(5)
	for range 4 {
		r.sender.health.overflowedAt = r.now
		r.run(time.Second)
	}
	r.wantProblems(OriginOverloaded)
}
