package origin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// A session whose packets give no frame is closed, so that its sender learns why, and publishes afresh.
const (
	// strayLimit is for packets that belong to no track. A new SSRC has taken its track over by then.
	strayLimit = 2 * takeoverSilence
	// refusedLimit is for packets that make no frame that can be used. It outlasts four keyframe requests.
	refusedLimit = 10 * time.Second
	// keylessLimit is for frames that lack only a keyframe, from an encoder that may have a long period.
	keylessLimit = 2 * time.Minute
	// flowGap is the longest silence of a sender whose packets count as arriving.
	flowGap = 1500 * time.Millisecond
)

var (
	errNoKeyframe = errors.New("there is no whole keyframe")
	errNoFrame    = errors.New("none is whole")
)

// yield is what a track's packets have lately come to.
type yield struct {
	fed     mono.Time // a packet with coded media came
	frame   mono.Time // a frame was delivered
	waiting mono.Time // a sound frame was skipped, or packets were lost
	refused bool      // a keyframe has been, since the last frame
}

// drought is a time in which packets arrive and no frame comes of them.
type drought struct {
	since    mono.Time // zero if there is none
	strayAt  mono.Time
	strayErr error
}

// hasData reports whether a payload is more than a probe.
func hasData(payload []byte) bool { return len(bytes.TrimLeft(payload, "\x00")) > 0 }

// stray notes a packet that belongs to no track.
func (s *sender) stray(now mono.Time, header *rtp.Header, payload []byte) {
	input := s.demux.inputOf(header)
	slot, known := find(&s.demux.originals, header.SSRC)
	repair := input != nil && header.PayloadType != input.PayloadType
	if sound := known && slot == media.Audio || input != nil && input == s.demux.audio; !hasData(payload) || repair || sound && s.demux.video != nil {
		return
	}
	if now.Sub(s.drought.strayAt) < reviewEvery {
		return
	}
	s.drought.strayAt = now
	s.drought.strayErr = fmt.Errorf("SSRC %d with payload type %d is no layer of the offer", header.SSRC, header.PayloadType)
	if known && input == nil {
		s.drought.strayErr = fmt.Errorf("the payload type has changed to %d, and a session keeps its first codec", header.PayloadType)
		t := s.track(slot)
		t.fault, t.faultAt = s.drought.strayErr, now
	}
}

// barren returns the reason for which the session must end, if no layer has made a frame of its packets for too long.
// Sound counts only where there is no video.
func (s *sender) barren(now mono.Time) error {
	tracks := s.layers()
	if len(tracks) == 0 {
		tracks = s.tracks
	}
	d := &s.drought
	var limit time.Duration
	var cause error
	if now.Sub(d.strayAt) < flowGap {
		limit, cause = strayLimit, d.strayErr
	}
	for _, t := range tracks {
		switch y := t.yield; {
		case y.frame >= d.since && d.since != 0:
			d.since = 0
		case now.Sub(y.fed) >= flowGap:
		case now.Sub(y.waiting) < refusedLimit && (!s.orders.MayAsk || s.requestsBlocked(now)): // a standby may need only to be asked
			d.since = 0
		case now.Sub(y.waiting) < refusedLimit && !y.refused:
			limit, cause = keylessLimit, errNoKeyframe
		case limit < refusedLimit:
			limit, cause = refusedLimit, cmp.Or(t.fault, errNoFrame)
		}
	}
	switch {
	case limit == 0:
		d.since = 0
	case d.since == 0:
		d.since = now
	case now.Sub(d.since) >= limit:
		return signal.Refuse(signal.Unavailable, "packets have come for %.0f s, and no frame of them (%v); publish again", limit.Seconds(), cause)
	}
	return nil
}
