// Package viewer is a WHEP viewer without I/O: it finds an edge, gives the
// feedback that a browser gives, delivers decodable frames, and moves when its
// edge dies or drains. The public client and the lab's audience both drive it.
package viewer

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/retry"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/rtc/transport"
)

// Driver does a viewer's I/O. None of its methods may block, or call back before returning.
type Driver interface {
	// Request posts an offer, and within RequestTimeout calls done as the viewer's owner.
	Request(now mono.Time, url, offer string, done func(now mono.Time, grant *dial.Grant, err error))
	// Wire opens the media path of a session that the named edge has granted.
	Wire(edge string, receiver dial.Receiver) dial.Wire
	// Patch sends a choice as dial.Signaller.Choose does, and then calls done as the viewer's owner.
	Patch(now mono.Time, location string, doors dial.Doors, choice dial.Choice, done func(now mono.Time, whole bool, err error))
	// Leave deletes a session.
	Leave(location string)
}

// Observer hears what a viewer does. It must not call the viewer.
type Observer interface {
	// Asking is called for each offer sent.
	Asking(now mono.Time)
	// Failed reports a setback: a *dial.RefusedError, a failed request or a lost session.
	// A *dial.RefusedError without a status is the viewer's own reason for having no picture.
	Failed(now mono.Time, err error)
	// Admitted reports a granted session that the viewer will use. Sessions are numbered from 0.
	// One that replaces a silent session is reported late, with the time of its grant, once the viewer knows that it will.
	Admitted(now mono.Time, session int, grant *dial.Grant)
	Connected(now mono.Time)
	// Frame gets each decodable frame, in order and once. It is good only during the call.
	Frame(now mono.Time, stream int, codec media.Codec, frame *assemble.Frame)
	NACKed(now mono.Time, packets int)
	AskedKeyframe(now mono.Time)
	// Ended is the last call, if the viewer gives up by itself.
	Ended(now mono.Time, err error)
}

// Config describes a viewer.
type Config struct {
	Target   Target
	Offer    Offer
	Options  dial.Options
	Identity *transport.Identity
	// Patient keeps asking after temporary refusals and failures. Once connected, every viewer is patient.
	Patient bool
	// Stock has it wait for a silent edge's handshake as a plain WHEP page does, which has no other edge to turn to.
	Stock bool
	// Lines has it ask to be told which streams are live, and to add streams later. With Follow it also adds those that become live, as the watch page does.
	Lines, Follow bool
	// FeedbackInterval is the time between transport-cc reports; zero means a browser's.
	FeedbackInterval time.Duration
	// Seed fixes the jitter of retries.
	Seed uint64
	// Tap, if set, sees each original video packet as it arrives, before any filtering.
	Tap func(now mono.Time, session, stream int, header *rtp.Header, payload []byte)
	// PlayoutDelay, if set, gets the contents of every playout-delay header extension.
	PlayoutDelay func(now mono.Time, stream int, extension []byte)
	// Condense, if set, shortens each H.264 payload in place before it is kept for its frame. It must leave the headers.
	Condense func(payload []byte) []byte
}

// Viewer watches a few streams through one edge at a time. It belongs to one
// owner, who calls Tick after anything else and at the time that Tick returns.
type Viewer struct {
	config   Config
	driver   Driver
	observer Observer
	policy   *retry.Policy

	current   *session // nil while there is none
	successor *session // the session that is taking over from current, which is draining or silent
	wait      wait
	lastWord  lastWord
	stalls    stalls
	// lastRefusal is the latest since a session was granted. It says more than a later door that does not answer.
	lastRefusal error
	barred      error // why there will be no successor to current
	doors       dial.Doors
	notLiveAt   mono.Time // when it made the first offer that was refused as not-live
	latest      *session  // whose ticket the next offer shows, even once it is closed
	earlier     *session  // whose ticket was shown for the latest, and so does not steer away from that one's edge
	hasPlayed   bool
	cursors     []cursor // one per line: the streams' video, then their audio
	played      []played // what the frame at each of those was
	received    []cursor // one per stream: its newest whole video frame in any session, played or not
	listening   []cursor // one per stream: how far its sound has gone past its last picture

	wishing wishing
	news    news
	random  *rand.Rand

	unanswered []mono.Time // when each offer under way was sent, in order
	posted     int         // offers under way, with those that are no part of a search

	admitted   int   // sessions so far
	stumbles   int   // sessions in a row that never connected
	past       Stats // of the sessions that are closed
	closed     bool
	startsOver bool // its sessions are to be replaced at once; see mayRepeat
}

// New returns a viewer whose first Tick sends its offer.
func New(config Config, driver Driver, observer Observer) *Viewer {
	v := &Viewer{config: config, driver: driver, observer: observer, policy: retry.New(rand.New(rand.NewPCG(config.Seed, 0)).Float64)}
	v.random = rand.New(rand.NewPCG(config.Seed, 1))
	v.cursors = make([]cursor, len(config.Offer.lines))
	v.played = make([]played, len(config.Offer.lines))
	v.received = make([]cursor, config.Target.streams)
	v.listening = make([]cursor, config.Target.streams)
	v.doors, v.policy.Home = config.Target.doors, config.Target.doors.Home()
	return v
}

