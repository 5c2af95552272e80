package ingest

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
)

const (
	// openingTime is how long a stream's first media, with its keyframe, is kept for its first session to connect.
	openingTime = 1500 * time.Millisecond
	// originPoll is how often a fleet of one origin is asked whether it has gained a second.
	originPoll = 2 * time.Second
)

// role is one of a stream's two sessions. The first goes on air and the second stands by. They have the same priority, so after
// a failover the one that is opened again stands by in turn, and viewers are spared a second change.
type role int

const (
	first role = iota
	second
	roles
)

func (r role) String() string { return [roles]string{"first", "second"}[r] }

// output publishes one stream with fixed layers to two origins, and opens each session again by itself.
// Its first fields are set before start. After that, any goroutine may write to it.
type output struct {
	destination
	layers []media.Codec

	id        string // tells its sessions' labels from any other's
	stop      context.CancelCauseFunc
	sessions  sync.WaitGroup
	keyed     chan struct{} // closed at the first frame that could go on air
	keyedOnce sync.Once

	mu         sync.Mutex
	publishers [roles]*publish.Publisher
	holding    bool // media is kept in opening, and not sent
	opening    []func(*publish.Session)
}

// start opens the sessions, once those of the output that it replaces have closed. That may be nil.
func (o *output) start(replaced *output) {
	var ctx context.Context
	ctx, o.stop = context.WithCancelCause(context.Background())
	o.id, o.keyed, o.holding = rand.Text(), make(chan struct{}), true
	connecting, connected := context.WithTimeout(ctx, openingTime)
	o.sessions.Go(func() {
		if replaced != nil {
			replaced.close(errLayersChanged)
		}
		o.publish(ctx, first, connected)
	})
	o.sessions.Go(func() {
		// Only the first session gets the opening keyframe, so that two origins do not both put the stream on air.
		<-connecting.Done()
		o.release()
		select {
		case <-o.keyed:
		case <-ctx.Done():
		}
		if o.awaitSecondOrigin(ctx) {
			o.publish(ctx, second, func() {})
		}
	})
}

// close ends the sessions. The cause is io.EOF if the encoder has ended its feed on purpose.
func (o *output) close(cause error) {
	o.stop(cause)
	o.sessions.Wait()
}

// awaitSecondOrigin spares a fleet of one origin the standby's offers, whose refusals would set off its alerts.
func (o *output) awaitSecondOrigin(ctx context.Context) bool {
	for {
		if origins, _ := o.doors.check(ctx, o.stream, o.token); origins > 1 {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(originPoll):
		}
	}
}

// publish keeps one session open until the context ends, or the fleet refuses it for good.
func (o *output) publish(ctx context.Context, r role, connected func()) {
	for {
		anyLeft, err := o.runPublisher(ctx, r, connected)
		switch {
		case ctx.Err() != nil:
			return
		case !anyLeft:
			o.fail(err)
			return
		case !disprovedByTwin(err):
			o.log.Error("a session cannot be opened again, so the stream now depends on one origin", "session", r.String(), "error", err)
			return
		}
		o.log.Warn("a session has been refused, and will be opened again", "session", r.String(), "error", err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(originPoll):
		}
	}
}

// disprovedByTwin reports whether a refusal cannot be for good while the other session lives. That shows that the feed
// is within the limits by now, and that a refusal without a reason was a proxy's.
func disprovedByTwin(err error) bool {
	refused, ok := errors.AsType[*dial.RefusedError](err)
	return ok && refused.Reason == "" || err != nil && refusalOf(err).Reason == signal.TooLarge
}

// runPublisher returns once a role's publisher has stopped, and reports whether the other role has one.
func (o *output) runPublisher(ctx context.Context, r role, connected func()) (anyLeft bool, _ error) {
	config, log := o.config(r), &sessionLog{log: o.log.With("session", r.String()), losses: rate.NewLimiter(rate.Every(warningInterval), 3), count: o.open}
	config.Observer = log
	defer log.become(sessionEnded)
	publisher, err := publish.Dial(ctx, config, true)
	if err == nil {
		defer func() { hangUp(publisher, context.Cause(ctx)) }()
		o.set(r, publisher)
		connected()
		select {
		case <-ctx.Done():
		case <-publisher.Done():
		}
		err = publisher.Err()
	}
	return o.set(r, nil), err
}

