// Package placement finds a node for an offer. Front doors hint and nodes
// decide, so a wrong guess costs one more call and never a refusal.
package placement

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// A door repeats only so many offers because a node is slow or busy. The burst covers all that are
	// under way when one pauses. When all are busy, repeats would crowd out the offers themselves.
	repeatsPerSecond, repeatBurst = 50, 300
)

// Config describes the nodes of one role.
type Config struct {
	Role string // names them in refusals
	// Candidates returns a bounded sample of the nodes, which the caller may change.
	Candidates func() []Candidate
	// Count returns how many nodes the sample is of.
	Count func() int
	// Probe asks a node for its load.
	Probe func(ctx context.Context, node string) (signal.Load, error)
	// Unaccounted reports whether a node might have room although no hint says so, because the door has lost its feed.
	Unaccounted func(node string) bool
	// FedAt returns when the source of the hints last reached an origin. It is nil if there are no hints.
	FedAt func() mono.Time
	// Credited says that the nodes give out credits. Until one has given some, it is sent one offer at a time.
	Credited bool
	Log      *slog.Logger
}

// Pool places offers on the nodes of one role. It is safe for concurrent use.
type Pool struct {
	config    Config
	ledger    ledger
	replyTime replyTime
	verdicts  map[bool]*verdict // by Moved
	turns     map[bool]*turns   // likewise
	repeats   *rate.Limiter
	probes    singleflight.Group
	complain  rate.Sometimes
}

