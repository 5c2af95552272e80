package cascade

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

var (
	streamsPerOrigin = flag.Int("origin-streams", 64, "the streams at each origin of BenchmarkRelayIntake")
	streamsPerEdge   = flag.Int("edge-streams", 16, "and at each edge")
	watchFor         = flag.Duration("watch", 10*time.Second, "how long it measures")
)

// BenchmarkRelayIntake has a relay take -streams different streams, and pass each on to one edge. It reports the media that reached clean edges.
func BenchmarkRelayIntake(b *testing.B) {
	debug.SetGCPercent(200)
	if runAsRelay(b) {
		return
	}
	var origins []*Node
	for i := 0; i < *streamCount; i += *streamsPerOrigin {
		origins = append(origins, start(b, Config{Name: fmt.Sprint("origin-", len(origins)), Tier: Origin, Workers: 4}))
	}
	relay, usedBy := spawnRelay(b, origins...)
	var sent atomic.Int64
	var edges []*checker
	for first := 0; first < *streamCount; first += *streamsPerEdge {
		var streams []media.StreamID
		for i := first; i < first+*streamsPerEdge; i++ {
			streams = append(streams, media.StreamID{Stream: strconv.Itoa(i)})
		}
		edges = append(edges, newChecker())
		edge := start(b, Config{
			Name: fmt.Sprint("edge-", len(edges)), Tier: Edge, Sink: edges[len(edges)-1], Parents: func() []Peer { return []Peer{relay} },
			Watched: func() ([]media.StreamID, []affinity.Audience) { return streams, nil },
		})
		testkit.Eventually(b, patience, "an edge is fed", edge.Ready)
		for i, stream := range streams {
			p := testkit.Must(origins[(first+i)/(*streamsPerOrigin)].Publish(stream, signal.Rank{}))
			attend(b, p)
			go play(b, p, first+i, *rateScale, &sent)
			edge.Subscribe(stream)
			time.Sleep(10 * time.Millisecond)
		}
	}
	time.Sleep(2 * settleFor)
	before := usedBy()
	clean, bytes := watchEdges(edges, &sent, *watchFor, 1/float64(len(edges)))
	used, delays := usedBy().since(before, *watchFor), delaysOf(clean)
	gbit := 8 * bytes / 1e9
	fmt.Printf("%d of %d edges, %.2f of %.2f Gbit/s, %v, delay %.1f/%.1f ms\n", len(clean), len(edges), gbit*float64(len(clean)), gbit*float64(len(edges)),
		used, delays[len(delays)/2].Seconds()*1e3, delays[len(delays)*99/100].Seconds()*1e3)
	b.ReportMetric(gbit*float64(len(clean)), "Gbit/s")
}

// delaysOf returns the edges' delays in order. There is at least one.
func delaysOf(tallies []tally) []time.Duration {
	delays := []time.Duration{0}
	for _, t := range tallies {
		delays = append(delays, t.delays...)
	}
	slices.Sort(delays)
	return delays
}
