package viewer

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/retry"
	"spillway.example/spillway/internal/media"
)

// A viewer whose packets are being lost, and whose video has stalled, asks a door for another edge. Only the door can tell
// whether that would help, so the viewer keeps its session unless it is granted one. The player has the same rules.
const (
	// stalledAfter leaves the edge time to act first, and the viewer time to move within the 3 s that its video may stall.
	stalledAfter = 2 * time.Second
	// The pause after such an offer doubles, since the fault is then most likely in the viewer's own link.
	firstStallPause, longestStallPause = 10 * time.Second, 160 * time.Second
)

// stalls paces those offers.
type stalls struct {
	pause  time.Duration
	nextAt mono.Time
}

// losses notices gaps in a session's transport-wide numbers. They show lost video even if no packet of it arrives.
type losses struct {
	next uint16
	at   mono.Time // of the latest gap
}

func (l *losses) note(now mono.Time, number uint16) {
	if ahead := int16(number - l.next); ahead >= 0 || l.at == 0 {
		if l.next = number + 1; ahead != 0 {
			l.at = now
		}
	}
}

// stalledAt returns when the session's video counts as stalled, unless a frame comes before. A silent sender loses no packets, and so stalls nothing.
func (s *session) stalledAt() mono.Time {
	progressed, lossy, frequent := mono.Time(0), false, false
	for t := range s.pictures() {
		if t.wanted() {
			progressed, lossy = max(progressed, t.progressed), lossy || t.backlog.lossy
			frequent = frequent || media.Position(t.step).Duration() < stalledAfter/4 // slides may rest while audio is lost
		}
	}
	if progressed == 0 {
		return mono.Never
	}
	if s.sourceAt > progressed { // it has migrated, and may have to wait for a keyframe
		progressed = s.sourceAt.Add(stalledAfter)
	}
	if !s.connected || s.edge == "" || !lossy && (!frequent || s.losses.at < progressed.Add(stalledAfter/2)) {
		return mono.Never
	}
	return progressed.Add(stalledAfter)
}

// askIfStalled sends such an offer if one is due, and returns when one may be.
func (v *Viewer) askIfStalled(now mono.Time) mono.Time {
	s := v.current
	if s == nil || v.successor != nil || v.policy.Searching() || v.barred != nil || v.config.Stock || !v.hasPlayed {
		return mono.Never
	}
	stalledAt := s.stalledAt()
	if due := max(stalledAt, v.stalls.nextAt); now < due {
		return due
	}
	v.stalls.pause = min(max(2*v.stalls.pause, firstStallPause), longestStallPause)
	v.stalls.nextAt = now.Add(v.stalls.pause + time.Duration(v.random.Int64N(int64(v.stalls.pause))))
	v.observer.Asking(now)
	v.current = nil // the offer is that of a viewer who will see no more of this session
	v.post(now, retry.Offer{Door: v.doors.All[0], At: now}, "stalled=1", func(now mono.Time, asked offered, grant *dial.Grant, err error) {
		switch {
		case err != nil:
		case v.current != s || v.successor != nil || s.stalledAt() != stalledAt:
			v.driver.Leave(grant.Location)
		default:
			v.drop(s)
			v.admit(now, asked, grant)
		}
	})
	v.current = s
	return v.stalls.nextAt
}
