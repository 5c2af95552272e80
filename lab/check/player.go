package check

import (
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

// ownBuffer is how long the modelled player holds a frame back until a server asks for something else.
const ownBuffer = 200 * time.Millisecond

// player models a player that shows each frame one buffer after the quickest that any frame has come, or on arrival if that is later.
// A buffer that grows holds the video up, and that counts as frozen time too.
type player struct {
	begun    bool
	told     bool          // the server has asked for a playout delay
	asked    time.Duration // the least that it last asked for
	quickest time.Duration
	frame    uint32
	sent     time.Time
	lag      time.Duration // how long after it was sent the last frame was shown
}

// PlayoutDelay takes a playout-delay header extension: the least and the most delay, in 12 bits each, in units of 10 ms.
func (v *Viewer) PlayoutDelay(now time.Time, line int, extension []byte) {
	if len(extension) != 3 {
		return
	}
	v.update(now, func(record.Millis) {
		p := &v.pictures[line].player
		p.told, p.asked = true, time.Duration(int(extension[0])<<4|int(extension[1])>>4)*10*time.Millisecond
	})
}

func (p *player) buffer() time.Duration {
	if p.told {
		return p.asked
	}
	return ownBuffer
}

// show returns how long the picture stood still, beyond its own time, before this frame.
func (p *player) show(t synth.Truth, delay time.Duration) (frozen time.Duration) {
	if !p.begun || delay < p.quickest {
		p.quickest = delay
	}
	lag := max(delay, p.quickest+p.buffer())
	if p.begun {
		elapsed := t.Sent.Sub(p.sent)
		skipped := elapsed - elapsed/time.Duration(t.Frame-p.frame)
		frozen = max(0, skipped+lag-p.lag)
	}
	p.begun, p.frame, p.sent, p.lag = true, t.Frame, t.Sent, lag
	return frozen
}
