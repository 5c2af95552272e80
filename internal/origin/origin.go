// Package origin takes senders' WHIP sessions and turns their RTP into frames for the cascade.
//
// Each session is a transport.Handler that runs on one shard:
//
//	packet -> demux -> assemble -> codec -> proof -> timeline -> cascade
//
// and answers with NACKs, reports and, through the gate, keyframe requests.
package origin

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media/timed"
	"spillway.example/spillway/internal/origin/permit"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// MaxSenders is the most sessions at one origin, those still connecting included. It is twice
// the cascade's limit on streams, so that a restarted encoder can replace its own dead session.
const MaxSenders = 2 * election.MaxSenders

// Config is what an origin needs.
type Config struct {
	Endpoint *transport.Endpoint
	Cascade  *cascade.Node
	Permits  *permit.Peer
	Host     host.Host
	Log      *slog.Logger
}

// Origin holds senders' sessions. Its methods may be called from any goroutine.
type Origin struct {
	config       Config
	readTurns    readTurns
	meter        loadMeter
	choices      choices
	offerTurn    chan struct{} // full while an offer is being answered
	sessionCount atomic.Int64  // for shards, which read it without the lock

	mu         sync.Mutex
	sessions   map[*sender]*transport.Session
	admitted   int // senders so far
	endings    endings
	dismissals dismissals
	signOffs   signOffs
	messages   timed.Store
	capacity   capacity
	refusing   bool // it takes no new senders
	draining   bool
	emptied    chan struct{} // closed once it is draining and has no session
}

// New returns an origin with no senders.
func New(config Config) *Origin {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	return &Origin{config: config, offerTurn: make(chan struct{}, 1), readTurns: newReadTurns(config.Host.Cores()), signOffs: signOffs{}, sessions: map[*sender]*transport.Session{}, messages: timed.Store{Limit: maxMessageLogs}, emptied: make(chan struct{})}
}

// Publish answers a WHIP offer. Errors are *signal.Refusal. The new session
// displaces no other until it delivers a keyframe.
func (o *Origin) Publish(request signal.PublishRequest) (signal.Grant, error) {
	offered, err := offer.ParseSender(request.Offer)
	if err != nil {
		return signal.Grant{}, err
	}
	offered.MayTurn = request.MayTurn
	done, err := o.awaitTurn()
	if err != nil {
		return signal.Grant{}, err
	}
	defer done()

	// Shards take the origin's lock, so it is not held while the offer waits for the tree.
	if err := o.checkOffer(request, o.config.Cascade.TakesSenders()); err != nil {
		return signal.Grant{}, err
	}
	publication, err := o.config.Cascade.Resume(request.Stream, request.Rank, request.Past)
	if err != nil {
		return signal.Grant{}, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.refusing {
		publication.End()
		return signal.Grant{}, errDraining
	}
	reader := &senderReader{turns: o.readTurns, newUntil: mono.Now().Add(newcomerTime), busy: &o.meter.reading}
	s := newSender(request, offered, publication, reader, mono.Now, o.config.Log)
	o.admitted++
	if request.Rank.Trail.Stated {
		o.dismissals.forget(s)
	}
	s.number, s.choices = o.admitted, &o.choices
	s.asker = o.config.Permits.NewAsker(request.Stream, request.Past, request.Rank)
	s.messages.join(o.messages.Join(s.stream), request.Message)
	// ffmpeg, which takes no requests, encodes its first picture before it offers. No wait can make that a new one.
	if offered.Remote.Sends = true; s.feedback.takesRequests() {
		offered.Remote.Turns = approach{s, publication}
	}
	session, err := o.config.Endpoint.Open(offered.Remote, handler{s, o})
	if err != nil {
		publication.End()
		o.messages.Leave(s.messages.stream)
		return signal.Grant{}, signal.Refuse(signal.Unavailable, "this origin is stopping")
	}
	s.asker.Name(session.ID())
	past := signal.Past{Session: cmp.Or(request.Past.Session, session.ID()), Number: publication.Name(session.ID())}
	reader.onRead(func() { session.Do(s.collect) })
	o.sessions[s] = session
	o.sessionCount.Add(1)
	return signal.Grant{Session: session.ID(), Resume: past.Resume(), Answer: offered.Answer(offer.NearestFirst(session.Local(), request.From))}, nil
}

var errDraining = signal.Refuse(signal.Draining, "this origin is draining")

// checkOffer returns the refusal of an offer that the origin cannot take, or nil. Ready says whether the tree takes senders.
func (o *Origin) checkOffer(request signal.PublishRequest, ready bool) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.refusing:
		return errDraining
	case !ready:
		return signal.Refuse(signal.Unavailable, "this origin is not ready for senders")
	case len(o.sessions) == MaxSenders:
		return signal.Refuse(signal.Full, "this origin has its limit of %d senders", MaxSenders)
	case o.hasPartner(request):
		return signal.Refuse(signal.Unavailable, "the sender is to keep apart, and this origin has another of its stream")
	}
	if err := o.endings.take(mono.Now(), request); err != nil {
		return err
	}
	return o.checkLoad(mono.Now(), request)
}

