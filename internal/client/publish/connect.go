package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/retry"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// connectSilence is how long a Spillway origin may leave a new session unanswered, beyond twice what its offer took.
	// It doubles from the second failure in a row, so that a very long path still works.
	connectSilence = time.Second
	// handshakeLimit gives up a server that answers checks and never finishes the handshake.
	handshakeLimit = 5 * time.Second
	// A first offer is made again if its time differs by over transitSlack from what it has allowed for, since an origin dates it by its arrival.
	transitSlack = 300 * time.Millisecond
	// maxStumbles is how many sessions may fail to connect before an impatient publisher gives up.
	maxStumbles = 3
)

// connection is a session and what carries it.
type connection struct {
	conn    *dial.Conn
	session *Session
}

// reply is what came of an offer.
type reply struct {
	retry.Offer
	lines   []dial.Line
	granted *dial.Granted
	err     error
}

// find makes a session. If it is patient, it goes on until ctx ends or trying again cannot help.
func (p *Publisher) find(ctx context.Context, patient bool) (connection, error) {
	var last error
	failed := func(err error) {
		if _, refused := errors.AsType[*dial.RefusedError](err); refused || patient || last == nil {
			last = err // a refusal says more than another door's being down
		}
		if patient {
			p.config.Observer.Lost(err)
		}
	}
	for stumbles := 0; ; stumbles++ {
		r, exhausted := p.ask(ctx, patient, failed)
		var c connection
		if r.err == nil {
			c, r.err = p.connect(ctx, r, stumbles)
		}
		switch {
		case r.err == nil || isFinal(r.err):
			return c, r.err
		case exhausted:
			return c, last
		case ctx.Err() != nil && last != nil:
			return c, fmt.Errorf("%w; the last attempt: %w", ctx.Err(), last)
		case ctx.Err() != nil || !patient && stumbles+1 >= maxStumbles:
			return c, r.err
		}
		p.shortLived++
		p.avoid(r.granted.Node)
		p.doors = p.doors.Prefer(r.Door) // it answered a moment ago, which is more than is known of the others
		failed(r.err)
	}
}

// ask sends offers at the retry policy's pace, and returns the first grant or lasting refusal. If it is
// not patient, it also stops once every door has failed.
func (p *Publisher) ask(ctx context.Context, patient bool, failed func(error)) (r reply, exhausted bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply)
	p.policy.Begin(p.shortLived)
	for {
		now := mono.Now()
		door, at := p.policy.Next(now, p.doors.All)
		if now >= at {
			go p.offer(ctx, p.policy.Send(now, door), p.url(door), replies)
			p.retrying = true
			continue
		}
		select {
		case <-time.After(at.Sub(now)):
			continue
		case <-ctx.Done():
			return reply{err: ctx.Err()}, false
		case r = <-replies:
		}
		if r.err == nil {
			p.policy.Granted(mono.Now())
			p.foreign = r.granted.Node == ""
			p.policy.OneOfferADoor = p.foreign
			p.doors = p.doors.Learn(r.granted.Doors)
		}
		refusal, refused := errors.AsType[*dial.RefusedError](r.err)
		refusal = cmp.Or(refusal, &dial.RefusedError{})
		if p.misdated(r, signal.Reason(refusal.Reason) == signal.Replaced) {
			if r.err == nil {
				go p.config.Signaller.Leave(r.granted.Location)
			}
			p.doors = p.doors.Prefer(r.Door)
			p.policy.Begin(0)
			continue
		}
		if r.err == nil || isFinal(r.err) && (!refused || !p.policy.Doubts(refusal.Status, signal.Reason(refusal.Reason))) {
			return r, false
		}
		p.doors = p.doors.Learn(refusal.Doors)
		exhausted = p.policy.Failed(mono.Now(), r.Offer, signal.Reason(refusal.Reason), refusal.RetryAfter, len(p.doors.All))
		if failed(r.err); exhausted && !patient {
			return r, true
		}
	}
}

// misdated reports whether a sender's first offer must be made again, because it may have got the wrong place in the order of senders.
// If so, it corrects the time that offers allow for their way. It lowers that only once, so that an unsteady path cannot keep the sender out.
func (p *Publisher) misdated(r reply, replaced bool) bool {
	switch took := mono.Now().Sub(r.At); {
	case p.resume != "" || p.foreign || p.query.Has("priority"):
		return false
	case r.err == nil && took > p.transit+transitSlack: // it may have passed for newer than a sender that began later
		p.transit = took
	case p.transit > 0 && !p.lowered && (replaced || r.err == nil && took < p.transit-transitSlack): // or for older than an earlier one
		p.transit, p.lowered = 0, true
	default:
		return false
	}
	return true
}

// offer asks one door, and ends the session if nobody wants it any more. That has sent no media, so it supersedes nothing.
func (p *Publisher) offer(wanted context.Context, offer retry.Offer, url string, replies chan<- reply) {
	ctx, cancel := context.WithTimeout(wanted, retry.Timeout)
	defer cancel()
	r := reply{Offer: offer, lines: p.config.offer()}
	r.granted, r.err = dial.Ask(ctx, dial.Call{
		Signaller: p.config.Signaller, URL: url, Lines: r.lines, Options: p.config.Options, Via: p.config.Via,
	})
	select {
	case replies <- r:
	case <-wanted.Done():
		if r.err == nil {
			p.config.Signaller.Leave(r.granted.Location)
		}
	}
}

// connect opens a granted session, after so many in a row have failed to connect.
func (p *Publisher) connect(ctx context.Context, r reply, stumbles int) (c connection, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	silence := serverSilence
	if r.granted.Node != "" {
		silence = connectSilence<<min(max(stumbles-1, 0), maxStumbles) + 2*mono.Now().Sub(r.At)
	}
	if c.conn, err = r.granted.Connect(ctx, silence); err != nil {
		return connection{}, err
	}
	if c.session, err = newSession(&p.config, r.lines, r.granted.Answer, c.conn); err != nil {
		c.conn.Close()
		return connection{}, err
	}
	p.unreached, p.resume = nil, cmp.Or(p.resume, r.granted.Resume)
	return c, nil
}

// avoid notes an origin that has failed this sender, which doors will then choose last. Other servers give no name.
func (p *Publisher) avoid(origin string) {
	if origin != "" {
		p.unreached = signal.Lately(p.unreached, origin)
	}
}

// url returns where to post an offer at one door.
func (p *Publisher) url(door string) string {
	query := maps.Clone(p.query)
	if p.config.vouchesForMarkers() {
		query.Set("markers", "exact")
	}
	if len(p.unreached) > 0 {
		query.Set("avoid", strings.Join(p.unreached, ","))
	}
	if p.resume != "" {
		query.Set("resume", p.resume)
	}
	if waited := (time.Since(p.beganAt) + p.transit).Milliseconds(); p.retrying && !p.foreign {
		query.Set("waited", strconv.FormatInt(max(waited, 0), 10))
	}
	return strings.TrimSuffix(door+p.path+"?"+query.Encode(), "?")
}

// isFinal reports whether the same offer would fail at any door and at any time.
func isFinal(err error) bool {
	refusal, refused := errors.AsType[*dial.RefusedError](err)
	return refused && !refusal.Temporary() || dismisses(err) || errors.Is(err, ErrNotAccepted)
}

// dismisses reports whether a refusal is of the sender itself, and so holds for a session that it already has.
func dismisses(err error) bool {
	refusal, refused := errors.AsType[*dial.RefusedError](err)
	return refused && slices.Contains([]signal.Reason{signal.Replaced, signal.Revoked, signal.NeedsTrail}, signal.Reason(refusal.Reason))
}