// hangUp tells the origin whether the stream has ended on purpose, since any other end should raise an alert.
func hangUp(publisher *publish.Publisher, cause error) {
	if errors.Is(cause, io.EOF) && !errors.Is(cause, feed.ErrNoGoodbye) {
		publisher.Close()
	} else {
		publisher.Fail()
	}
}

// config describes a session. It does not say encoder=own, since the two sessions share an encoder.
// Neither needs a permit to ask it, though: RTMP and SRT carry no keyframe requests, and the offer says so.
// It always offers audio, which can then begin at any time.
func (o *output) config(r role) publish.Config {
	label := func(r role) []string { return []string{o.id + "-" + r.String()} }
	query := url.Values{"priority": {strconv.Itoa(o.priority)}, "label": label(r), "apart-from": label(second - r), "twins": {o.twins}}
	if o.trail != "" {
		query.Set("trail", o.trail)
	}
	config := publish.Config{
		Endpoint: endpoint(o.doors.urls[0], o.stream) + "?" + query.Encode(), Doors: o.doors.urls[1:], Signaller: o.doors.signaller(o.token),
		Codec: media.H264, Audio: true, Deaf: true, Options: dial.Options{Wire: dial.SegmentedWire},
	}
	for layer, codec := range o.layers {
		config.Layers = append(config.Layers, publish.Layer{RID: strconv.Itoa(layer), Codec: codec})
	}
	return config
}

// set notes a role's publisher, and reports whether either role has one.
func (o *output) set(r role, publisher *publish.Publisher) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.publishers[r] = publisher
	return o.publishers != [roles]*publish.Publisher{}
}

// release sends the opening media if there is a session for it, and otherwise drops it.
func (o *output) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, write := range o.opening {
		o.send(write)
	}
	o.holding, o.opening = false, nil
}

func (o *output) writeVideo(layer int, pts time.Duration, frame *media.Frame) {
	o.write(func(s *publish.Session) { s.WriteVideo(layer, o.epoch.Add(pts), frame.Key, frame.Payloads) })
	o.noteKeyframe()
}

func (o *output) writeAudio(pts time.Duration, packet []byte) {
	o.write(func(s *publish.Session) { s.WriteAudio(o.epoch.Add(pts), packet) })
	if len(o.layers) == 0 {
		o.noteKeyframe()
	}
}

func (o *output) noteKeyframe() { o.keyedOnce.Do(func() { close(o.keyed) }) }

func (o *output) write(write func(*publish.Session)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.holding {
		o.opening = append(o.opening, write)
	} else {
		o.send(write)
	}
}

// send is called with mu held.
func (o *output) send(write func(*publish.Session)) {
	for _, publisher := range o.publishers {
		if publisher == nil {
			continue
		}
		if session := publisher.Session(); session != nil {
			write(session)
		}
	}
}

// sessionLog is a publish.Observer that logs when a session opens and is lost, and counts it while it is open.
type sessionLog struct {
	log    *slog.Logger
	losses *rate.Limiter // each failed attempt to open it again counts as one
	count  *atomic.Int64

	mu    sync.Mutex
	state sessionState
}

type sessionState uint8

const (
	sessionDown sessionState = iota
	sessionOpen
	sessionEnded
)

func (l *sessionLog) become(state sessionState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.state == sessionEnded, l.state == state:
		return
	case state == sessionOpen:
		l.count.Add(1)
	case l.state == sessionOpen:
		l.count.Add(-1)
	}
	l.state = state
}

func (l *sessionLog) Published(origin string) {
	l.become(sessionOpen)
	l.log.Info("a session is open", "origin", origin)
}

func (l *sessionLog) Lost(err error) {
	l.become(sessionDown)
	if l.losses.Allow() {
		l.log.Warn("a session is down, and will be opened again", "error", err)
	}
}

func (l *sessionLog) KeyframeRequested(mono.Time, int) {}
func (l *sessionLog) NACKed(int)                       {}
func (l *sessionLog) Sent(int)                         {}
