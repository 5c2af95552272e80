package webhook

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/gateways"
)

// Every origin hears of the same troubles with gateways' feeds, and queues the same event for each.

// noticeDelay is how long a trouble must last. The stream's state is known by then, and an origin that stood still has heard the gateways again.
const noticeDelay = 3 * time.Second

// Feed is what a Payload says of one.
type Feed struct {
	Gateway string        `json:"gateway"`
	Encoder string        `json:"encoder"`
	Since   time.Time     `json:"since"`
	Reason  signal.Reason `json:"reason,omitempty"`
	Detail  string        `json:"detail"`
}

// trouble is what this origin has done about one, while it lasts.
type trouble struct {
	seenAt time.Time
	queued bool
}

// queueTroubles is called with mu held.
func (s *Service) queueTroubles(now time.Time) {
	if s.config.Feeds == nil {
		return
	}
	current := map[string]trouble{}
	for _, feed := range s.config.Feeds.Troubles(now) {
		id := eventID(feed.Cause)
		t := cmp.Or(s.troubles[id], trouble{seenAt: now})
		if !t.queued && now.Sub(t.seenAt) >= noticeDelay {
			t.queued = true
			s.tracker.notify(now, feedEvent(id, feed))
		}
		current[id] = t
	}
	s.troubles = current
}

func feedEvent(id string, t gateways.Trouble) Event {
	return Event{
		ID: id, Type: Type("feed." + t.State), Feed: &Feed{t.Gateway, t.Encoder, t.Since.UTC(), t.Reason, t.Detail},
		Airing: Airing{Stream: media.StreamID{Broadcast: t.Broadcast, Stream: t.Stream}, Since: t.Since.UnixMilli(), Holder: t.Holder, Priority: &t.Priority},
	}
}
