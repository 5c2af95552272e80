package keyframe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/recent"
	"spillway.example/spillway/internal/media"
)

const (
	// promised is the least time between the arrivals of two requests at the sender, and a little to spare.
	promised = 2*time.Second + 50*time.Millisecond
	// usualTrip bounds how long a request is taken to have been on its way, if it has been answered.
	usualTrip = 2 * time.Second
	// longestTrip bounds it otherwise. A path that holds packets for longer ends the session, for want of consent.
	longestTrip = 30 * time.Second
	// sameQueue is how soon after a request a frame must leave the sender to tell of its path: a frame's time, and a trip.
	sameQueue = 200 * time.Millisecond
	// transitMemory is how long a quick passage is remembered, at least. A path may return to it at any moment.
	transitMemory = 30 * time.Second
)

// path works out how late the last request may have reached the sender. If the next
// one finds the queue drained, the two arrive closer together than they left.
//
// It measures the way up, from the frames' transit times, since a queue in a modem or a cell holds up
// both ways. Those times include a constant that is not known, so only their differences count.
// A delay on the way down alone shows only in the receipt. From a sender that gives none it shows in the keyframe, if one comes.
type path struct {
	layers   [media.MaxLayers]transits
	receipt  receipt
	sentAt   mono.Time     // of the last request; zero before the first
	answerAt mono.Time     // when the keyframe that answered it began to arrive; zero until then
	glimpsed mono.Time     // when one did that may never be whole
	stalled  mono.Time     // the end of a silence that may have held it up
	doubt    time.Duration // how long it is taken to be on its way, if it is not answered
}

type transits struct {
	least   recent.Least[time.Duration]
	latest  time.Duration
	known   bool
	request time.Duration // the longest while the last request was on its way
}

func (p *path) transit(now mono.Time, layer media.TrackID, transit time.Duration) {
	t := &p.layers[layer]
	t.least.Add(now, transitMemory, transit)
	if !t.known {
		t.request = transit
	}
	t.latest, t.known = transit, true
	// A frame that left when the request did shows the queue that the request met.
	if left := now.Add(t.least.Value() - transit); left.Sub(p.sentAt) < sameQueue {
		t.request = max(t.request, transit)
	}
}

// silence takes a time in which nothing came from the sender. Transit times do not show a long one, which the timeline leaves out.
// A keyframe that came within a round trip of the request, and just before the silence, may have been the sender's own.
func (p *path) silence(from, to mono.Time) {
	if to.Sub(from) > pauseAfter && (from.Sub(p.sentAt) < answerTime || from.Sub(p.sentAt) < p.doubt && !p.heard()) {
		p.stalled = to
	}
}

// sent notes a request. One that has no keyframe and no receipt was lost, ignored or queued, and these look alike. Each in a row
// doubles the doubt, unless the sender has shown that it obeys: then its viewers need the keyframe.
func (p *path) sent(now mono.Time, obeyed bool) {
	if p.receipt = (receipt{expected: p.receipt.at != 0}); p.receipt.expected || p.heard() || obeyed {
		p.doubt = 0
	}
	p.sentAt, p.answerAt, p.glimpsed, p.doubt = now, 0, 0, min(max(2*p.doubt, usualTrip), longestTrip)
	for layer := range p.layers {
		p.layers[layer].request = p.layers[layer].latest
	}
}

// answered takes a keyframe that may be the answer. If it is, the request arrived before the keyframe
// left, whatever the path did. That covers a delay on the way down alone. Of two that may be, the later counts.
func (p *path) answered(began mono.Time) {
	if began > p.sentAt && (p.answerAt == 0 || began.Sub(p.sentAt) <= answerTime) {
		p.answerAt = max(p.answerAt, began)
	}
}

// heard reports whether a keyframe has shown that the last request arrived.
func (p *path) heard() bool { return p.answerAt != 0 || p.glimpsed != 0 }

// clearAt returns when a request can no longer catch up with the last. A keyframe from a sender that ignores requests proves nothing.
func (p *path) clearAt(ignores bool) mono.Time {
	if p.sentAt == 0 {
		return 0
	}
	var excess time.Duration
	for _, t := range p.layers {
		excess = max(excess, t.request-t.least.Value())
	}
	trip := min(excess, usualTrip)
	switch {
	case p.receipt.at != 0:
	case p.receipt.expected:
		trip = longestTrip
	case !p.heard() || ignores:
		trip = min(max(excess, p.doubt), longestTrip)
	}
	return max(p.sentAt.Add(trip), p.answerAt, p.glimpsed, p.stalled, p.receipt.at).Add(promised)
}
