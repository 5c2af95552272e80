package audience

import (
	"context"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/handshake"
	"spillway.example/spillway/lab/synth"
)

const (
	// maxPatience bounds how long a datagram lies unread behind a long link, since that counts as the lab's lag.
	maxPatience = 30 * time.Millisecond
	// sparse is a pause between trains after which waiting for another does not pay: the kernel's copy only goes cold.
	sparse = 2 * maxPatience
)

// Viewer is one member of an audience. It belongs to one worker. The fields that every packet touches come first.
type Viewer struct {
	audience *Audience
	worker   *worker
	core     *viewer.Viewer
	// clock is the viewer's own time: that of the last thing to reach it. It leads the real clock by up to the link's delay.
	clock   mono.Time
	due     mono.Time // the core's next tick, on that clock
	actAt   mono.Time // when its conduct next calls for something
	leaveAt mono.Time
	seat    int32
	stuck   bool // the core is no longer ticked, so it does not notice that it hears nothing
	untold  bool // the core has been given packets since its last tick
	left    bool
	backups []backup // in its latest answer
	wires   []*wire  // the open ones
	room    [2]*wire // for them
	scribe  scribe
	path    path
	spec    Spec
	browser *browser

	stopWaiting context.CancelFunc // nil unless it has waited for the broadcast
	waitedFrom  mono.Time
	looks       atomic.Int32 // at the list of streams
}

func newViewer(a *Audience, w *worker, spec Spec) (*Viewer, error) {
	target, err := spec.target()
	if err != nil {
		return nil, err
	}
	seed := a.config.Seed<<32 ^ uint64(spec.ID)
	spec.Link = spec.Link.Drawn(seed)
	spec.LinkRate, spec.LinkDelay, spec.LinkVaries = int(spec.Link.Rate), spec.Link.Delay, spec.Link.Swing > 1
	spec.Condensed, spec.OverTCP, spec.NeverAsks = !spec.Witness, spec.TCP, spec.Conduct == Stock
	v := &Viewer{audience: a, worker: w, spec: spec, due: mono.Never, actAt: mono.Never, leaveAt: mono.Never}
	v.path.init(spec.Link, spec.TCP, seed)
	v.scribe.viewer, v.scribe.witness, v.wires = v, spec.Witness, v.room[:0]
	v.browser = newBrowser(spec.URL, a.config.Roots, 2*spec.Link.Delay)
	// One that roams stands for the Go client, to test that an edge follows a session. The player would move instead.
	spec.Browser = spec.Conduct != Roam
	config := viewer.Config{
		Target: target, Offer: viewer.BrowserOffer(len(spec.Streams), spec.Sounds), Options: spec.Options,
		Identity: a.identity, Patient: true, Lines: !spec.NeverAsks, Stock: spec.NeverAsks, FeedbackInterval: spec.FeedbackInterval, Seed: seed, PlayoutDelay: v.scribe.playoutDelay,
	}
	if spec.AV1 {
		config.Offer = config.Offer.With(media.AV1)
	}
	if spec.Witness {
		config.Tap = v.scribe.tap
	} else {
		config.Options.Opened, config.Options.Handshake = &w.opened, handshake.Start
		config.Condense = synth.Condense
	}
	v.core = viewer.New(config, driver{v}, &v.scribe)
	return v, nil
}

// Leave ends the viewer's stay and its record, within a few milliseconds. Any goroutine may call it.
func (v *Viewer) Leave() { v.post(v.leave) }

func (v *Viewer) join(now mono.Time) {
	if v.scribe.Viewer != nil { // it left while it waited
		return
	}
	recorder := v.worker.judge
	if !v.spec.Conduct.Judged() {
		recorder = v.worker.unjudged
	}
	v.scribe.Viewer = recorder.Join(v.audience.time(now), v.spec.Profile)
	if v.spec.Waits {
		v.stopWaiting()
		v.stuck = false
		v.scribe.Waited(v.audience.time(now), now.Sub(v.waitedFrom), int(v.looks.Load()))
	} else if v.spec.Stay > 0 {
		v.leaveAt = now.Add(v.spec.Stay)
	}
}

