package viewer

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/retry"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// RequestTimeout is how long a driver waits for the answer to an offer.
const RequestTimeout = retry.Timeout

// offered is an offer that has been sent.
type offered struct {
	retry.Offer
	local dial.Local
	named []media.Sighting // the last frame of each line
	lines lines
}

// ask sends an offer if one is due, and returns when the next is.
func (v *Viewer) ask(now mono.Time) mono.Time {
	door, at := v.policy.Next(now, v.doors.All)
	if now < at {
		return at
	}
	v.wait.begin(now)
	v.observer.Asking(now)
	v.unanswered = append(v.unanswered, now)
	offer := v.policy.Send(now, door)
	v.post(now, offer, turnOf(offer), func(now mono.Time, asked offered, grant *dial.Grant, err error) {
		i := slices.Index(v.unanswered, asked.At)
		v.unanswered = slices.Delete(v.unanswered, i, i+1)
		switch {
		case err != nil:
			v.refused(now, asked.Offer, err)
		case v.policy.Wants(asked.Offer) && v.policy.PassesUp(now, asked.Offer):
			v.doors = v.doors.Prefer(door).Prefer(v.doors.Home())
			v.driver.Leave(grant.Location)
		case v.policy.Wants(asked.Offer):
			v.admit(now, asked, grant)
		default: // another door was quicker, or the need has passed
			v.driver.Leave(grant.Location)
		}
	})
	return now.Add(retry.HedgeAfter)
}

// turnOf returns the parameter by which an offer says that it has waited for its turn, if it has.
func turnOf(offer retry.Offer) string {
	if offer.HasTurn() {
		return "turn=1"
	}
	return ""
}

// post sends an offer, with one more parameter in its query unless that is empty.
func (v *Viewer) post(now mono.Time, offer retry.Offer, parameter string, done func(mono.Time, offered, *dial.Grant, error)) {
	mediaLines, lines := v.offeredLines()
	asked := offered{offer, dial.NewLocal(v.config.Identity), v.sightings(now), lines}
	asked.local.Overlaps, asked.local.Lines = true, v.config.Lines || v.config.Follow
	// The first offer is refused whole, so that a program hears at once what it lacks. No later one may cost it what it was playing.
	asked.local.TakesSome = len(lines.streams) > 1 && (v.admitted > 0 || v.config.Follow)
	url := v.config.Target.url(offer.Door, v.ticket(), v.resumeAfter(now), asked.named...)
	for _, parameter := range []string{parameter, v.waited(now)} {
		if parameter != "" {
			path, query, _ := strings.Cut(url, "?")
			url = strings.TrimSuffix(path+"?"+parameter+"&"+query, "&")
		}
	}
	v.posted++
	v.driver.Request(now, url, asked.local.Offer(mediaLines), func(now mono.Time, grant *dial.Grant, err error) {
		v.posted--
		if done(now, asked, grant, err); v.current != nil && v.successor == nil && (v.posted == 0 || v.barred != nil) {
			v.current.forgetNext()
		}
	})
}

// waited returns the parameter by which a first offer says how long the viewer has waited for its broadcast. That tells which of an account's screens is the newest.
func (v *Viewer) waited(now mono.Time) string {
	if v.latest != nil || v.notLiveAt == 0 {
		return ""
	}
	return "waited=" + strconv.FormatInt(now.Sub(v.notLiveAt).Milliseconds(), 10)
}

// ticket returns the one that the next offer shows.
func (v *Viewer) ticket() ticket {
	s := v.latest
	if s == nil {
		return ticket{}
	}
	shown := ticket{text: s.grant.Ticket, played: v.hasPlayed}
	if edge := s.grant.EdgeAt(s.source); edge != s.edge {
		shown.from = edge
	}
	return shown
}

// refused takes the failure of an offer, with or without a reason.
func (v *Viewer) refused(now mono.Time, offer retry.Offer, err error) {
	refusal, answered := errors.AsType[*dial.RefusedError](err)
	if !answered {
		refusal = &dial.RefusedError{}
	}
	v.doors = v.doors.Learn(refusal.Doors)
	reason := signal.Reason(refusal.Reason)
	if reason == signal.NotLive {
		v.notLiveAt = cmp.Or(v.notLiveAt, offer.At)
	}
	if refusal.Wait > 0 {
		reason = signal.Queued
	} else if reason == signal.Busy && refusal.Limit != "" {
		reason = signal.Full // the edges' room is reserved, so every door would say the same
	}
	exhausted := v.policy.Failed(now, offer, reason, refusal.RetryAfter, len(v.doors.All))
	if v.policy.TurnsHome(offer, signal.Reason(refusal.Reason)) {
		v.doors = v.doors.Prefer(v.doors.Home())
	}
	if v.policy.Wants(offer) {
		if answered {
			v.wait, v.lastRefusal = wait{}, err // the next offer begins another wait
		}
		first := v.scout(now, offer, refusal.LostDoors)
		if until := v.inLineUntil(offer); exhausted && refusal.Reason != string(signal.NotLive) && !v.config.Patient && now < until {
			exhausted, v.lastWord = false, lastWord{cmp.Or(v.lastRefusal, err), until}
		}
		v.setback(now, err, exhausted && !first)
	} else if answered && refusal.Temporary() && v.stillWaits(offer) {
		v.observer.Failed(now, err)
	}
}

// stillWaits reports whether an offer's search was called off for an earlier session that has yet to bring a first frame. Its refusal then explains the wait.
func (v *Viewer) stillWaits(offer retry.Offer) bool {
	return !v.closed && !v.hasPlayed && v.latest != nil && v.latest.granted < offer.At
}

// lastWord is a refusal that will end the viewer, unless an earlier offer is granted first.
type lastWord struct {
	err error
	at  mono.Time
}

// inLineUntil returns how long an offer that was sent before the given one may yet wait for a seat in an edge's line. The later one may have found no place there, or met a busy door.
func (v *Viewer) inLineUntil(later retry.Offer) mono.Time {
	if len(v.unanswered) == 0 || v.unanswered[0] >= later.At {
		return 0
	}
	return v.unanswered[0].Add(signal.LongestInLine + retry.HedgeAfter)
}
