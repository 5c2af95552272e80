package ingest

import (
	"container/list"
	"context"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
)

const (
	// maxCallers bounds the connections that are not sending a feed. Each has handshakeTimeout to show a good token.
	maxCallers       = 512
	handshakeTimeout = 5 * time.Second

	// An encoder that has sent nothing for goneAfter gives way to a new one, which is most likely the same encoder after a restart.
	goneAfter = 500 * time.Millisecond
)

var (
	errSlowHandshake = signal.Refuse(signal.BadRequest, "the caller has not asked to publish within %v", handshakeTimeout)
	errCrowdedOut    = signal.Refuse(signal.RateLimited, "over %d callers are connecting, and this one has taken longest", maxCallers)
	errInUse         = signal.Refuse(feed.InUse, "another encoder is sending this stream: stop it, or add &priority=N to this one's address to have both")
	errReplaced      = signal.Refuse(signal.Replaced, "the encoder fell silent, and another has connected in its place")
)

// callers holds the connections that are not sending a feed. The oldest makes way for the newest, so idle ones cannot lock an encoder out.
type callers struct {
	mu      sync.Mutex
	cancels list.List // of context.CancelCauseFunc, oldest first
}

// enter returns a context that ends when the caller's time is up.
func (c *callers) enter(ctx context.Context) (_ context.Context, leave func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(handshakeTimeout, func() { cancel(errSlowHandshake) })
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cancels.Len() == maxCallers {
		c.cancels.Remove(c.cancels.Front()).(context.CancelCauseFunc)(errCrowdedOut)
	}
	place := c.cancels.PushBack(cancel)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.cancels.Remove(place)
	}
}

// slot is what only one encoder can have at a time.
type slot struct {
	stream   media.StreamID
	priority int
}

// feeds holds the encoders that have been admitted.
type feeds struct {
	limit  int
	mu     sync.Mutex
	bySlot map[slot]*encoder
}

// claim gives an encoder its slot. One that is still sending keeps it: encoders reconnect by themselves, so two would take it in turns for ever.
func (f *feeds) claim(ctx context.Context, e *encoder) error {
	giveUp := time.Now().Add(2 * goneAfter)
	for {
		holder, err := f.take(e)
		if holder == nil {
			return err
		}
		wait := goneAfter - holder.absence()
		if wait <= 0 {
			holder.end(errReplaced)
			wait = handshakeTimeout
		} else if time.Now().After(giveUp) {
			return errInUse
		}
		select {
		case <-holder.released:
		case <-time.After(wait):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// take returns the slot's holder, or else takes the slot if there is room for another feed.
func (f *feeds) take(e *encoder) (holder *encoder, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if holder := f.bySlot[e.slot()]; holder != nil {
		return holder, nil
	}
	if len(f.bySlot) >= f.limit {
		return nil, signal.Refuse(signal.Full, "the gateway has its limit of %d feeds (--max-feeds)", f.limit)
	}
	f.bySlot[e.slot()] = e
	return nil, nil
}

// release frees the slot of an encoder whose sessions have ended.
func (f *feeds) release(e *encoder) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.bySlot, e.slot())
	close(e.released)
}
