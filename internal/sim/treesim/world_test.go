package treesim

import (
	"bytes"
	"container/heap"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/lab/link"
)

var (
	onlySeed  = flag.Uint64("seed", 0, "run this seed alone, and print what happens")
	skip      = flag.Uint64("skip", 0, "pass over so many seeds, for fresh ones")
	times     = flag.Int("times", 1, "run so many times the usual number of seeds")
	selective = flag.Bool("selective", false, "run every fleet as if it had many streams")
	digests   = flag.Bool("digests", false, "print a checksum of each run's messages, to show that a change keeps behaviour the same")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1000) // a world is small and makes much garbage
	m.Run()
}

// world is a fleet, its senders and its viewers, on one virtual clock.
type world struct {
	bothRelays bool // edges feed from their standbys too
	seed       uint64
	random     *rand.Rand
	now        mono.Time
	events     events
	posted     uint64
	inEvent    bool

	hosts                  []*host
	origins, relays, edges []*host
	electorate             []*host
	hostByName             map[string]*host
	senders                []*sender
	viewers                []*viewer
	listed                 []topology.Peer // what membership says
	paths                  map[[2]*host]*path
	delay                  func(a, b *host) time.Duration
	lastLink               hop.LinkID

	selective       bool // nodes take only what they want, however few the streams
	maxStreams      int  // the fleet's limit, if it is lowered
	maxRecords      int  // likewise
	streamsPerTrunk int  // likewise
	unwatched       bool // edges want only what their viewers watch. Otherwise each wants every sender's stream
	randomElections bool // each node draws its own, so only P1 to P3 are judged

	digest  uint32 // of every message and its time, with -digests
	failure error

	warnings *bytes.Buffer // if set, it gets the nodes' warnings
}

// shape is the size of a fleet. Nodes of each tier are dealt to the zones in turn.
type shape struct{ origins, relays, edges, zones int }

// eachSeed runs a scenario in a new world for each seed from 1 to seeds.
func eachSeed(t *testing.T, seeds int, scenario func(*world)) {
	t.Helper()
	t.Parallel()
	var next, failures atomic.Uint64
	next.Store(*skip)
	last := *skip + uint64(testkit.Seeds(seeds)**times)
	if *onlySeed != 0 {
		next.Store(*onlySeed - 1)
		last = *onlySeed
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 2**times) {
		workers.Go(func() {
			for seed := next.Add(1); seed <= last && failures.Load() < 10; seed = next.Add(1) {
				w := newWorld(seed)
				if scenario(w); w.failure != nil {
					failures.Add(1)
					t.Errorf("-seed %d: %v", seed, w.failure)
				}
				if *digests {
					fmt.Printf("digest %s %d %08x\n", t.Name(), seed, w.digest)
				}
			}
		})
	}
	workers.Wait()
}

func newWorld(seed uint64) *world {
	return &world{
		seed: seed, selective: *selective, random: rand.New(rand.NewPCG(seed, 0)), now: mono.Start,
		hostByName: map[string]*host{}, paths: map[[2]*host]*path{}, delay: everywhere(10 * time.Millisecond),
	}
}

// everywhere gives all links one round trip.
func everywhere(roundTrip time.Duration) func(a, b *host) time.Duration {
	return func(_, _ *host) time.Duration { return roundTrip / 2 }
}

// build starts a fleet, each node at a moment of its own.
func (w *world) build(s shape) {
	tier := func(tier topology.Tier, count int) (hosts []*host) {
		for i := range count {
			h := &host{world: w, Peer: topology.Peer{Name: fmt.Sprint(tier, "-", i), Zone: fmt.Sprint("zone-", i%max(s.zones, 1)), Tier: tier}}
			hosts, w.hosts, w.hostByName[h.Name] = append(hosts, h), append(w.hosts, h), h
			if tier != topology.Edge {
				w.listed = append(w.listed, h.Peer)
			}
			w.after(w.upTo(100*time.Millisecond), h.start)
		}
		return hosts
	}
	w.origins, w.relays, w.edges = tier(topology.Origin, s.origins), tier(topology.Relay, s.relays), tier(topology.Edge, s.edges)
	w.electorate = w.voters()
}

// combine puts each origin in one process with an edge. Call it before time passes.
func (w *world) combine() {
	apart := w.delay
	w.delay = func(a, b *host) time.Duration {
		if a.twin == b {
			return 0
		}
		return apart(a, b)
	}
	for i, origin := range w.origins {
		edge := w.edges[i]
		origin.twin, edge.twin, edge.Name, edge.Zone = edge, origin, origin.Name, origin.Zone
	}
	w.electorate = w.voters()
}

func (w *world) at(t mono.Time, do func()) {
	w.posted++
	heap.Push(&w.events, &event{at: t, order: w.posted, do: do})
}

func (w *world) after(d time.Duration, do func()) { w.at(w.now.Add(d), do) }

func (w *world) every(d time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		w.after(d, again)
	}
	w.after(w.upTo(d), again)
}

// run lets time pass, unless something has failed.
func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for w.failure == nil && len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		w.inEvent = true
		e.do()
		w.inEvent = false
	}
	w.now = end
}

// require is requireSafety for what may depend on the election's times.
func (w *world) require(ok bool, format string, args ...any) {
	w.requireSafety(ok || w.randomElections, format, args...)
}

// requireSafety records the run's first failure.
func (w *world) requireSafety(ok bool, format string, args ...any) {
	if !ok && w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.elapsed(), fmt.Sprintf(format, args...))
	}
}

func (w *world) elapsed() time.Duration { return w.now.Sub(mono.Start).Round(time.Millisecond) }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

// log returns a logger that tells the story of a replayed seed, and is otherwise silent.
func (w *world) log(who string) *slog.Logger {
	if w.warnings != nil {
		return slog.New(slog.NewTextHandler(w.warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	}
	if *onlySeed == 0 {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String(who, w.elapsed().String())
			}
			return a
		},
	}))
}

// impair sets a link's faults. It keeps its delay. Nothing comes between the roles of one process.
func (w *world) impair(child, parent *host, settings link.Settings) {
	if child.twin == parent {
		return
	}
	p := w.path(child, parent)
	settings.Delay = w.delay(child, parent)
	p.up.Set(settings)
	p.down.Set(settings)
}

// impairAll does so for every link of a node.
func (w *world) impairAll(h *host, settings link.Settings) {
	for _, other := range w.hosts {
		calls := other != h && other.Tier == h.Tier && other.permits != nil // only calls to voters go between those of one tier
		if calls || other.Tier < h.Tier || w.mayBranch(h, other) {
			w.impair(h, other, settings)
		}
		if calls || other.Tier > h.Tier || w.mayBranch(other, h) {
			w.impair(other, h, settings)
		}
	}
}

// mayBranch reports whether both are relays, in a fleet with so many that one may feed from the other.
func (w *world) mayBranch(child, parent *host) bool {
	return len(w.relays) > trunks && child.Tier == topology.Relay && parent.Tier == topology.Relay
}

type event struct {
	at    mono.Time
	order uint64
	do    func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
