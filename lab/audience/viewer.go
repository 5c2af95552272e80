package audience

import (
	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/viewer"
)

// Viewer is one member of an audience. It belongs to one worker.
type Viewer struct {
	audience *Audience
	worker   *worker
	core     *viewer.Viewer
	// clock is the viewer's own time: that of the last thing to reach it. It leads the real clock by the link's delay.
	clock    mono.Time
	due      mono.Time // the core's next tick, on that clock
	wakeStep int64     // where it is on the worker's wheel
	path     path

	scribe  scribe
	spec    Spec
	wires   []*wire   // the open ones
	actAt   mono.Time // when its conduct next calls for something
	leaveAt mono.Time
	stuck   bool // the core is no longer ticked, so it does not notice that it hears nothing
	left    bool
}

func newViewer(a *Audience, w *worker, spec Spec) (*Viewer, error) {
	target, err := spec.target()
	if err != nil {
		return nil, err
	}
	spec.LinkRate, spec.LinkDelay = int(spec.Link.Rate), spec.Link.Delay
	seed := a.config.Seed<<32 ^ uint64(spec.ID)
	v := &Viewer{audience: a, worker: w, spec: spec, due: mono.Never, actAt: mono.Never, leaveAt: mono.Never}
	v.path.init(spec.Link, spec.TCP, seed)
	v.scribe.viewer = v
	config := viewer.Config{
		Target: target, Offer: viewer.BrowserOffer(len(spec.Streams), spec.Sounds), Options: spec.Options,
		Identity: a.identity, Patient: true, FeedbackInterval: spec.FeedbackInterval, Seed: seed,
	}
	if spec.Witness {
		config.Tap = v.scribe.tap
	}
	v.core = viewer.New(config, driver{v}, &v.scribe)
	return v, nil
}

// Leave ends the viewer's stay and its record, within a few milliseconds. Any goroutine may call it.
func (v *Viewer) Leave() { v.post(v.leave) }

func (v *Viewer) join(now mono.Time) {
	judge := v.audience.config.Judge
	if !v.spec.Conduct.Judged() {
		judge = v.audience.unjudged
	}
	v.scribe.Viewer = judge.Join(v.audience.time(now), v.spec.Profile)
	v.worker.viewers[v] = struct{}{}
	if v.spec.Stay > 0 {
		v.leaveAt = now.Add(v.spec.Stay)
	}
}

func (v *Viewer) leave(now mono.Time) {
	if v.left {
		return
	}
	v.left, v.actAt, v.leaveAt = true, mono.Never, mono.Never
	v.core.Close()
	v.scribe.Leave(v.audience.time(now), v.path.bytes, v.path.packets)
	delete(v.worker.viewers, v)
}

// post runs a task on the viewer's worker. Any goroutine may call it.
func (v *Viewer) post(task func(now mono.Time)) { v.worker.post(func() { v.do(task) }) }

// do runs a task at the viewer's present.
func (v *Viewer) do(task func(now mono.Time)) {
	v.advance(v.horizon())
	v.clock = max(v.clock, v.horizon())
	task(v.clock)
	v.settle()
}

// horizon is the time on the viewer's clock up to which nothing unread can still arrive.
func (v *Viewer) horizon() mono.Time { return v.worker.now.Add(v.path.delay) }

// catchUp does all that is due.
func (v *Viewer) catchUp() {
	v.advance(v.horizon())
	v.dispatch()
}

// settle lets the core react to what it has just been given.
func (v *Viewer) settle() {
	v.tick()
	v.dispatch()
}

// advance runs the viewer's timers and lands its held packets, in order, up to a time on its clock.
func (v *Viewer) advance(until mono.Time) {
	for {
		held := v.path.inbound.next()
		next := min(held, v.due)
		if next > until {
			return
		}
		v.clock = max(v.clock, next)
		if next == held {
			p := v.path.inbound.pop()
			p.wire.hand(p.peer, p.datagram)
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
	if !v.stuck {
		next = v.core.Tick(v.clock)
	}
	// A tick that asks for another at once gets it a step later, so that time moves on.
	v.due = max(min(next, v.actAt, v.leaveAt), v.clock.Add(wheelStep))
}

// dispatch sends what has crossed the uplink by now, and sets the viewer's timer.
func (v *Viewer) dispatch() {
	for v.path.outbound.next() <= v.worker.now {
		p := v.path.outbound.pop()
		p.wire.transmit(p)
	}
	// The viewer's timers run late, when what they send is due at the server. They keep their
	// time on its clock, and one visit then serves for both, unless a packet has run them first.
	next := v.path.outbound.next()
	if timer := min(v.path.inbound.next(), v.due); timer != mono.Never {
		next = min(next, timer.Add(v.path.delay))
	}
	if next != mono.Never {
		v.worker.schedule(v, next)
	}
}
