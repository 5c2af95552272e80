package webhook

import (
	"context"
	"maps"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/gateways"
)

// Every origin hears of the same troubles with gateways' feeds, and sends one event for each while it lasts, in the same order of rank as a stream's events.

// noticeDelay is how long a trouble waits at the first origin. The stream's state is known by then, and an origin that stood still has heard the gateways again.
const noticeDelay = 3 * time.Second

// Feed is what a Payload says of one.
type Feed struct {
	Gateway string        `json:"gateway"`
	Encoder string        `json:"encoder"`
	Since   time.Time     `json:"since"`
	Reason  signal.Reason `json:"reason,omitempty"`
	Detail  string        `json:"detail"`
}

// notice is the state of this origin's work on one trouble.
type notice struct {
	seenAt, retryAt time.Time
	backoff         time.Duration
	taken           bool // it is under way or delivered
}

// startNotices takes the IDs that other origins have delivered. It is called with mu held.
func (s *Service) startNotices(ctx context.Context, delivered map[string]bool) {
	if s.config.Feeds == nil {
		return
	}
	now, current := time.Now(), map[string]bool{}
	for _, trouble := range s.config.Feeds.Troubles(now) {
		id := eventID(trouble.Cause)
		if current[id] = true; s.notices[id] == nil {
			s.notices[id] = &notice{seenAt: now}
		}
		n := s.notices[id]
		n.taken = n.taken || delivered[id]
		due := now.Sub(n.seenAt) >= noticeDelay+time.Duration(s.rank)*standInDelay && !now.Before(n.retryAt) && !now.Before(s.pausedUntil)
		if due && !n.taken && !s.stats.Outvoted && s.posting < postsAtOnce/2 { // streams' events come first
			n.taken = true
			s.posting++
			go s.deliverNotice(ctx, n, s.payloadOf(id, trouble))
		}
	}
	maps.DeleteFunc(s.notices, func(id string, _ *notice) bool { return !current[id] })
}

// payloadOf repeats the state and the time of the stream's latest event, since a receiver takes the state from the event with the latest time.
func (s *Service) payloadOf(id string, trouble gateways.Trouble) Payload {
	payload := Payload{Version: payloadVersion, ID: id, Type: Type("feed." + trouble.State), Timestamp: trouble.Since.UTC(), Data: Data{
		Broadcast: trouble.Broadcast, Stream: trouble.Stream, Holder: trouble.Holder, Priority: &trouble.Priority,
		Feed: &Feed{trouble.Gateway, trouble.Encoder, trouble.Since.UTC(), trouble.Reason, trouble.Detail},
	}}
	if known := s.tracker.streams[media.StreamID{Broadcast: trouble.Broadcast, Stream: trouble.Stream}]; known != nil && known.Latest.ID != "" {
		payload.Timestamp, payload.Data.Live = time.UnixMilli(known.Latest.At).UTC(), known.Latest.live()
	}
	return payload
}

func (s *Service) deliverNotice(ctx context.Context, n *notice, payload Payload) {
	err := post(ctx, s.client, s.config.URL, s.config.Ring, payload)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.posting--; err == nil {
		s.delivered[payload.ID] = time.Now()
		s.stats.Delivered++
		return
	}
	s.heed(err)
	s.stats.Failed++
	n.backoff = min(max(2*n.backoff, firstRetry), longestRetry)
	n.taken, n.retryAt = false, time.Now().Add(n.backoff)
}
