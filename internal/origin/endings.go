package origin

import (
	"errors"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// endings are the sessions that the origin has lately closed, oldest first.
type endings []ending

type ending struct {
	at      mono.Time
	session string
	stream  media.StreamID
	rank    signal.Rank
	cause   *signal.Refusal
	told    bool
}

// remember keeps the cause for which a session is being closed, if it is one for the sender to hear.
func (o *Origin) remember(now mono.Time, s *sender, cause error) {
	refusal, ok := errors.AsType[*signal.Refusal](cause)
	if !ok {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if refusal.Reason == signal.NeedsTrail {
		o.dismissals.note(now, s)
	}
	var session string
	if open := o.sessions[s]; open != nil {
		session = open.ID()
	}
	if len(o.endings) == MaxSenders {
		o.endings = slices.Delete(o.endings, 0, 1)
	}
	o.endings = append(o.endings, ending{at: now, session: session, stream: s.stream, rank: s.rank, cause: refusal})
}

// of returns why a session was closed, or nil.
func (e endings) of(now mono.Time, session string) *signal.Refusal {
	for _, last := range e {
		if last.session == session && now.Sub(last.at) < signal.EndingMemory {
			return last.cause
		}
	}
	return nil
}

// take returns, once, the limit that a stream's last session broke. WHIP has no way to give
// a reason but in refusing an offer, so that is how a stock encoder's user comes to see it.
func (e endings) take(now mono.Time, request signal.PublishRequest) error {
	for i := range e {
		last := &e[i]
		if last.stream == request.Stream && last.rank.SamePlace(request.Rank) && !last.told && last.cause.Reason == signal.TooLarge && now.Sub(last.at) < signal.EndingMemory {
			last.told = true
			return signal.Refuse(signal.TooLarge, "this stream's last session was closed: %s. Publish again once that is changed", last.cause.Detail)
		}
	}
	return nil
}

// TakeLimit returns, once, the refusal of an offer whose last session here broke a limit, or else nil. The offer may be for another origin.
func (o *Origin) TakeLimit(request signal.PublishRequest) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.endings.take(mono.Now(), request)
}
