// Package audience runs thousands of real WHEP viewers in one process, each with
// its own socket, handshake, keys and lossy link, and tells the checker what they see.
//
// A few workers own the viewers and poll their sockets. Packets are not held back
// to delay them: each viewer's clock runs ahead of the real one by its link's
// delay, so a packet can be handled at once, at the time when it would have come.
// Only what the viewer sends has to wait, until it would reach the server. So no
// answer is due for a round trip, and a viewer is served no more often than that needs.
package audience

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"maps"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
)

const (
	// goodbyeWait bounds how long Close waits for the servers to hear that the viewers left.
	goodbyeWait = 3 * time.Second
)

// Config describes an audience.
type Config struct {
	Judge   *check.Audience
	Viewers int    // how many are expected at once
	Workers int    // one per core if zero
	Seed    uint64 // with a viewer's ID, it fixes that viewer's losses and retries
	Metered bool   // tell the checker of every datagram, so that it knows how full the edges' links are
	// EdgePath lies between each edge and its viewers in this audience.
	EdgePath Bottleneck
	// OnlyDoors, if set, hides from the viewers all other doors that servers name.
	OnlyDoors []string
	// Roots, if set, vouch for HTTPS doors.
	Roots *x509.CertPool
	// Heap, if set, has been prepared for this audience beforehand.
	Heap *Heap
}

// Audience is the viewers of one process. Any goroutine may use it until Close.
type Audience struct {
	config   Config
	identity *transport.Identity
	workers  []*worker
	added    atomic.Uint64

	wall  time.Time // the checker's clock at the instant since
	since mono.Time

	queues sync.Map // of *queue, by edge name

	cutting sync.Mutex
	cuts    atomic.Pointer[map[string]cut] // by edge name and by door; nil until the first

	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup // the workers
	leaving atomic.Int64   // the DELETE requests under way
}

// Start starts the workers of an empty audience.
func Start(config Config) (*Audience, error) {
	identity, err := transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	a := &Audience{config: config, identity: identity, wall: time.Now(), since: mono.Now()}
	if config.Heap == nil {
		a.config.Heap = PrepareHeap(config.Viewers, config.Roots != nil, 0)
	}
	a.life, a.end = context.WithCancel(context.Background())
	unjudged := check.NewAudience(time.Now()) // takes down the rogues, and is never read
	for range cmp.Or(config.Workers, runtime.GOMAXPROCS(0)) {
		w, err := newWorker(config.Judge.Recorder(), unjudged.Recorder())
		if err != nil {
			a.Close()
			return nil, fmt.Errorf("starting the audience: %w", err)
		}
		a.workers = append(a.workers, w)
		a.running.Go(func() { w.run(a.life) })
	}
	return a, nil
}

// Add starts a viewer, which sends its offer at once unless it waits for the broadcast.
func (a *Audience) Add(spec Spec) (*Viewer, error) {
	// Viewers are dealt by a hash, since scenarios deal groups in patterns that would load some workers only.
	const golden = 0x9e3779b97f4a7c15
	w := a.workers[(a.added.Add(golden)>>32)*uint64(len(a.workers))>>32]
	v, err := newViewer(a, w, spec)
	if err != nil {
		return nil, fmt.Errorf("viewer %d: %w", spec.ID, err)
	}
	w.post(func() {
		w.admit(v)
		if spec.Waits {
			v.do(v.beginWaiting)
		} else {
			v.do(v.join)
		}
	})
	return v, nil
}

// SetLink changes the link of every viewer that is now in the group.
func (a *Audience) SetLink(group string, settings link.Settings) {
	a.eachViewer(func(v *Viewer) {
		if v.spec.Group == group {
			v.do(func(mono.Time) { v.path.set(settings) })
		}
	})
}

// Cut loses all that passes in the given directions between the viewers and one edge: its
// media, and HTTP at its own front door if that base URL is given. Direction 0 heals the cut.
func (a *Audience) Cut(edge, door string, direction link.Direction) {
	a.cutting.Lock()
	defer a.cutting.Unlock()
	cuts := map[string]cut{}
	if before := a.cuts.Load(); before != nil {
		cuts = maps.Clone(*before)
	}
	for _, name := range []string{edge, door} {
		cuts[name] = cut{since: mono.Now(), before: cuts[name].after, after: direction}
	}
	delete(cuts, "")
	a.cuts.Store(&cuts)
}

// AskKeyframes makes every viewer send one PLI for each of its streams.
func (a *Audience) AskKeyframes() {
	a.eachViewer(func(v *Viewer) { v.do(v.core.AskKeyframes) })
}

// Edges counts the viewers who are playing, by the name of their edge.
func (a *Audience) Edges() map[string]int {
	var counting sync.Mutex
	counts := map[string]int{}
	a.eachViewer(func(v *Viewer) {
		if stats := v.core.Stats(v.clock); stats.Playing {
			counting.Lock()
			defer counting.Unlock()
			counts[stats.Edge]++
		}
	})
	return counts
}

// Health returns the audience's own lag and drops so far, by which a run may be void. It also works after Close.
func (a *Audience) Health(name string) record.Part {
	part := record.Part{Name: name, NotesBackups: true}
	for _, w := range a.workers {
		if lag := record.ToMillis(time.Duration(w.worstLag.Load())); lag > part.Lag {
			part.Lag, part.LagAt = lag, a.config.Judge.Clock(a.time(mono.Time(w.worstLagAt.Load())))
		}
		part.Dropped += w.dropped.Load()
	}
	return part
}

// Dismiss makes every viewer leave, which completes their records.
func (a *Audience) Dismiss() {
	a.eachWorker(func(w *worker) { w.closing = true })
	a.eachViewer(func(v *Viewer) { v.do(v.leave) })
}

// Close dismisses the viewers and stops the workers.
func (a *Audience) Close() {
	a.Dismiss()
	for giveUp := time.Now().Add(goodbyeWait); a.leaving.Load() > 0 && time.Now().Before(giveUp); {
		time.Sleep(passInterval)
	}
	a.end()
	a.running.Wait()
	a.notePaths()
	a.config.Heap.ballast = nil
}

// eachWorker runs a task on every worker at once, and waits for them. After Close it does nothing.
func (a *Audience) eachWorker(task func(*worker)) {
	if a.life.Err() != nil {
		return
	}
	var pending sync.WaitGroup
	for _, w := range a.workers {
		pending.Add(1)
		w.post(func() {
			defer pending.Done()
			task(w)
		})
	}
	pending.Wait()
}

func (a *Audience) eachViewer(visit func(*Viewer)) {
	a.eachWorker(func(w *worker) {
		for _, s := range w.seats {
			if s.viewer != nil {
				visit(s.viewer)
			}
		}
	})
}

// cut is the last change in what is lost to an edge or a door. It has a time, because datagrams are read a little late.
type cut struct {
	since         mono.Time
	before, after link.Direction
}

// cut returns the directions in which an edge or a door was cut off at a recent moment.
func (a *Audience) cut(name string, at mono.Time) link.Direction {
	cuts := a.cuts.Load()
	if cuts == nil {
		return 0
	}
	c := (*cuts)[name]
	if at < c.since {
		return c.before
	}
	return c.after
}

// time converts an instant to the checker's clock.
func (a *Audience) time(t mono.Time) time.Time { return a.wall.Add(t.Sub(a.since)) }