// Tick does what is due, and returns when to call it next.
func (v *Viewer) Tick(now mono.Time) mono.Time {
	if !v.closed && v.lastWord.err != nil && now >= v.lastWord.at {
		v.end(now, v.lastWord.err)
	}
	if !v.closed && v.news.dismissal != nil {
		v.end(now, v.news.dismissal)
	}
	if v.closed {
		return mono.Never
	}
	next := v.follow(now)
	for _, s := range v.sessions() {
		if s != nil {
			next = min(next, s.tell(now))
		}
	}
	next = min(next, v.supervise(now))
	for _, s := range v.sessions() {
		if s != nil {
			next = min(next, s.tick(now))
		}
	}
	if v.startsOver {
		return now
	}
	if v.policy.Searching() {
		next = min(next, v.ask(now))
	}
	if v.lastWord.err != nil {
		next = min(next, v.lastWord.at)
	}
	return min(next, v.askIfStalled(now), v.explain(now))
}

// Doors returns the front doors that the viewer knows of.
func (v *Viewer) Doors() dial.Doors { return v.doors }

// AskKeyframes sends a PLI for every stream, as if the decoders had failed.
func (v *Viewer) AskKeyframes(now mono.Time) {
	for t := range v.current.pictures() {
		t.askKeyframe(now)
	}
}

// AskKeyframe sends a PLI for one stream.
func (v *Viewer) AskKeyframe(now mono.Time, stream int) {
	for t := range v.current.pictures() {
		if t.stream == stream {
			t.askKeyframe(now)
		}
	}
}

// AskAgain sends a NACK for the newest packets of every stream, although they have arrived.
func (v *Viewer) AskAgain(now mono.Time, packets int) {
	for t := range v.current.pictures() {
		numbers := make([]uint16, packets)
		for i := range numbers {
			numbers[i] = t.highest - uint16(packets-1-i)
		}
		t.nack(now, numbers)
	}
}

// Close leaves the edge. The observer hears no more.
func (v *Viewer) Close() {
	v.closed, v.wait = true, wait{}
	v.policy.End()
	v.drop(v.successor)
	v.drop(v.current)
}

func (v *Viewer) sessions() [2]*session { return [2]*session{v.current, v.successor} }

// drop closes a session, which may be nil. A successor inherits at once.
func (v *Viewer) drop(s *session) {
	if s == nil {
		return
	}
	if s == v.current {
		v.current = v.successor
	}
	v.successor = nil
	s.count(&v.past)
	s.peer.Close()
	v.driver.Leave(s.location)
	if v.current == nil {
		v.wishing.settle(v.wishing.revision, nil) // the next offer has them
	}
}

func (v *Viewer) end(now mono.Time, err error) {
	v.Close()
	v.observer.Ended(now, err)
}

// setback reports a failure, and ends the viewer if trying again is not wanted or cannot help.
// A refusal of the next session does not end one that may still play.
func (v *Viewer) setback(now mono.Time, err error, exhausted bool) {
	v.observer.Failed(now, err)
	refusal, refused := errors.AsType[*dial.RefusedError](err)
	lasting := refused && !refusal.Temporary() && !v.policy.Doubts(refusal.Status, signal.Reason(refusal.Reason))
	switch {
	case lasting && v.current != nil && refusal.Reason != string(signal.Revoked):
		v.policy.End()
		v.barred = err
	case lasting:
		v.end(now, err)
	case exhausted && !v.config.Patient:
		v.end(now, cmp.Or(v.lastRefusal, err))
	}
}

// Stats are a viewer's figures over all its sessions.
type Stats struct {
	Edge     string        // that holds the newest session; empty if there is none, or the server gave no name
	Playing  bool          // a session is connected and has not fallen silent
	TCP      bool          // media comes over TCP
	RTT      time.Duration // to the edge
	Sessions int           // granted so far: one more than the moves

	Bytes    uint64 // of RTP payloads, repairs included
	Packets  uint64 // received for the first time
	Repaired uint64 // packets that filled a hole
	Lost     uint64 // packets that were given up
	Skipped  uint64 // whole frames that could not be decoded
}

// Stats returns the figures so far.
func (v *Viewer) Stats(now mono.Time) Stats {
	stats := v.past
	stats.Sessions = v.admitted
	for _, s := range v.sessions() {
		if s != nil && s.tentative == nil {
			s.count(&stats)
			path, _ := s.peer.Path()
			stats.Edge, stats.TCP, stats.RTT = s.presentEdge(), path.TCP, s.peer.RTT()
			stats.Playing = stats.Playing || s.connected && now < s.deadline()
		}
	}
	return stats
}
