package origin

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
)

// A takeover holds viewers back by the age of the new sender's frames, so only its path may add to that.
func TestOnlyASendersPathAgesItsFrames(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ handshake, roundTrip, idle, least, most time.Duration }{
		"an encoder that starts late":    {handshake: 60 * ms, idle: 2 * time.Second, least: 10 * ms, most: 20 * ms},
		"a handshake that lost a packet": {handshake: 1060 * ms, roundTrip: 20 * ms, least: 10 * ms, most: 30 * ms},
		"a long path":                    {handshake: 900 * ms, roundTrip: 300 * ms, least: 150 * ms, most: 250 * ms},
		"a slow uplink":                  {handshake: 3000 * ms, roundTrip: 1000 * ms, least: 750 * ms, most: 1010 * ms},
		"a slow uplink, and no answer":   {handshake: 6000 * ms, least: 1750 * ms, most: 2000 * ms},
		"a long path, and no answer":     {handshake: 600 * ms, least: 150 * ms, most: 250 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 360)
			r.run(0)
			r.now, r.instant, r.answersChecks = r.now.Add(c.handshake), int(c.handshake/frameTime), false
			startAt := r.now.Add(c.idle)
			r.lose = func(*rtp.Packet) bool { return r.now < startAt }
			if r.run(c.roundTrip); c.roundTrip > 0 {
				r.checking, r.answersChecks = false, true
			}
			r.run(6 * time.Second)
			if r.age < c.least || r.age > c.most {
				t.Errorf("a frame counts as %v old, want %v to %v", r.age, c.least, c.most)
			}
		})
	}
}

// The timeline takes a lasting delay for a slow clock, and removes it. Only the round trip shows which it is.
func TestAPathThatHasLongBeenSlowerStillAgesItsFrames(t *testing.T) {
	const late = 300 * time.Millisecond
	for _, roundTrip := range []time.Duration{late, frameTime} {
		r := newRig(t, 180)
		r.run(12 * time.Second)
		due := map[mono.Time][]func(){}
		after := func(d time.Duration, do func()) { due[r.now.Add(d)] = append(due[r.now.Add(d)], do) }
		r.answersChecks, r.relay = false, func(compound []byte) { after(late, func() { r.sender.receiveRTCP(r.now, compound) }) }
		r.lose = func(p *rtp.Packet) bool {
			after(late, func() { r.sender.receiveRTP(r.now, &p.Header, p.Payload) })
			return true
		}
		for answering, end := false, r.now.Add(5*time.Minute); r.now < end; r.run(tickEvery) {
			if r.checking && !answering {
				answering = true
				after(roundTrip, func() { r.checking, answering = false, false })
			}
			for _, do := range due[r.now] {
				do()
			}
			if delete(due, r.now); r.closed != nil {
				t.Fatal(r.closed)
			}
		}
		removed := r.sender.timeline.Slewed()
		if want := late - max(removed-roundTrip, 0); removed < late/3 || (r.age-want).Abs() > 2*frameTime {
			t.Errorf("with a round trip of %v, a frame counts as %v old", roundTrip, r.age)
		}
	}
}
