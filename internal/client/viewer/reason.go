package viewer

import (
	"fmt"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
)

// A viewer is promised a picture or a reason within 3 s. Four reasons cannot come from a server: a door that has no time for a handshake
// cannot speak, and an edge learns of a blocked port, or a thin or lossy link, only after it has answered. The player has the same rules.
const (
	explainAfter = 2800 * time.Millisecond
	// A link's rate is judged over thinSpan or more, and is too thin below thinShare of the lowest layers', which vary.
	thinSpan  = time.Second
	thinShare = 0.9
	// Loss explains a wait only while packets come at most stillComing apart. After that, the edge or the sender has stopped.
	stillComing = time.Second
)

// wait is the time from an offer to a picture or a refusal, whatever other offers follow meanwhile.
type wait struct {
	since     mono.Time // zero while there is none
	granted   bool      // a door answered in time to leave half of it for the picture
	explained bool
}

func (w *wait) begin(now mono.Time) {
	if w.since == 0 {
		*w = wait{since: now}
	}
}

// backlog is what has come of a picture since its last whole frame.
type backlog struct {
	since     mono.Time // its first packet; zero if there is none
	bytes     uint64    // the session's count at that packet
	lossy     bool      // a packet has been asked for again meanwhile
	explained bool
}

// explain gives the reason for a wait that is about to be too long, and returns when one could next be due.
func (v *Viewer) explain(now mono.Time) mono.Time {
	next := mono.Never
	if w := &v.wait; w.since != 0 && !w.explained && !v.playing(now) {
		switch due := w.since.Add(explainAfter); {
		case now < due:
			next = due
		case !w.granted:
			w.explained = true
			v.observer.Failed(now, &dial.RefusedError{Reason: dial.DoorBusy, Detail: "no front door has answered in time"})
		case v.current == nil || !v.current.connected || now >= v.current.deadline():
			w.explained = true
			v.observer.Failed(now, &dial.RefusedError{Reason: dial.NoConnection, Detail: "a session was granted, but no edge's media port answers"})
		default: // it has an edge, so a later trouble is another wait's
			v.wait = wait{}
		}
	}
	if v.current == nil || v.current.minBitrate == 0 {
		return next
	}
	for i := range v.current.tracks {
		if t := &v.current.tracks[i]; t.backlog.since != 0 && !t.backlog.explained && t.wanted() {
			next = min(next, t.explain(now))
		}
	}
	return next
}

// playing reports whether a session still brings pictures, as one does while it drains.
func (v *Viewer) playing(now mono.Time) bool {
	return v.current != nil && v.current.granted < v.wait.since && v.current.connected && now < v.current.deadline()
}

// explain says so if a picture's packets have been coming too slowly ever to be live, or keep coming but make no frame because some were lost.
func (t *receiveTrack) explain(now mono.Time) mono.Time {
	s := t.session
	due := s.soughtAt.Add(explainAfter)
	if t.shown {
		due = t.progressed.Add(explainAfter)
	}
	if now < due {
		return due
	}
	span := t.heard.Sub(t.backlog.since)
	if rate := 8 * float64(s.bytes-t.backlog.bytes) / span.Seconds(); span >= thinSpan && rate < thinShare*float64(s.minBitrate) {
		t.backlog.explained = true
		s.viewer.observer.Failed(now, &dial.RefusedError{
			Reason: dial.LinkTooThin,
			Detail: fmt.Sprintf("%.0f kbit/s arrive, and the lowest quality takes %d", rate/1000, s.minBitrate/1000),
		})
	} else if t.backlog.lossy && now.Sub(t.heard) < stillComing {
		t.backlog.explained = true
		s.viewer.observer.Failed(now, &dial.RefusedError{Reason: dial.PacketLoss, Detail: "video arrives, but packets were lost on the way from the edge"})
	}
	return mono.Never // only a packet can change that
}
