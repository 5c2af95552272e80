// Package senders is the lab's cameras: synthetic streams published over WHIP, with the
// habits and faults of real encoders, each keeping its own account for the checker.
package senders

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/lab/record"
)

// Options say where to publish.
type Options struct {
	// Doors are the base URLs of front doors, tried in order.
	Doors     []string
	Broadcast string
	// Endpoint is a whole WHIP URL, in which {broadcast} and {stream} are filled in.
	// The default is the first door's /whip/{broadcast}/{stream}.
	Endpoint string
	Token    string
	// Wait keeps trying while the server is unreachable or busy, until the context ends.
	Wait  bool
	Start time.Time // what the record's times count from; default now
	Seed  uint64
	Log   *slog.Logger // nil is silent
	// Coded, if set, is shown every H.264 frame's NAL units, with the parameter sets before each
	// keyframe. It must not keep them. Different senders call it at the same time.
	Coded func(stream string, height int, units [][]byte)
}

// Sender is one running sender. Any goroutine may use it.
type Sender struct {
	config  Config
	ledger  *ledger
	cameras []*camera
	outputs []*output // the first is the one that faults strike
	began   time.Time // when frame 0 was captured
	life    context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup

	mu         sync.Mutex
	audioFrame uint32
	audio      []byte
}

// Start publishes a stream, and returns once it is flowing; ctx bounds only that wait.
// From then on the sender publishes again by itself whenever it has to.
func Start(ctx context.Context, options Options, config Config) (*Sender, error) {
	s, err := newSender(options, config)
	if err != nil {
		return nil, err
	}
	for _, o := range s.outputs {
		if o.publisher, err = publish.Dial(ctx, o.publishing, options.Wait); err != nil {
			s.closeOutputs()
			return nil, fmt.Errorf("sender %q: %w", config.Stream, err)
		}
	}
	s.began = time.Now()
	s.life, s.end = context.WithCancelCause(context.Background())
	s.running.Go(s.run)
	return s, nil
}

// StartAll starts several senders together, so that their keyframes keep their phases.
// If one cannot start, it closes the others.
func StartAll(ctx context.Context, options Options, configs []Config) ([]*Sender, error) {
	all := make([]*Sender, len(configs))
	group, ctx := errgroup.WithContext(ctx)
	for i, config := range configs {
		group.Go(func() (err error) {
			all[i], err = Start(ctx, options, config)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		CloseAll(all)
		return nil, err
	}
	return all, nil
}

// CloseAll closes several senders together.
func CloseAll(all []*Sender) {
	var closing sync.WaitGroup
	for _, s := range all {
		if s != nil {
			closing.Go(s.Close)
		}
	}
	closing.Wait()
}

func newSender(options Options, config Config) (*Sender, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	options.Start, options.Log = cmp.Or(options.Start, time.Now()), cmp.Or(options.Log, slog.New(slog.DiscardHandler))
	s := &Sender{config: config.withDefaults()}
	s.ledger = newLedger(&s.config, options)
	first, err := s.addCamera(options, 0)
	if err != nil {
		return nil, err
	}
	err = s.addOutput(options, first, config.Origin, config.Priority, config.Link)
	for _, standby := range config.Standbys {
		c := first
		if standby.Phase != nil && err == nil {
			c, err = s.addCamera(options, *standby.Phase)
		}
		if err == nil {
			err = s.addOutput(options, c, standby.Origin, &standby.Priority, standby.Link)
		}
	}
	return s, err
}

// Stream returns the name of the sender's stream.
func (s *Sender) Stream() string { return s.config.Stream }

// Origin returns the name of the Spillway origin that holds the sender's first connection, if one does.
func (s *Sender) Origin() string {
	if name := s.outputs[0].origin.Load(); name != nil {
		return *name
	}
	return ""
}

// Lag returns the longest that a frame has left after it was due.
func (s *Sender) Lag() (lag time.Duration) {
	s.ledger.write(func(record.Millis) { lag = s.ledger.lag })
	return lag
}

// EndRun says that the run is over. The sender goes on while the audience leaves, but its Lag stays what it was.
func (s *Sender) EndRun() { s.ledger.write(func(record.Millis) { s.ledger.over = true }) }

// Record returns the sender's account so far. It may also be called after Close.
func (s *Sender) Record() record.Sender {
	account := s.ledger.snapshot()
	for _, o := range s.outputs {
		account.LinkDrops += o.uplink.dropped()
	}
	return account
}

// Done is closed when the sender has ended: by Close, or because a server refused it for good.
func (s *Sender) Done() <-chan struct{} { return s.life.Done() }

// Err says why the sender has ended, once it has.
func (s *Sender) Err() error { return context.Cause(s.life) }

// fail ends the sender for good.
func (s *Sender) fail(err error) { s.end(fmt.Errorf("sender %q: %w", s.config.Stream, err)) }

// Close ends the stream and tells the server.
func (s *Sender) Close() {
	s.end(publish.ErrClosed)
	s.running.Wait()
	s.closeOutputs()
	s.ledger.stoppedSending()
}

func (s *Sender) closeOutputs() {
	for _, o := range s.outputs {
		if publisher := s.takePublisher(o); publisher != nil {
			publisher.Close()
		}
		o.uplink.close()
	}
}

func (s *Sender) takePublisher(o *output) *publish.Publisher {
	s.mu.Lock()
	defer s.mu.Unlock()
	publisher := o.publisher
	o.publisher = nil
	return publisher
}
