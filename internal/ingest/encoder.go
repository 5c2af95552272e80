package ingest

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/picture"
)

const (
	// stallTimeout ends a feed that brings no audio or video. Its first packet has maxSRTLatency longer.
	stallTimeout  = 5 * time.Second
	maxSRTLatency = 5 * time.Second
	// A feed's tracks may change once in changeInterval, after a burst of changeBurst.
	changeInterval, changeBurst = 2 * time.Second, 8
)

var (
	errStalled  = signal.Refuse(signal.BadRequest, "no audio or video has come for %v", stallTimeout)
	errRestless = signal.Refuse(signal.BadRequest, "the feed keeps starting again: its tracks change more than once in %v", changeInterval)
)

// encoder is an admitted connection.
type encoder struct {
	address
	life     context.Context
	end      context.CancelCauseFunc
	ended    chan error    // takes the cause of its end, for its reporter
	released chan struct{} // closed once its slot is free
	heardAt  atomic.Int64  // a mono.Time: when it was admitted, or its latest packet came
	buffered atomic.Value  // its source, if that is a feed.Buffered
	counts   feedCounts
	notes    notes
}

func newEncoder(ctx context.Context, a address) *encoder {
	e := &encoder{address: a, released: make(chan struct{}), ended: make(chan error, 1)}
	e.life, e.end = context.WithCancelCause(ctx)
	e.heardAt.Store(int64(mono.Now()))
	return e
}

func (e *encoder) slot() slot { return slot{e.stream, e.priority} }

func (e *encoder) silence() time.Duration { return mono.Now().Sub(mono.Time(e.heardAt.Load())) }

// absence returns how long nothing has arrived on the connection.
func (e *encoder) absence() time.Duration {
	if source, ok := e.buffered.Load().(feed.Buffered); ok {
		return source.Silence()
	}
	return e.silence()
}

// run accepts the call and publishes its feed. It returns the reason for the end, once the sessions have been closed.
func (e *encoder) run(call feed.Call, doors doors, tools tools, log *slog.Logger) (cause error) {
	defer e.end(nil)
	source, err := call.Accept()
	if err != nil {
		return err
	}
	if buffered, ok := source.(feed.Buffered); ok {
		e.buffered.Store(buffered)
	}
	defer context.AfterFunc(e.life, call.Interrupt)()
	watchdog := time.AfterFunc(stallTimeout+maxSRTLatency, func() { e.end(errStalled) })
	defer watchdog.Stop()
	pictures, changes := picture.NewSource(source), rate.NewLimiter(rate.Every(changeInterval), changeBurst)
	p := newPipeline(e, doors, tools, log)
	defer func() { p.close(cause) }()
	for {
		packet, err := pictures.Read()
		if err := cmp.Or(context.Cause(e.life), err); err != nil {
			return err
		}
		e.heardAt.Store(int64(mono.Now()))
		watchdog.Reset(stallTimeout)
		if tracks := pictures.Tracks(); !slices.Equal(tracks, p.tracks) {
			if !changes.Allow() {
				return errRestless
			}
			if err := p.setTracks(tracks); err != nil {
				return err
			}
		}
		if err := p.write(packet); err != nil {
			return err
		}
	}
}
