// Package webhook tells an operator's back end when a stream starts, ends or is taken over.
//
// Every origin with a webhook follows the senders of all origins, and works out the same events with the same IDs.
// The first by name sends them. The others send what it has not, so no event depends on one origin.
// Of origins that do not reach each other, only those send that reach most of a panel of nodes. See journal/webhooks.md and journal/one-side-sends-webhooks.md.
package webhook

import (
	"crypto/sha256"
	"fmt"
	"time"

	"spillway.example/spillway/internal/media"
)

// payloadVersion is the version of a webhook's body. Adding a field or a type does not change it.
const payloadVersion = 1

// Type is what has happened to a stream.
type Type string

// The types of event.
const (
	Started  Type = "stream.started"
	Takeover Type = "stream.takeover" // another session has gone on air, without an end between
	Ended    Type = "stream.ended"
)

// Reason says why a stream has ended.
type Reason string

// The reasons for an end.
const (
	Stopped    Reason = "stopped"     // its sender said goodbye
	SenderLost Reason = "sender-lost" // its sender fell silent, or its origin ended the session
	OriginLost Reason = "origin-lost" // its origin does not answer
)

// Airing is one session's time on air. Times in this package are in milliseconds since 1970.
type Airing struct {
	Stream   media.StreamID `json:"stream"`
	Origin   string         `json:"origin"`
	Since    int64          `json:"since"` // by that origin's clock
	Holder   string         `json:"holder"`
	Priority *int           `json:"priority,omitempty"`
	Quiet    int64          `json:"quiet,omitempty"` // in a report, how long ago it was last known to send; otherwise zero
}

func (a Airing) is(other Airing) bool { return a.Origin == other.Origin && a.Since == other.Since }

// Event is one webhook.
type Event struct {
	ID     string `json:"id"`
	Type   Type   `json:"type"`
	Reason Reason `json:"reason,omitempty"`
	At     int64  `json:"at"` // it rises with each event of a stream
	Airing Airing `json:"airing"`

	// A notice has one of these. It says nothing of its stream's state, and its At is when it was queued.
	Feed      *Feed      `json:"feed,omitempty"`
	Recording *Recording `json:"recording,omitempty"`
}

func (e Event) isNotice() bool { return e.Feed != nil || e.Recording != nil }

func (e Event) live() bool { return e.Type == Started || e.Type == Takeover }

// sameState reports whether two events say the same of their stream: that it is off air, or that one session is on air.
func (e Event) sameState(other Event) bool {
	return e.live() == other.live() && (!e.live() || e.Airing.is(other.Airing))
}

// nextLiveType returns the type of the event for a session that goes on air after this event.
func (e Event) nextLiveType() Type {
	if e.live() {
		return Takeover
	}
	return Started
}

// eventID hashes only facts that all origins see alike.
func eventID(facts ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, facts...))
	return fmt.Sprintf("evt_%x", sum[:12])
}

// thenOnAir returns the event that follows this one, which may be the zero Event, when a session is seen on air.
func (e Event) thenOnAir(now int64, airing Airing) Event {
	next := Event{ID: eventID(airing.Stream, airing.Origin, airing.Since), Type: e.nextLiveType(), At: airing.Since, Airing: airing}
	if airing.Since <= e.At { // the receiver may have had that ID with its earlier time, and must learn that the session outlasts this event
		next.ID, next.At = eventID(e.ID, next.ID), max(now, e.At+1)
	}
	return next
}

// thenEnded returns the event that follows this one when nothing has been on air since a time.
func (e Event) thenEnded(lastOnAir int64, reason Reason) Event {
	return Event{ID: eventID(e.ID, Ended), Type: Ended, Reason: reason, At: max(lastOnAir, e.At+1), Airing: e.Airing}
}

// Payload is the body of a webhook.
type Payload struct {
	Version   int       `json:"version"`
	ID        string    `json:"id"`
	Type      Type      `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      Data      `json:"data"`
}

// Data says which stream and sender a Payload is of.
type Data struct {
	Broadcast string `json:"broadcast"`
	Stream    string `json:"stream"`
	Live      bool   `json:"live"`
	Origin    string `json:"origin"`
	Holder    string `json:"holder"`
	Priority  *int   `json:"priority,omitempty"`
	Reason    Reason `json:"reason,omitempty"`

	Recording *Recording `json:"recording,omitempty"`
	Feed      *Feed      `json:"feed,omitempty"`
}

// payload gives a notice the state and the time of its stream's latest event, since a receiver takes the state from the event with the latest time.
func (e Event) payload(latest Event) Payload {
	a, state := e.Airing, e
	if e.isNotice() && latest.ID != "" {
		state = latest
	} else if e.isNotice() {
		state.At = a.Since
	}
	return Payload{
		Version: payloadVersion, ID: e.ID, Type: e.Type, Timestamp: time.UnixMilli(state.At).UTC(),
		Data: Data{
			Broadcast: a.Stream.Broadcast, Stream: a.Stream.Stream, Live: state.live(), Origin: a.Origin, Holder: a.Holder, Priority: a.Priority, Reason: e.Reason,
			Recording: e.Recording, Feed: e.Feed,
		},
	}
}
