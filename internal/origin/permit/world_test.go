package permit

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	step        = 10 * time.Millisecond
	callTimeout = 2 * time.Second
)

// world is some nodes and one encoder, in virtual time. It fails the test if two requests reach the encoder under 2 s apart.
type world struct {
	t      *testing.T
	seed   int
	random *rand.Rand
	now    mono.Time
	events map[mono.Time][]func()

	nodes  []*node // the voters first
	voters int
	delay  func() time.Duration // of a message between nodes
	loss   float64

	sessions []*session
	askedAt  mono.Time
}

type node struct {
	world       *world
	list        List
	peer        *Peer // nil while it is down
	side        int   // it hears only nodes on the same side
	deaf        bool
	pausedUntil mono.Time
}

// session is one of the encoder's connections. It is a Checker.
type session struct {
	node     *node
	peer     *Peer
	asker    *Asker
	firstAt  mono.Time
	due      bool
	lone     bool
	closed   bool // by the sender
	silent   bool // it answers no checks
	trip     time.Duration
	heldTill mono.Time // its path delivers nothing before
	lastAt   mono.Time // when the latest packet on that path arrives
	check    int
	checking bool
	requests int // that have arrived
}

func eachSeed(t *testing.T, seeds int, scenario func(*world)) {
	t.Parallel()
	for seed := range testkit.Seeds(seeds) {
		w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(uint64(seed), 0)), now: mono.Start, events: map[mono.Time][]func(){}}
		w.delay = func() time.Duration { return w.upTo(3 * step) }
		scenario(w)
	}
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d))).Truncate(step)
}

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		w.t.Helper()
		w.t.Fatalf("seed %d, at %v: %s", w.seed, w.now.Sub(mono.Start), fmt.Sprintf(format, args...))
	}
}

func (w *world) at(t mono.Time, do func()) {
	t = max(t, w.now.Add(step))
	w.events[t] = append(w.events[t], do)
}

// build starts the voters, and as many other nodes.
func (w *world) build(voters, others int) {
	w.voters = voters
	for i := range voters + others {
		n := &node{world: w, list: List{ID: "list", Size: voters, Self: i}}
		if i >= voters {
			n.list.Self = -1
		}
		w.nodes = append(w.nodes, n)
		n.start()
	}
}

func (n *node) start() {
	n.peer, n.pausedUntil = NewPeer(n, rand.New(rand.NewPCG(n.world.random.Uint64(), 0))), 0
}

func (n *node) running() bool { return n.peer != nil && n.world.now >= n.pausedUntil }

// tell carries one message. A paused node reads it when it wakes.
func (n *node) tell(to *node, arrive func()) {
	w := n.world
	if to != n && (to.side != n.side || to.deaf || w.random.Float64() < w.loss) {
		return
	}
	var deliver func()
	deliver = func() {
		if to.running() {
			arrive()
		} else if to.peer != nil {
			w.at(to.pausedUntil, deliver)
		}
	}
	w.at(w.now.Add(w.delay()), deliver)
}

func (n *node) Send(call Call, done func(mono.Time, Reply)) {
	w, over := n.world, false
	finish := func(reply Reply) {
		if !over {
			over = true
			done(w.now, reply)
		}
	}
	w.at(w.now.Add(callTimeout), func() { finish(Reply{}) })
	voter := w.nodes[call.To]
	n.tell(voter, func() {
		reply := voter.peer.Answer(w.now, call)
		voter.tell(n, func() { finish(reply) })
	})
}

// connect gives the encoder a connection whose keyframes are always wanted.
func (w *world) connect(n *node) *session { return w.resume(n, nil) }

// resume does so for a sender that closes an earlier session, if there is one.
func (w *world) resume(n *node, earlier *session) *session {
	s := &session{node: n, peer: n.peer, due: true, trip: w.upTo(5 * step), firstAt: w.now}
	var past signal.Past
	if earlier != nil {
		earlier.closed, s.firstAt = true, earlier.firstAt
		past = signal.Past{Session: earlier.asker.holder.First, Age: w.now.Sub(s.firstAt)}
	}
	s.asker = n.peer.NewAsker(media.StreamID{Broadcast: "cup", Stream: "game"}, past, signal.Rank{StandsBy: true})
	s.asker.Name(fmt.Sprint("session-", len(w.sessions)))
	w.sessions = append(w.sessions, s)
	return s
}

// send puts a packet on the path to the sender, which keeps its order.
func (s *session) send(arrive func()) {
	w := s.node.world
	s.lastAt = max(s.lastAt, w.now.Add(s.trip+step), s.heldTill)
	w.at(s.lastAt, func() {
		if !s.closed {
			arrive()
		}
	})
}

func (s *session) Check() {
	w, check := s.node.world, s.check
	s.checking = true
	s.send(func() {
		w.at(w.now.Add(s.trip), func() { s.checking = s.checking && (s.check != check || s.silent) })
	})
}

func (s *session) ForgetCheck()   { s.check, s.checking = s.check+1, false }
func (s *session) Checking() bool { return s.checking }

// run lets time pass. Before each request is written it calls the hook, if there is one.
func (w *world) run(d time.Duration, hooks ...func(*session)) {
	for end := w.now.Add(d); w.now < end; {
		w.now = w.now.Add(step)
		for _, do := range w.events[w.now] {
			do()
		}
		delete(w.events, w.now)
		for i, n := range w.nodes {
			if n.running() && (n.peer.remotes == nil || (w.now.Sub(mono.Start)+time.Duration(i)*step)%TickEvery == 0) {
				n.peer.Tick(w.now, n.list)
			}
		}
		for _, s := range w.sessions {
			if s.node.peer == s.peer && s.node.running() && s.asker.Step(w.now, s, s.due, !s.lone) {
				for _, hook := range hooks {
					hook(s)
				}
				s.send(s.receiveRequest)
				s.asker.Sent(w.now, s)
			}
		}
	}
}

func (s *session) receiveRequest() {
	w := s.node.world
	w.require(w.now.Sub(w.askedAt) >= 2*time.Second, "two requests came %v apart", w.now.Sub(w.askedAt))
	w.askedAt = w.now
	s.requests++
}

// requireAsked runs until a request arrives on the session, which must be within the limit.
func (w *world) requireAsked(s *session, limit time.Duration) {
	w.t.Helper()
	for before, began := s.requests, w.now; s.requests == before; w.run(step) {
		w.require(w.now.Sub(began) <= limit, "no request came in %v", limit)
	}
}

// requireUnasked runs for a time in which no request may arrive on the session.
func (w *world) requireUnasked(s *session, d time.Duration) {
	w.t.Helper()
	before := s.requests
	w.run(d)
	w.require(s.requests == before, "%d requests came", s.requests-before)
}

// holdRequest runs until a request leaves on the session, and has the path hold that for a time.
func (w *world) holdRequest(s *session, d time.Duration) {
	for held, began := false, w.now; !held; {
		w.require(w.now.Sub(began) < 10*time.Second, "no request leaves")
		w.run(step, func(asked *session) {
			if asked == s {
				held, s.heldTill = true, w.now.Add(d)
			}
		})
	}
}
