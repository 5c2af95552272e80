package webhook

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
)

// A packager keeps the event of a whole recording until an origin has settled it. So only origins need --webhook.

// RecordingReady says that a recording has ended, and that all of it is in its store.
const RecordingReady Type = "recording.ready"

const (
	// recordingCall replies whether the origin has a receiver.
	recordingCall rpc.Method[Ready, bool] = "webhook-recording"
	// stoppedCall asks an origin whether a stream's latest event is a goodbye.
	stoppedCall rpc.Method[media.StreamID, bool] = "webhook-stopped"

	settledPoll = 50 * time.Millisecond
)

// Ready is the event of a whole recording.
type Ready struct {
	Stream    media.StreamID
	End       int64
	Recording Recording
}

// Recording is what a Payload says of one.
type Recording struct {
	Location string  `json:"location"`
	Seconds  float64 `json:"seconds"`
	Holes    int     `json:"holes"`
}

// Announce has the event queued, and fails unless it is soon settled. It also succeeds if no origin has a receiver.
func Announce(ctx context.Context, p peers.Peers, event Ready) error {
	origins := p.Running(fleet.Origin)
	if len(origins) == 0 {
		return errors.New("no origin is running")
	}
	var failure error
	for _, origin := range origins {
		within, cancel := context.WithTimeout(ctx, p.Timeout(origin)+postTimeout)
		hasReceiver, err := recordingCall.Call(within, p.Calls, origin, event)
		if cancel(); hasReceiver {
			return err
		} else if err != nil {
			failure = err
		}
	}
	if failure == nil && len(p.Strangers(ctx).Witnesses) > 0 {
		return errors.New("this node has not met the fleet, in which an origin may have a receiver")
	}
	return failure
}

// queueRecording may be called again and again for one event.
func (s *Service) queueRecording(ctx context.Context, ready Ready) (hasReceiver bool, _ error) {
	if s.config.URL == "" {
		return false, nil
	}
	event := Event{ID: eventID(RecordingReady, ready), Type: RecordingReady, Airing: Airing{Stream: ready.Stream, Since: ready.End}, Recording: &ready.Recording}
	s.mu.Lock()
	s.tracker.notify(time.Now(), event)
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	for range ticks(ctx, settledPoll) {
		s.mu.Lock()
		waits := s.tracker.awaits(event)
		s.mu.Unlock()
		if !waits {
			return true, nil
		}
	}
	return true, cmp.Or(s.Stats().Problem, errors.New("the event waits in an origin's queue"))
}

// HasStopped reports whether an origin that sends events has ended a stream at its sender's goodbye.
// That settles it for a packager that suspects a split.
func HasStopped(ctx context.Context, p peers.Peers, stream media.StreamID) bool {
	answers := slices.Collect(maps.Values(peers.Call(ctx, p, peers.Present(p.Members(), fleet.Origin), stoppedCall, stream)))
	return slices.Contains(answers, true)
}

// hasStopped says no at an origin that has just started or woken, since the stream may have begun again meanwhile.
func (s *Service) hasStopped(_ context.Context, id media.StreamID) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.tracker.streams[id]
	return known != nil && known.Latest.Reason == Stopped && time.Since(s.informedAt) <= pauseThreshold, nil
}