func (v *Viewer) leave(now mono.Time) {
	if v.left {
		return
	}
	v.join(now) // one that is still waiting counts as having had no video
	v.left, v.actAt, v.leaveAt = true, mono.Never, mono.Never
	v.core.Close()
	v.browser.close()
	v.scribe.Leave(v.audience.time(now), v.path.bytes, v.path.packets)
	v.worker.seats[v.seat] = seat{}
}

// post runs a task on the viewer's worker. Any goroutine may call it. Like a packet, the
// task keeps its time, so a worker that is a little late adds nothing to a join.
func (v *Viewer) post(task func(now mono.Time)) {
	at := mono.Now()
	v.worker.post(func() { v.doAt(at, task) })
}

// do runs a task at the viewer's present.
func (v *Viewer) do(task func(now mono.Time)) { v.doAt(v.worker.now, task) }

// doAt runs a task when news of the given real moment reaches the viewer.
func (v *Viewer) doAt(at mono.Time, task func(now mono.Time)) {
	v.read()
	v.advance(at.Add(v.path.delay))
	v.clock = max(v.clock, at.Add(v.path.delay))
	task(v.clock)
	v.tick()
	v.plan()
}

// catchUp does all that is due, up to the time on the viewer's clock at which an unread packet could arrive.
func (v *Viewer) catchUp() {
	v.prefetch()
	v.read()
	v.advance(v.worker.now.Add(v.path.delay))
	v.plan()
}

// prefetch starts loading the viewer's state, which has left the caches since its last tick.
func (v *Viewer) prefetch() {
	prefetch.Until(v, &v.spec)
	prefetch.Value(v.scribe.Viewer)
	for _, w := range v.wires {
		prefetch.Value(w)
	}
	v.core.Prefetch()
	for _, w := range v.wires {
		ids, spaces := w.indexes.Touches()
		prefetch.Value(w.ipv4)
		prefetch.Slice(w.backups)
		prefetch.Slice(ids)
		prefetch.Slice(spaces)
	}
	pictures, lines := v.scribe.Touches()
	prefetch.Slice(pictures)
	prefetch.Slice(lines)
	for _, w := range v.wires {
		for tags := range w.indexes.NextTags {
			prefetch.Slice(tags)
		}
	}
}

// read takes what waits in the viewer's sockets.
func (v *Viewer) read() {
	if s := &v.worker.seats[v.seat]; s.mail {
		s.mail = false
		for _, w := range v.wires {
			w.read()
		}
		v.tick()
	}
}

// advance runs the viewer's timers and lands its held packets, in order, up to a time on its clock.
func (v *Viewer) advance(until mono.Time) {
	for {
		held := v.path.held.next()
		next := min(held, v.due)
		if next > until {
			return
		}
		v.clock = max(v.clock, next)
		if next == held {
			p := v.path.held.pop()
			p.wire.hand(&p.peer, p.datagram)
			v.worker.release(p.datagram)
		}
		v.tick()
	}
}

func (v *Viewer) tick() {
	if v.clock >= v.leaveAt {
		v.leave(v.clock)
	}
	if v.clock >= v.actAt {
		v.actAt = v.act(v.clock)
	}
	next := mono.Never
	v.untold = false
	if !v.stuck {
		next = v.core.Tick(v.clock)
	}
	// A tick that asks for another at once gets it a step later, so that time moves on.
	v.due = max(min(next, v.actAt, v.leaveAt), v.clock.Add(wheelStep))
}

// plan puts off the next tick for as long as the server cannot tell. What a timer sends is due there one
// delay later, and the answer to a packet two, so one tick serves for several trains and timers. Half a
// delay is left over for a worker that is late.
func (v *Viewer) plan() {
	s := &v.worker.seats[v.seat]
	s.tick, s.patience = mono.Never, 0
	// A handshake is worked out in real time, and two sessions' packets have to be taken in turn, as do all that share a queue.
	if len(v.wires) == 1 && v.wires[0].established && v.wires[0].queue == nil && v.path.pause < sparse {
		s.patience = min(v.path.delay*3/2, maxPatience)
	}
	if timer := min(v.path.held.next(), v.due); timer != mono.Never {
		v.worker.schedule(v.seat, timer.Add(v.path.delay/2))
	}
}
