package publish

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/retry"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// originSilence is how long a Spillway origin, which sends RTCP ten times a second, may
	// send none. It keeps the gap at an origin's death under a second. A false alarm costs
	// at most a keyframe, since the old session goes on sending until the next is up.
	originSilence = 400 * time.Millisecond
	// After originDoubt, when a report has been missed, the front doors are asked whether the origin has ended. That is done once in doubtEvery.
	originDoubt, doubtEvery = 200 * time.Millisecond, 2 * time.Second
	// originDeafness is how long its reports may show nothing new before the path up to it counts
	// as cut. It must outlast a reportInterval, since a paused sender sends nothing else.
	originDeafness = 1500 * time.Millisecond
	// serverSilence is how long any server may leave ICE checks unanswered. Other servers report
	// once a second or less, and have no second origin to turn to, so haste would gain nothing.
	serverSilence = 3 * time.Second
	watchInterval = 50 * time.Millisecond

	reportInterval = time.Second

	// A session that is lost sooner than steadyAfter counts as a failure, and is backed off from.
	steadyAfter = 3 * time.Second
	// endingWithin is how long an origin that has closed a session is given to say why.
	endingWithin = time.Second
)

// ErrClosed is the Err of a publisher that was closed or abandoned.
var ErrClosed = errors.New("the publisher is closed")

var errUnheard = errors.New("the origin no longer hears this sender")

// Publisher keeps a stream published. Any goroutine may use it.
type Publisher struct {
	config   Config
	current  atomic.Pointer[Session]
	life     context.Context
	end      context.CancelCauseFunc
	farewell atomic.Pointer[func(*dial.Conn)] // ends the last session, if not by Close
	stopped  chan struct{}

	// Whoever is connecting owns these: Dial, and after it the goroutine in run or its search.
	doors      dial.Doors
	path       string
	query      url.Values
	policy     *retry.Policy
	shortLived int           // sessions in a row that failed to connect, or were lost before steadyAfter
	unreached  []string      // the origins that have failed since a session last connected, oldest first
	resume     string        // from the first session at a Spillway origin: it shows that later ones are no new sender's
	beganAt    time.Time     // by the wall clock, which also runs while the machine sleeps
	retrying   bool          // an offer has been sent
	foreign    bool          // the server is known not to be Spillway
	transit    time.Duration // how long the last offer that was held up took; later ones count that as time waited
	lowered    bool          // transit has once proved too long
}

// Dial publishes a stream. It tries each front door once, or until ctx ends if it is patient;
// a refusal that waiting cannot cure ends it either way. Later sessions it makes by itself.
func Dial(ctx context.Context, config Config, patient bool) (*Publisher, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	p := &Publisher{config: config, stopped: make(chan struct{}), policy: retry.New(rand.Float64), beganAt: time.Now().Round(0)}
	p.policy.OneOfferADoor = true // another server may take a second offer for a second sender
	p.policy.Sender = true
	var err error
	if p.doors, p.path, p.query, err = dial.ParseEndpoint(config.Endpoint, "/whip/", config.Doors); err != nil {
		return nil, err
	}
	p.policy.Home, p.foreign = p.doors.Home(), !strings.HasPrefix(p.path, "/whip/")
	first, err := p.find(ctx, patient)
	if err != nil {
		return nil, err
	}
	if !p.query.Has("priority") { // a standby's is there to keep it apart from the others
		p.query.Del("origin") // the first choice has had its turn
	}
	p.life, p.end = context.WithCancelCause(context.Background())
	p.announce(first)
	go p.run(first)
	return p, nil
}

// Session returns the session to write to, or nil between two. One that only seems lost stays until the next
// is up, since a sender that hears nothing may still be heard.
func (p *Publisher) Session() *Session { return p.current.Load() }

// Err returns nil until the publisher has ended: by Close, by a refusal that waiting cannot cure,
// or because another sender has replaced it.
func (p *Publisher) Err() error { return context.Cause(p.life) }

// Done is closed once Err is not nil.
func (p *Publisher) Done() <-chan struct{} { return p.life.Done() }

// Close ends the publication and tells the server, waiting a second at most.
func (p *Publisher) Close() {
	p.end(ErrClosed)
	<-p.stopped
}

// Fail is Close for a Spillway origin, which is told that the stream has not ended on purpose.
func (p *Publisher) Fail() { p.closeBy((*dial.Conn).Fail) }

// Abandon ends the publication without a word to the server, as a crash would.
func (p *Publisher) Abandon() { p.closeBy((*dial.Conn).Abandon) }

func (p *Publisher) closeBy(farewell func(*dial.Conn)) {
	p.farewell.Store(&farewell)
	p.Close()
}

func (p *Publisher) announce(c connection) {
	p.current.Store(c.session)
	if p.config.Began != nil {
		p.config.Began()
	}
	p.config.Observer.Published(c.conn.Grant.Node)
}

