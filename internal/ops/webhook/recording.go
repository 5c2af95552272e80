package webhook

import (
	"context"
	"errors"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
)

// A packager keeps the event of a whole recording until it has been delivered, and has an origin make each attempt. So only origins need --webhook.

// RecordingReady says that a recording has ended, and that all of it is in its store.
const RecordingReady Type = "recording.ready"

// recordingCall replies whether the origin has a receiver.
const recordingCall rpc.Method[Ready, bool] = "webhook-recording"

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

// Announce makes one attempt to deliver the event. It also succeeds if no origin has a receiver.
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
	return failure
}

// postRecording dates the event by the recording's end. A receiver that takes a stream's state from its latest event so stays right.
func (s *Service) postRecording(ctx context.Context, event Ready) (hasReceiver bool, err error) {
	if s.config.URL == "" {
		return false, nil
	}
	s.mu.Lock()
	paused := time.Now().Before(s.pausedUntil)
	s.mu.Unlock()
	if paused {
		return true, errors.New("the receiver has asked for a pause")
	}
	err = post(ctx, s.client, s.config.URL, s.config.Ring, Payload{
		Version: payloadVersion, ID: eventID(RecordingReady, event), Type: RecordingReady, Timestamp: time.UnixMilli(event.End).UTC(),
		Data: Data{Broadcast: event.Stream.Broadcast, Stream: event.Stream.Stream, Recording: &event.Recording},
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heed(err); err == nil {
		s.stats.Delivered++
	} else {
		s.stats.Failed++
	}
	return true, err
}