// NewPool returns a pool that knows nothing yet.
func NewPool(config Config) *Pool {
	if config.FedAt == nil {
		config.FedAt = func() mono.Time { return 0 }
	}
	return &Pool{
		config:   config,
		ledger:   ledger{entries: map[string]*entry{}, credited: config.Credited},
		turns:    map[bool]*turns{false: {}, true: {longest: longestMoverTurn}},
		verdicts: map[bool]*verdict{false: newVerdict(), true: newVerdict()},
		repeats:  rate.NewLimiter(repeatsPerSecond, repeatBurst),
		complain: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Reply is a node's answer to an offer. Its Load is set even if the node refused.
type Reply struct {
	Grant signal.Grant
	ETag  string
	Load  signal.Load
	// Needs is what the viewer's lowest layers take of an edge's room. It is zero if the edge does not have the streams.
	Needs signal.Rate `codec:",omitempty"`
}

// Offer is a request for a session, and the ways to make it.
type Offer struct {
	Prefer string   // a node to ask first
	Avoid  string   // a node to ask only if no other will do
	Doubts []string // nodes that the client could not reach a moment before that
	Abroad bool     // nodes in other zones come before those in the door's own
	Moved  bool     // the client may use the seats that are kept for moved viewers
	// Stumbled says that the client is a newcomer whose last session brought no picture.
	Stumbled bool
	// MayRetry says that the client's last try was some seconds ago, so those nodes may be reached again.
	MayRetry bool
	// Homes are the edges that have the audience which the viewer belongs to, and their substitutes. They have ranks, and no hints.
	Homes []Candidate
	// Towards are edges that come before all others while they have room, in whichever zone. The emptiest of them is asked.
	Towards []Candidate
	// Replaces says that the client has a seat on the preferred node, and AsksAgain that it can do without a reservation.
	Replaces, AsksAgain bool
	// Returns says that the client was given a turn, and has waited for it.
	Returns bool
	// Came is when the offer reached the machine, if that was before Place. All its time limits count from then.
	Came mono.Time
	// Subject names what is asked for, and Caller who asks. Offers that wait for credit are told apart by them.
	Subject, Caller string
	// Ask makes the offer to one node. It returns a *signal.Refusal if the node says no.
	Ask func(ctx context.Context, node string) (Reply, error)
	// Undo ends a session that is not needed after all.
	Undo func(node, session string)

	known          *subject
	unlikely       bool // a node has lately refused its streams
	ranked, repeat bool // it has been in a line; its caller already had an offer there. The ledger's lock guards them
}

// deadline returns when the offer may wait in no line any more.
// A newcomer who has just failed to reach an edge has spent most of the time in which it is owed a picture or a reason.
func (o *Offer) deadline() mono.Time {
	if o.Stumbled && !o.MayRetry {
		return o.Came.Add(secondWait)
	}
	return o.Came.Add(signal.LongestInLine)
}

// Place returns the node that took the offer, or else a *signal.Refusal, which may be wrapped in an *OutOfReach.
func (p *Pool) Place(ctx context.Context, offer Offer) (node string, reply Reply, err error) {
	offer.Came = cmp.Or(offer.Came, mono.Now())
	p.ledger.recall(mono.Now(), &offer)
	if offer.Returns {
		p.turns[offer.Moved].noteReturn(mono.Now())
	}
	if node, reply, err = p.place(ctx, &offer); isQueued(signal.AsRefusal(err)) {
		now := mono.Now()
		err = p.turns[offer.Moved].next(now, *signal.AsRefusal(err), func() float64 { return p.ledger.joinRate(now, offer.Moved) })
	}
	return node, reply, err
}

func (p *Pool) place(ctx context.Context, offer *Offer) (node string, reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter-mono.Now().Sub(offer.Came))
	defer cancel()
	s, began := p.newSearch(offer), mono.Now()
	for _, name := range p.ledger.dueProbes(began, s.candidates) {
		go p.probe(name)
	}
	if offer.Prefer == "" && !p.ledger.anyHasRoom(began, s.candidates, offer, "") {
		if refusal := p.sharedRefusal(began, offer); refusal != nil {
			return "", Reply{}, refusal
		}
	}
	if node, reply, err = s.run(ctx); p.missedRestart(err) {
		s = p.newSearch(offer)
		node, reply, err = s.run(ctx)
	}
	p.conclude(mono.Now(), offer, err)
	if err == nil || signal.AsRefusal(err).Reason != signal.Full || s.unpolled <= 0 {
		return node, reply, err
	}
	if err = p.confirmFull(ctx, began, offer, err); err != nil {
		return "", Reply{}, err
	}
	node, reply, err = p.newSearch(offer).run(ctx)
	p.conclude(mono.Now(), offer, err)
	return node, reply, err
}

func (p *Pool) newSearch(offer *Offer) *search {
	s := &search{
		pool: p, offer: *offer, hedgeAfter: p.replyTime.hedgeAfter(), creditBy: mono.Now().Add(creditWait),
		asked: map[string]bool{}, far: map[string]bool{}, waiting: map[string]mono.Time{},
		outcomes: make(chan outcome), over: make(chan struct{}),
	}
	s.candidates = withHomes(p.config.Candidates(), slices.Concat(offer.Towards, offer.Homes))
	if i := slices.IndexFunc(s.candidates, func(c Candidate) bool { return c.Own }); i >= 0 {
		s.own = s.candidates[i].Name
	}
	for _, c := range s.candidates {
		if !c.Near {
			s.far[c.Name] = true
		}
	}
	s.left = find(s.candidates, offer.Avoid)
	s.shun()
	return s
}

// probe brings the ledger up to date on one node. Probes that overlap are one
// call, so a crowd at a full fleet costs the nodes little.
func (p *Pool) probe(node string) {
	<-p.probes.DoChan(node, func() (any, error) {
		sentAt := mono.Now()
		ctx, cancel := context.WithTimeout(context.Background(), p.ledger.probeWithin(sentAt, node))
		defer cancel()
		if load, err := p.config.Probe(ctx, node); p.hasAnswered(node, err) {
			p.ledger.probed(mono.Now(), node, sentAt, load)
		}
		return nil, nil
	})
}

// probeAll probes the nodes together, and closes the channel when it is done.
func (p *Pool) probeAll(nodes []string) <-chan struct{} {
	var probes sync.WaitGroup
	for _, node := range nodes {
		probes.Go(func() { p.probe(node) })
	}
	done := make(chan struct{})
	go func() {
		probes.Wait()
		close(done)
	}()
	return done
}

// hasAnswered reports whether a node answered a call, and records it if not.
func (p *Pool) hasAnswered(node string, err error) bool {
	if err == nil || signal.IsRefusal(err) {
		return true
	}
	p.ledger.failed(mono.Now(), node, err)
	p.complain.Do(func() { p.config.Log.Warn("a node does not answer; others are used", "error", err) })
	return false
}