func (p *Publisher) run(c connection) {
	defer close(p.stopped)
	for {
		next, err := p.serve(c)
		refusal, _ := errors.AsType[*dial.RefusedError](err)
		drained := refusal != nil && signal.Reason(refusal.Reason) == signal.Draining
		if p.shortLived++; drained || time.Since(c.session.began) > steadyAfter {
			p.shortLived = 0
		}
		if err != nil {
			p.current.Store(nil)
			if p.life.Err() != nil {
				p.hangUp(c.conn)
				return
			}
			p.config.Observer.Lost(err)
			if !isFinal(err) {
				next, err = p.find(p.life, true)
			}
		}
		if err == nil {
			p.announce(next)
		}
		go c.conn.Close() // its server may take the whole second to not answer
		if c = next; err != nil {
			p.end(err)
			return
		}
	}
}

// ending returns the reason that a Spillway origin gives for having closed a session, or else err.
func (p *Publisher) ending(conn *dial.Conn, err error) error {
	if conn.Grant.Node == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(p.life, endingWithin)
	defer cancel()
	if refusal := p.config.Signaller.Ending(ctx, conn.Grant.Location, p.doors); refusal != nil {
		return refusal
	}
	return err
}

func (p *Publisher) hangUp(conn *dial.Conn) {
	if farewell := p.farewell.Load(); farewell != nil {
		(*farewell)(conn)
	} else {
		conn.Close()
	}
}

// serve answers feedback and sends reports. When the session seems lost it goes on doing so, and looks
// for the next meanwhile. It returns that once it is up, or else the error that has ended this one.
// A refusal of the next does not end this one, which the origin may be hearing all the while.
func (p *Publisher) serve(c connection) (connection, error) {
	watch, reports := time.NewTicker(watchInterval), time.NewTicker(reportInterval)
	defer watch.Stop()
	defer reports.Stop()
	var next search
	defer next.stop()
	// Silence is counted in ticks, which a stall of this process drops: it must not look like the origin's.
	var silence, deafness time.Duration
	var lost bool
	var inquiry inquiry
	var refused error // why there will be no next session
	origin, done := c.conn.Grant.Node, c.conn.Done()
	for {
		var trouble error
		var heard bool
		select {
		case feedback := <-c.conn.Feedback():
			if silence, inquiry.ended, heard = 0, nil, c.session.receive(feedback); heard {
				deafness = 0
			}
		case <-inquiry.ended:
			trouble = dial.ErrSilent
		case <-watch.C:
			silence, deafness = silence+watchInterval, deafness+watchInterval
			switch {
			case origin == "": // not Spillway
				if heard = c.conn.Silence() < serverSilence; !heard {
					trouble = dial.ErrSilent
				}
			case silence >= originSilence+c.session.stagger:
				trouble = dial.ErrSilent
			case deafness >= max(originDeafness, originSilence+c.session.stagger):
				trouble = errUnheard
			case silence >= originDoubt+c.session.stagger && !lost && time.Since(inquiry.began) >= doubtEvery:
				inquiry = p.inquire(c.conn)
			}
		case <-reports.C:
			c.session.sendReports()
		case <-done:
			if done, trouble = nil, c.conn.Err(); !errors.Is(trouble, dial.ErrSilent) {
				next.stop()
				return connection{}, p.ending(c.conn, trouble)
			}
		case o := <-next.found:
			if next = (search{}); o.err == nil || dismisses(o.err) {
				return o.connection, o.err
			}
			refused = o.err
			p.config.Observer.Lost(refused)
		case <-p.life.Done():
			return connection{}, p.Err()
		}
		switch {
		case refused != nil && done == nil:
			return connection{}, refused
		case heard && lost && done != nil:
			next.stop()
			lost, refused, p.unreached = false, nil, nil
			p.config.Observer.Published(origin)
		case trouble != nil && !lost:
			if !p.query.Has("origin") { // a standby's own origin gets another chance
				p.avoid(origin)
			}
			p.config.Observer.Lost(trouble)
			lost, next = true, p.search()
		}
	}
}

// inquiry asks the front doors about a silent origin. It also opens the connection that the next offer will take.
type inquiry struct {
	began time.Time
	ended chan struct{} // gets a value if the origin has
}

func (p *Publisher) inquire(conn *dial.Conn) inquiry {
	ended, doors := make(chan struct{}, 1), p.doors
	go func() {
		ctx, cancel := context.WithTimeout(p.life, endingWithin)
		defer cancel()
		if p.config.Signaller.Lost(ctx, conn.Grant.Location, doors) {
			ended <- struct{}{}
		}
	}()
	return inquiry{time.Now(), ended}
}

type outcome struct {
	connection
	err error
}

// search is the looking for another session, while one may still be heard. The zero search is none.
type search struct {
	found  chan outcome
	cancel context.CancelFunc
}

func (p *Publisher) search() search {
	ctx, cancel := context.WithCancel(p.life)
	found := make(chan outcome, 1)
	go func() {
		defer cancel()
		c, err := p.find(ctx, true)
		found <- outcome{c, err}
	}()
	return search{found, cancel}
}

// stop returns once the search has let go of the publisher's doors.
func (s *search) stop() {
	if s.found == nil {
		return
	}
	s.cancel()
	if o := <-s.found; o.err == nil {
		go o.conn.Close()
	}
	*s = search{}
}
