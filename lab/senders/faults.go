package senders

import (
	"errors"
	"fmt"
	"time"

	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/lab/link"
)

// Restart ends the session, with a DELETE if goodbye is set and like a crash if not, and
// publishes again with new SSRCs after the given time. It returns at once. Frame numbers run on.
func (s *Sender) Restart(down time.Duration, goodbye bool) {
	o := s.outputs[0]
	old := s.takePublisher(o)
	if old == nil {
		return // a restart is under way
	}
	back := time.After(down)
	s.running.Go(func() {
		if goodbye {
			old.Close()
		} else {
			old.Abandon()
		}
		select {
		case <-back:
		case <-s.life.Done():
			return
		}
		publisher, err := publish.Dial(s.life, o.publishing, true)
		if err != nil {
			s.fail(err)
		}
		s.change(func() { o.publisher = publisher })
	})
}

// SetPaused stops or resumes all media. The session lives on, and the
// first frame after the pause refers to the last one before it.
func (s *Sender) SetPaused(paused bool) { s.change(func() { s.outputs[0].paused = paused }) }

// SetStill freezes or frees the scenery. While it is still, deltas shrink to next to nothing.
func (s *Sender) SetStill(still bool) {
	s.change(func() {
		for _, e := range s.cameras[0].encoders {
			e.still = still
		}
	})
}

// SetLayerStopped stops a layer, 0 being the lowest, or starts it again with a keyframe.
func (s *Sender) SetLayerStopped(layer int, stopped bool) error {
	return s.changeLayer(layer, func(e *encoder) error {
		if e.stopped && !stopped {
			e.keyAt = 0
		}
		e.stopped = stopped
		return nil
	})
}

// Resize changes the height of a layer's pictures, and with it the parameter sets.
func (s *Sender) Resize(layer, height int) error {
	if s.config.ParameterSets == "sdp" {
		return errors.New("parameter sets that are only in the SDP cannot change")
	}
	return s.changeLayer(layer, func(e *encoder) error { return e.resize(height) })
}

// SetLink changes the link of a sender that was configured with one.
func (s *Sender) SetLink(settings link.Settings) error {
	if s.config.Link == nil {
		return fmt.Errorf("sender %q has no link to change; give it one, even an empty one", s.config.Stream)
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	s.outputs[0].uplink.set(settings)
	return nil
}

func (s *Sender) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// changeLayer changes a layer in each codec.
func (s *Sender) changeLayer(rank int, f func(*encoder) error) (err error) {
	if rank < 0 || rank >= len(s.config.Layers) {
		return fmt.Errorf("sender %q has no layer %d", s.config.Stream, rank)
	}
	s.change(func() {
		for _, e := range s.cameras[0].encoders {
			if e.rank == rank {
				err = errors.Join(err, f(e))
			}
		}
	})
	return err
}
