package simnet

import "spillway.example/spillway/internal/base/mono"

// timer runs a function at a time that often changes. It books an event only if none of its own comes sooner.
type timer struct {
	network     *Network
	due, booked mono.Time
	run, ring   func()
}

func (n *Network) newTimer(run func()) *timer {
	t := &timer{network: n, due: mono.Never, booked: mono.Never, run: run}
	t.ring = t.check
	return t
}

func (t *timer) set(at mono.Time) {
	if t.due = at; at < t.booked {
		t.booked = at
		t.network.At(at, t.ring)
	}
}

func (t *timer) stop() { t.due = mono.Never }

func (t *timer) check() {
	now := t.network.now
	if now < t.booked {
		return // this event was overtaken
	}
	if t.booked = mono.Never; now < t.due {
		t.set(t.due)
		return
	}
	t.stop()
	t.run()
}
