package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// As the lab's judge has them.
const (
	settlingTime  = 10 * time.Second
	playoutBuffer = 200 * ms
	shortestStall = 300 * ms
)

// playback follows one picture of a sitting from its first frame, as the lab's judge does.
type playback struct {
	buffer            time.Duration // the playout delay
	first             time.Duration // from the join; zero if none has come
	longest           time.Duration // gap
	longestAt         mono.Time     // its end
	frozen            time.Duration // behind a player's buffer
	freezes           int           // that a browser would count
	inFreezes         time.Duration // their length
	settled           [media.MaxLayers]int
	layer, switches   int
	switchedAt        mono.Time
	late              int // frames that came a second late, while not catching up from the join or a stall
	lateAt            mono.Time
	furthest          time.Duration // the most that a frame was behind, unless it ended a stall or was catching up from one
	delay             time.Duration // of the last frame
	wasLate, excused  bool          // the last frame was; and it is catching up from a stall
	shownAt, filmedAt mono.Time
	quickest, lag     time.Duration
}

func (p *playback) show(now, filmedAt mono.Time, layer int, path time.Duration, joinedAt mono.Time) {
	delay := now.Sub(filmedAt) - path
	if p.first == 0 {
		p.first, p.quickest, p.lag, p.shownAt, p.filmedAt = now.Sub(joinedAt), delay, delay+p.buffer, now, filmedAt
	}
	p.stop(now)
	stood := now.Sub(p.shownAt)
	p.quickest = min(p.quickest, delay)
	lag := max(delay, p.quickest+p.buffer)
	skipped := filmedAt.Sub(p.filmedAt)
	if skipped <= 100*ms {
		stood, skipped = stood-skipped, 0
	}
	p.frozen += max(0, skipped+lag-p.lag)
	if late := skipped + lag - p.lag; late >= shortestFreeze {
		p.freezes, p.inFreezes = p.freezes+1, p.inFreezes+late
	}
	if layer != p.layer {
		p.layer, p.switches, p.switchedAt = layer, p.switches+1, now
	}
	settled := now.Sub(joinedAt) >= settlingTime
	if settled {
		p.settled[layer]++
	}
	if settled && stood < shortestStall && delay > p.delay {
		p.furthest = max(p.furthest, delay)
	}
	if p.delay = delay; delay < time.Second {
		p.excused = false
	} else if p.excused = p.excused || stood >= shortestStall && !p.wasLate; settled && !p.excused {
		p.late, p.lateAt = p.late+1, now
	}
	p.wasLate, p.shownAt, p.filmedAt, p.lag = delay >= time.Second, now, filmedAt, lag
}

// stop ends a gap.
func (p *playback) stop(now mono.Time) {
	if gap := now.Sub(p.shownAt); p.first > 0 && gap > p.longest {
		p.longest, p.longestAt = gap, now
	}
}
