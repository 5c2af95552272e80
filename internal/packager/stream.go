package packager

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

// stream shares an hls.Stream between the packager's goroutine, which alone adds frames, the other packagers' calls and the requests.
type stream struct {
	mu        sync.RWMutex
	state     *hls.Stream
	changed   chan struct{}                 // closed, and replaced, when there is news for a waiting request
	keyframes [media.MaxLayers]*media.Frame // the latest of each layer

	picture atomic.Pointer[picture] // the last that was made

	// These belong to the packager's goroutine.
	frame  *media.Frame   // the latest
	closed []*hls.Segment // since it last passed them on
	take   take
}

// take is how far a stream's recording has followed the orders.
type take struct {
	open       atomic.Bool       // the recorder gets its segments. Other goroutines may read this
	fedAt      atomic.Int64      // when its latest frame came, in nanoseconds since 1970; likewise
	stopAt     media.Position    // zero unless the recording is about to stop
	overAt     time.Time         // when the stream reached that; zero until it has
	lostAtStop bool              // frames were lost just before the order was heard
	skipped    recording.Absence // what has been left out of the latest publication, in case an order to start is late
}

// skip notes a frame that is not recorded.
func (t *take) skip(frame *media.Frame) {
	if t.skipped.Publication != frame.Publication.Name {
		t.skipped = recording.Absence{Kind: recording.LostStart, Publication: frame.Publication.Name, From: frame.Position}
	}
	t.skipped.To = frame.Position
}

func newStream() *stream {
	s := &stream{changed: make(chan struct{})}
	s.state = hls.NewStream(func(segment *hls.Segment) { s.closed = append(s.closed, segment) })
	return s
}

func byName(a, b media.StreamID) int { return cmp.Compare(a.String(), b.String()) }

func (s *stream) update(change func(*hls.Stream)) {
	s.announce(func(state *hls.Stream) bool {
		before := state.Revision()
		change(state)
		return state.Revision() != before || !state.Live()
	})
}

// announce makes a change, and wakes the waiting requests if that reports news.
func (s *stream) announce(change func(*hls.Stream) (news bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if change(s.state) {
		close(s.changed)
		s.changed = make(chan struct{})
	}
}

// read returns a channel that is closed at the next change.
func (s *stream) read(look func(*hls.Stream)) <-chan struct{} {
	s.mu.RLock()
	defer s.mu.RUnlock()
	look(s.state)
	return s.changed
}

// await calls done at each change until it returns true, and reports whether it has before the context ended.
func (s *stream) await(ctx context.Context, done func(*hls.Stream) bool) (ok bool) {
	for {
		changed := s.read(func(state *hls.Stream) { ok = done(state) })
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
