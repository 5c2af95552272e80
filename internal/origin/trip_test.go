package origin

import (
	"testing"
	"time"

	"github.com/pion/rtp"
)

// A takeover holds viewers back by the age of the new sender's frames, so only its path may add to that.
func TestOnlyASendersPathAgesItsFrames(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ handshake, roundTrip, idle, least, most time.Duration }{
		"an encoder that starts late":    {handshake: 60 * ms, idle: 2 * time.Second, least: 10 * ms, most: 20 * ms},
		"a handshake that lost a packet": {handshake: 1060 * ms, roundTrip: 20 * ms, least: 10 * ms, most: 30 * ms},
		"a long path":                    {handshake: 900 * ms, roundTrip: 300 * ms, least: 150 * ms, most: 250 * ms},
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