// hasPartner reports whether a sender from which this one is to keep apart is here. Unless it is named, it must be able to carry the stream, or have only just come.
// One of the same rank may be this sender's last session.
func (o *Origin) hasPartner(request signal.PublishRequest) bool {
	for s := range o.sessions {
		named, other := request.ApartFrom != "" && s.label == request.ApartFrom, request.Apart && !s.rank.SamePlace(request.Rank)
		if s.stream == request.Stream && (named || other && (mono.Now().Sub(s.offeredAt) < partnerGrace || s.snapshot.Load().carries())) {
			return true
		}
	}
	return false
}

// Status describes a sender's session, or one that was lately closed for a reason. It reports false for any other.
func (o *Origin) Status(id string) (signal.SenderStatus, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if cause := o.endings.of(mono.Now(), id); cause != nil {
		return signal.SenderStatus{State: signal.Ended, Reason: cause.Reason, Detail: cause.Detail}, true
	}
	for s, session := range o.sessions {
		if session.ID() == id {
			return s.status(), true
		}
	}
	return signal.SenderStatus{}, false
}

// Refuse turns new senders away, and keeps the present ones.
func (o *Origin) Refuse() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.refusing = true
}

// Drain refuses new senders and closes the present ones' sessions, so that they
// publish again elsewhere. It returns when all have gone.
func (o *Origin) Drain(ctx context.Context) error {
	o.mu.Lock()
	if !o.draining {
		o.refusing, o.draining = true, true
		for s, session := range o.sessions {
			leave := func(now mono.Time) {
				if s.leaveBy = now.Add(receiptWait); s.mayLeave(now) {
					session.Close()
				}
			}
			session.Do(func(now mono.Time) {
				if s.feedback.stagger == 0 {
					leave(now)
				} else {
					time.AfterFunc(s.feedback.stagger, func() { session.Do(leave) })
				}
			})
		}
		o.noteEmptied()
	}
	o.mu.Unlock()

	select {
	case <-o.emptied:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (o *Origin) remove(s *sender) {
	o.mu.Lock()
	defer o.mu.Unlock()
	s.asker.End(mono.Now(), o.sessions[s].PeerLeft())
	if o.sessions[s].PeerLeft() {
		o.signOffs.note(s)
	}
	delete(o.sessions, s)
	o.sessionCount.Add(-1)
	o.messages.Leave(s.messages.stream)
	o.noteEmptied()
}

// noteEmptied is called with mu held. No session is added while draining, so it closes the channel once.
func (o *Origin) noteEmptied() {
	if o.draining && len(o.sessions) == 0 {
		close(o.emptied)
	}
}
