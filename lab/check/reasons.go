package check

import (
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/lab/record"
)

// The reasons that a client gives by itself, when no server can.
const (
	linkTooThin = "link-too-thin"
	doorBusy    = "door-busy"
)

// HandshakeAborted is the reason of a client that never asks again, and whose handshake the fleet has ended with a DTLS alert.
const HandshakeAborted = "handshake-aborted"

// handshakeRate is the stated rate of new HTTPS connections at one door, a second for each core.
const handshakeRate = 300

// Calling notes that the viewer turns to a front door. The first call to a door needs a new connection.
func (v *Viewer) Calling(now time.Time, door string) {
	v.update(now, func(at record.Millis) {
		if strings.HasPrefix(door, "https:") && !slices.Contains(v.doors, door) {
			v.doors = append(v.doors, door)
			v.recorder.tally.Connections.Add(door, at, 1)
		}
		v.door = door
	})
}

// Stated notes a reason that the viewer's own client gave for having no picture.
func (v *Viewer) Stated(now time.Time, reason string) {
	v.update(now, func(at record.Millis) {
		if len(v.account.Reasons) < maxRefusals {
			v.account.Reasons = append(v.account.Reasons, record.Reason{At: at, Reason: reason, Door: v.door})
		}
	})
}

// trueUntil returns when a client's own reason stopped being true. It reports false if the record does not show that it ever was.
func (t *trial) trueUntil(v *record.Viewer, r record.Reason) (until record.Millis, ok bool) {
	switch r.Reason {
	case linkTooThin:
		rate, until := v.LinkRate, record.Never
		for _, f := range t.Faults {
			if f.Group == v.Group && f.Contains(r.At) {
				rate, until = f.Rate, f.To
			}
		}
		return until, rate > 0 && float64(rate) < wireOverhead*t.lowestRate(v)
	case HandshakeAborted:
		return record.Never, v.NeverAsks && t.diedInHandshake(v.Sessions[len(v.Sessions)-1], r.At)
	case doorBusy:
		// A door has a few seconds' backlog to work off, and those that it turned away call again.
		calls, limit := t.Tally.Connections[r.Door], handshakeRate*t.coresBehind(r.Door)
		for until = r.At; calls.During(record.Span{From: until - firstFrameLimit, To: until}).Peak() > limit; {
			until += record.Second
		}
		return until, until > r.At
	}
	return 0, false
}

// wasAborted reports whether a viewer was truly told that its edge had failed in its handshake.
func (t *trial) wasAborted(v *record.Viewer) bool {
	return slices.ContainsFunc(v.Reasons, func(r record.Reason) bool {
		if r.Reason != HandshakeAborted {
			return false
		}
		_, isTrue := t.trueUntil(v, r)
		return isTrue
	})
}

// diedInHandshake reports whether a session never connected, and a fault had its edge out of service between its offer and a moment.
func (t *trial) diedInHandshake(s record.Session, by record.Millis) bool {
	return s.Connected == 0 && slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return f.Effect == record.EdgeDead && slices.Contains(f.Nodes, s.Edge) && f.Widen(0, inFlight).Overlaps(record.Span{From: s.Admitted, To: by})
	})
}

// lowestRate returns what the lowest layers of a viewer's streams take, with their sound.
func (t *trial) lowestRate(v *record.Viewer) (rate float64) {
	for _, line := range v.Lines {
		if s := t.sender(line.Stream); len(s.Layers) > 0 {
			rate += float64(s.Layers[0].Rate + s.Audio)
		}
	}
	return rate
}

// coresBehind returns how many cores a door's node had to itself, or one if the record does not tell.
func (t *trial) coresBehind(door string) int64 {
	if i := slices.IndexFunc(t.Nodes, func(n record.Node) bool { return n.Door == door }); i >= 0 {
		return int64(max(1, t.Nodes[i].Cores))
	}
	return 1
}

// afterOwnReason moves the start of a wait to the end of any true reason that the client gave within its limit.
func (t *trial) afterOwnReason(w wait) wait {
	for _, r := range w.viewer.Reasons {
		if w.promise != FirstFrame || r.At < w.from || r.At > w.from+w.limit {
			continue
		}
		if until, ok := t.trueUntil(w.viewer, r); ok {
			w.from, w.since = until, "its own reason ceased to be true"
		}
	}
	return w
}
