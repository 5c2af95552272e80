package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/client/publish"
)

// backlogPace is how many frames an encoder that is behind sends in the time of one.
const backlogPace = 3

// encoderFaults are those that one layer has throughout.
type encoderFaults struct {
	lag            time.Duration // from capture to sending
	begins         time.Duration // it is off until then
	noReports      bool
	reportError    time.Duration
	firstTimestamp *uint32
}

// encoder makes one of the sender's layers.
type encoder struct {
	encoderFaults
	stalledTill time.Duration // it holds its frames back until then
	offTill     time.Duration // it makes none until then, and goes on with a keyframe
	stopsClock  bool          // its timestamps leave that time out

	lost    time.Duration // by its clock
	wasOff  bool
	waiting []encoded

	last       picture
	references uint8 // in its group so far
}

type encoded struct {
	session     *publish.Session
	picture     picture
	payloads    [][]byte
	due, filmed time.Duration
}

// take encodes the camera's next picture, and sends those that are due.
func (e *encoder) take(session *publish.Session, p picture, size int, s stream) {
	off := now() < max(e.offTill, e.begins)
	if p.key = p.key || e.wasOff; !off {
		payloads := e.encode(p, size, s)
		e.waiting = append(e.waiting, encoded{session, p, payloads, now() + e.lag, now() - e.lost})
	} else if e.stopsClock {
		e.lost += s.interval()
	}
	e.wasOff = off
	for range backlogPace {
		if len(e.waiting) == 0 || now() < max(e.waiting[0].due, e.stalledTill) {
			return
		}
		f := e.waiting[0]
		e.waiting = slices.Delete(e.waiting, 0, 1)
		f.session.WriteVideo(int(p.layer), time.Now().Add(f.filmed-now()), f.picture.key, f.payloads)
	}
}

// encode decides whether a picture is a reference, and codes it.
func (e *encoder) encode(p picture, size int, s stream) [][]byte {
	if p.key {
		e.references = 0
	} else if s.disposable > 0 {
		share := 1 - s.disposable
		switch since := e.last.sinceBase + 1; {
		case !e.last.disposable:
			p.disposable, p.sinceBase, share = true, since, s.disposable
		case s.middle > 0 && since == 2:
			p.middle, p.sinceBase, p.passes, share = true, since, 1, 2*s.middle
		case s.middle > 0:
			p.passes, share = since-1, 2*(share-s.middle)
		default:
			p.passes = 1
		}
		size = int(2 * share * float64(size))
	}
	payloads := s.codingOf(int(p.layer)).pack(p, size, e.references)
	if e.last = p; !p.disposable {
		e.references++
	}
	return payloads
}
