package treesim

import (
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/origin/permit"
)

// A call between nodes goes by TCP, which sends it again after a pause that doubles.
const callRetry, callTimeout = 200 * time.Millisecond, 2 * time.Second

// voters lays them out as `spillway up` does. An edge in an origin's process has no vote of its own.
func (w *world) voters() []*host {
	return launch.ChooseVoters(w.origins, w.relays, slices.DeleteFunc(slices.Clone(w.edges), func(h *host) bool { return h.twin != nil }))
}

// startVoting gives a node that has just started its part in the voting.
func (h *host) startVoting() {
	w, node := h.world, h.node
	list := permit.List{Size: len(w.electorate), Self: slices.Index(w.electorate, h)}
	if list.Self < 0 && h.Tier != topology.Origin {
		return
	}
	h.permits = permit.NewPeer(caller{h}, rand.New(rand.NewPCG(w.random.Uint64(), 0)))
	var tick func()
	tick = func() {
		if h.node != node {
			return
		}
		if w.after(permit.TickEvery, tick); h.running() {
			h.permits.Tick(w.now, list)
		}
	}
	tick()
}

// caller is a permit.Network.
type caller struct{ *host }

func (c caller) Send(call permit.Call, done func(mono.Time, permit.Reply)) {
	w, over := c.world, false
	finish := func(reply permit.Reply) {
		if !over {
			over = true
			done(w.now, reply)
		}
	}
	voter := w.electorate[call.To]
	w.after(callTimeout, func() { finish(permit.Reply{}) })
	c.tell(voter, func() {
		reply := voter.permits.Answer(w.now, call)
		if call.Kind >= permit.Poll {
			w.log(voter.Name).Debug("voting", "for", c.Name, "kind", call.Kind, "bars", call.Record.Bars, "state", reply.State, "wait", reply.Wait)
		}
		voter.tell(c.host, func() { finish(reply) })
	})
}

// tell carries one message of a call over the path that the two nodes' links take.
func (h *host) tell(to *host, arrive func()) {
	w, node, arrived := h.world, h.node, false
	if to == h {
		w.after(0, func() { h.do(arrive) })
		return
	}
	from := &end{host: h, far: &end{host: to}}
	if h.Tier >= to.Tier {
		from.out = &w.path(h, to).up
	} else {
		from.out = &w.path(to, h).down
	}
	var send func(pause time.Duration)
	send = func(pause time.Duration) {
		if arrived || h.node != node || pause > callTimeout {
			return
		}
		w.after(pause, func() { send(2 * pause) })
		from.carry(200, func() {
			if !arrived {
				arrived = true
				arrive()
			}
		})
	}
	send(callRetry)
}

// wayDown is a session's path from its origin to its sender. It is a permit.Checker.
type wayDown struct {
	sender   *sender
	session  *session
	check    int // the latest
	checking bool
}

// send delivers something to the sender, in order, unless the sender has left the session by then.
func (d *wayDown) send(arrive func()) {
	s := d.sender
	deliver := func() {
		if s.session == d.session {
			arrive()
		}
	}
	hold := func() {
		if s.holds {
			s.held = append(s.held, deliver)
		} else {
			deliver()
		}
	}
	if s.trip == 0 {
		hold()
	} else {
		s.world.after(s.trip, hold)
	}
}

// release has the sender's path let go of all that it has held.
func (s *sender) release() {
	for _, deliver := range s.held {
		deliver()
	}
	s.holds, s.held = false, nil
}

func (d *wayDown) Check() {
	s, check := d.sender, d.check
	d.checking = true
	d.send(func() {
		if !s.unchecked {
			s.world.after(s.trip, func() { d.checking = d.checking && d.check != check })
		}
	})
}

func (d *wayDown) ForgetCheck()   { d.check, d.checking = d.check+1, false }
func (d *wayDown) Checking() bool { return d.checking }

// awaitReceipt puts a fault off by the few milliseconds for which a sender's origin holds a permit. A fault within them
// costs the permit's lapse, which TestAnOriginThatFailsWithAnOpenPermitCostsItsLapseAndNoMore measures. Scheduled faults are not put off.
func (w *world) awaitReceipt(s *sender) {
	for waited := 0; waited < 1000 && !w.inEvent && s.session != nil && s.session.asker.Busy(); waited++ {
		w.run(time.Millisecond)
	}
}

// awaitLapses runs until no voter is catching up, and the permits that failed origins have left open have lapsed.
func (w *world) awaitLapses() {
	waits := func(voter *host) bool {
		reply := voter.permits.Answer(w.now, permit.Call{Kind: permit.Sync, To: slices.Index(w.electorate, voter)})
		return reply.State == permit.CatchingUp || slices.ContainsFunc(reply.Records, func(r permit.Record) bool { return r.Bars > permit.Spacing })
	}
	for until := w.now.Add(permit.Lapse); w.now < until && slices.ContainsFunc(w.electorate, waits); {
		w.run(50 * time.Millisecond)
	}
}
