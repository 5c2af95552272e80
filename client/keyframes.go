package client

import (
	"sync"
	"time"

	"spillway.example/spillway/internal/media"
)

// keyframeGap is the least time between two requests to the encoder within a session.
const keyframeGap = 2 * time.Second

// keyframeRequests turns the needs of single layers into requests to an encoder that answers on all of them.
type keyframeRequests struct {
	encoder chan struct{}

	mu    sync.Mutex
	asked time.Time
	owed  [media.VideoTracks]bool // the last request has not been answered on this layer
	held  *time.Timer             // for a request that came too soon
}

// begin asks at once, for a session that can send nothing until it is answered.
func (r *keyframeRequests) begin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ask()
}

// need asks for a layer's keyframe as soon as the gap allows, unless one is about to come.
func (r *keyframeRequests) need(layer int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch wait := keyframeGap - time.Since(r.asked); {
	case r.held != nil:
	case wait <= 0:
		r.ask()
	case !r.owed[layer]:
		var held *time.Timer
		held = time.AfterFunc(wait, func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.held == held {
				r.ask()
			}
		})
		r.held = held
	}
}

// answered notes that the encoder has made a layer's keyframe, or something that could not be sent in its place.
func (r *keyframeRequests) answered(layer int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed[layer] = false
}

func (r *keyframeRequests) ask() {
	r.asked, r.held = time.Now(), nil
	for layer := range r.owed {
		r.owed[layer] = true
	}
	select {
	case r.encoder <- struct{}{}:
	default:
	}
}
