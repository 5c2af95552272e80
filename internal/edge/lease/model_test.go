package lease

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/mono"
)

// The model is one session, its three edges and an arbiter, which run the package's own types. The search tries every
// enabled step in every state, breadth first, until it finds no new state. Only a few kinds of step are limited in number.
//
// No step is ever forced. A node that is killed or paused is one that takes no step, for good or for a while, and a cut is
// a row of lost calls. Either side may claim a pact at any moment, which covers every choice of timeouts. A call may
// succeed, lose its reply, or have its request or its reply held up and delivered at any later time, even repeatedly.

var (
	mostTerms   = flag.Int("terms", 1, "how often the model's clock may advance")
	mostSends   = flag.Int("sends", 3, "how often its edges may send")
	mostPacts   = flag.Int("pacts", 0, "how many pacts they may open (default: a few small mixes of pacts and mishaps)")
	mostMishaps = flag.Int("mishaps", 1, "how many restarts, lost replies and delayed calls there may be, with -pacts")
)

// allowance is how many more steps of each limited kind a run may take.
type allowance struct{ terms, sends, pacts, mishaps int }

const edges = 1 + MaxBackups

// pairs lists the owner and the backup of each possible pact. A session only moves to a later edge.
var pairs = [...]struct{ owner, backup int }{{0, 1}, {0, 2}, {1, 2}}

type edge struct {
	self   Process
	owns   bool
	sealed uint64
	budget Budget
	hold   Hold
	start  mono.Time // it sends only frames that the origin got at this time or later
}

type callKind uint8

const (
	noCall callKind = iota
	renewal
	ownerClaim
	backupClaim
)

// call is a request, and once it is served, its reply too.
type call struct {
	kind    callKind
	pair    int
	caller  Process
	renewal Renewal
	sentAt  mono.Time
	limit   uint64 // zero if the session has no part in it
	handed  bool

	served, spent bool
	answer        Answer
	winner        Process
}

type model struct {
	flaw     flaw
	left     allowance
	now      mono.Time
	edges    [edges]edge
	owners   [len(pairs)]Owner
	backups  [len(pairs)]Backup
	arbiter  Process
	verdicts [len(pairs)]Arbiter
	delayed  call

	// What each edge has put on the wire. A frame is named by the time at which the origin got it.
	wire [edges]struct {
		firstIndex, endIndex  uint64
		firstFrame, lastFrame mono.Time
	}
}

// flaw is a rule that the model breaks on purpose, to show that the search would notice.
type flaw uint8

const (
	sound flaw = iota
	ignoresPacketLease
	ignoresTerm
	startsAtOnce
	restartsUnderOldName
	needsNoArbiter
	sendsAfterHandOver
)

func newModel(f flaw, left allowance) model {
	m := model{flaw: f, left: left, now: mono.Start, arbiter: 4}
	for i := range m.edges {
		m.edges[i].self = Process(i + 1)
	}
	m.edges[0].owns = true
	return m
}

// violation says which invariant the wire breaks, if any.
func (m *model) violation() string {
	for _, p := range pairs {
		switch earlier, later := m.wire[p.owner], m.wire[p.backup]; {
		case earlier.endIndex == 0 || later.endIndex == 0:
		case later.firstIndex < earlier.endIndex+fence:
			return "an index is used twice, or inside the fence"
		case later.firstFrame <= earlier.lastFrame:
			return "a frame is repeated or out of order"
		}
	}
	return ""
}

// send has an edge send all that it may: every packet of its lease, and every frame from its start until now.
func (m *model) send(i int) {
	e, w := &m.edges[i], &m.wire[i]
	for p := range pairs {
		if o := &m.owners[p]; o.State() != None && o.Pact() == e.budget.Pact() && m.now >= o.SendUntil() && m.flaw != ignoresTerm {
			return
		}
	}
	end := e.sealed + Span
	if m.flaw != ignoresPacketLease {
		end = min(end, e.budget.Limit())
	}
	if !e.owns || m.now < e.start || end <= e.sealed {
		return
	}
	if w.endIndex == 0 {
		w.firstIndex, w.firstFrame = e.sealed, e.start
	}
	m.left.sends--
	e.sealed, w.endIndex, w.lastFrame = end, end, m.now
}

func (m *model) enrol(p int) {
	e, o := &m.edges[pairs[p].owner], &m.owners[p]
	if !e.owns && o.State() == None {
		return // a pact that never held the session changes nothing
	}
	if o.State() != Open {
		m.left.pacts--
	}
	o.Open(m.now, e.self, m.edges[pairs[p].backup].self, m.arbiter)
	if e.owns && e.budget.Limit() == Unlimited {
		e.budget.Enrol(o.Pact(), e.sealed)
	}
}

var requests = [...]string{"renews the term", "renews both leases", "asks for release", "hands over", "owner claims", "backup claims"}

// request makes one of the requests, or returns no call if that is not possible now.
func (m *model) request(p int, what string) call {
	e, o, b := &m.edges[pairs[p].owner], &m.owners[p], &m.backups[p]
	if what == "backup claims" {
		if b.ClaimAt() == mono.Never {
			return call{}
		}
		return call{kind: backupClaim, pair: p, caller: b.Pact().Backup, renewal: Renewal{Pact: b.Pact()}}
	}
	if o.State() != Open {
		return call{}
	}
	c := call{kind: renewal, pair: p, caller: e.self, renewal: o.Renewal(), sentAt: m.now}
	switch what {
	case "owner claims":
		c.kind, c.sentAt = ownerClaim, 0
	case "asks for release":
		c.renewal.Release = true
	case "renews both leases", "hands over":
		if !e.owns || e.budget.Pact() != o.Pact() {
			return call{}
		}
		c.limit, c.handed = e.budget.Ask(e.sealed), what == "hands over"
		e.owns = !c.handed || m.flaw == sendsAfterHandOver
	}
	return c
}

func (m *model) serve(c call) call {
	pact := c.renewal.Pact
	if c.served = true; c.kind != renewal {
		if c.winner = m.verdicts[c.pair].Claim(m.arbiter, pact, c.caller); m.flaw == needsNoArbiter {
			c.winner = c.caller
		}
		return c
	}
	e := &m.edges[pairs[c.pair].backup]
	var won Inheritance
	c.answer, won = m.backups[c.pair].Renew(m.now, e.self, c.renewal)
	m.inherit(e, won)
	if c.answer == Granted && c.limit != 0 && e.hold.Raise(pact, c.limit) && c.handed {
		m.inherit(e, Inheritance{pact, m.now + 1}) // a call takes some time, which the model's clock does not show
	}
	c.spent = e.hold.Spent()
	return c
}

func (m *model) inherit(e *edge, won Inheritance) {
	if sealed, ok := e.hold.Inherit(won.Pact); ok {
		if e.owns, e.sealed, e.start = true, sealed, won.StoppedAt; m.flaw == startsAtOnce {
			e.start = m.now
		}
	}
}

func (m *model) reply(c call) {
	e, o, pact := &m.edges[pairs[c.pair].owner], &m.owners[c.pair], c.renewal.Pact
	switch c.kind {
	case backupClaim:
		m.inherit(&m.edges[pairs[c.pair].backup], m.backups[c.pair].Decided(pact, c.winner))
	case ownerClaim:
		o.Decided(pact, c.winner)
	default:
		if o.Answered(pact, c.sentAt, c.answer); c.answer == Granted && c.spent {
			e.budget.Free(pact)
		} else if c.answer == Granted {
			e.budget.Grant(pact, c.limit)
		}
	}
	m.settle(c.pair)
}

// settle applies the outcome of a pact to the owner's session.
func (m *model) settle(p int) {
	switch e, o := &m.edges[pairs[p].owner], &m.owners[p]; {
	case o.State() == Won:
		e.budget.Free(o.Pact())
	case o.State() == Lost && e.budget.Pact() == o.Pact():
		e.owns = false
	}
}

// restart empties a node's memory. The node after the last edge is the arbiter.
func (m *model) restart(i int) {
	m.left.mishaps--
	self := Process(11 + i)
	if m.flaw == restartsUnderOldName {
		self = Process(1 + i)
	}
	if i == edges {
		if m.arbiter < 10 {
			m.arbiter, m.verdicts = self, [len(pairs)]Arbiter{}
		}
		return
	}
	if m.edges[i].self > 10 {
		return // once is enough: the new process never has the session
	}
	m.edges[i] = edge{self: self}
	m.edges[i].hold.Drop()
	for p, pair := range pairs {
		switch i {
		case pair.owner:
			m.owners[p] = Owner{}
		case pair.backup:
			m.backups[p] = Backup{}
		}
	}
}

type step struct {
	name string
	do   func(*model)
}

func allSteps() (steps []step) {
	add := func(name string, do func(*model)) { steps = append(steps, step{name, do}) }
	add("a term passes", func(m *model) { m.left.terms--; m.now = m.now.Add(Term) })
	add("the arbiter restarts", func(m *model) { m.restart(edges) })
	for i := range edges {
		add(fmt.Sprint(i, " sends"), func(m *model) { m.send(i) })
		add(fmt.Sprint(i, " restarts"), func(m *model) { m.restart(i) })
		if i > 0 {
			add(fmt.Sprint(i, " drops its hold"), func(m *model) { m.left.mishaps--; m.edges[i].hold.Drop() })
		}
	}
	fates := []struct {
		name string
		do   func(*model, call)
	}{
		{"", func(m *model, c call) { m.reply(m.serve(c)) }},
		{", reply lost", func(m *model, c call) { m.left.mishaps--; m.serve(c) }},
		{", reply delayed", func(m *model, c call) { m.left.mishaps--; m.delayed = m.serve(c) }},
		{", request delayed", func(m *model, c call) { m.left.mishaps--; m.delayed = c }},
	}
	add("the delayed reply arrives", func(m *model) {
		if m.delayed.served {
			m.reply(m.delayed)
		}
	})
	for _, fate := range fates[:3] {
		add("the delayed request arrives"+fate.name, func(m *model) {
			if m.delayed.kind != noCall && !m.delayed.served {
				fate.do(m, m.delayed)
			}
		})
	}
	for p, pair := range pairs {
		add(fmt.Sprint(pair, " enrols"), func(m *model) { m.enrol(p) })
		add(fmt.Sprint(pair, " forfeits"), func(m *model) { m.owners[p].Forfeit(); m.settle(p) })
		for _, what := range requests {
			for _, fate := range fates {
				add(fmt.Sprint(pair, " ", what, fate.name), func(m *model) {
					if c := m.request(p, what); c.kind != noCall {
						fate.do(m, c)
					}
				})
			}
		}
	}
	return steps
}

// search returns the shortest run from a state to an unsafe one, or "" if there is none, and the number of states that it saw.
// It keeps a 64-bit hash of each state and the steps that led there, since the states themselves would not fit in memory.
func search(from model) (run string, states int) {
	steps, seed := allSteps(), maphash.MakeSeed()
	seen, frontier := map[uint64]struct{}{maphash.Comparable(seed, from): {}}, []string{""}
	at, next := new(model), new(model)
	for len(frontier) > 0 {
		var reached []string
		for _, path := range frontier {
			*at = from
			for _, i := range []byte(path) {
				steps[i].do(at)
			}
			for i, s := range steps {
				*next = *at
				if s.do(next); *next == *at || min(next.left.terms, next.left.sends, next.left.pacts, next.left.mishaps) < 0 {
					continue
				}
				hash := maphash.Comparable(seed, *next)
				if _, ok := seen[hash]; ok {
					continue
				}
				longer := append([]byte(path), byte(i))
				if seen[hash], reached = struct{}{}, append(reached, string(longer)); next.violation() != "" {
					var names []string
					for _, i := range longer {
						names = append(names, steps[i].name)
					}
					return strings.Join(names, "; ") + ": " + next.violation(), len(seen)
				}
			}
		}
		frontier = reached
	}
	return "", len(seen)
}

// after returns the state that some named steps lead to.
func after(names ...string) model {
	m, steps := newModel(sound, allowance{}), allSteps()
	for _, name := range names {
		steps[slices.IndexFunc(steps, func(s step) bool { return s.name == name })].do(&m)
	}
	return m
}

func TestNoInterleavingReusesAnIndexOrRepeatsAFrame(t *testing.T) {
	mixes := [][2]int{{1, 1}, {2, 0}}
	if *mostPacts > 0 {
		mixes = [][2]int{{*mostPacts, *mostMishaps}}
	}
	for _, mix := range mixes {
		left := allowance{*mostTerms, *mostSends, mix[0], mix[1]}
		run, states := search(newModel(sound, left))
		if t.Logf("%+v: %d states", left, states); run != "" {
			t.Error(run)
		}
	}
}

func TestTheSearchFindsEachBrokenRule(t *testing.T) {
	for f := sound + 1; f <= sendsAfterHandOver; f++ {
		run, _ := search(newModel(f, allowance{1, 3, 1, 1}))
		if t.Logf("flaw %d: %s", f, run); run == "" {
			t.Errorf("flaw %d goes unnoticed", f)
		}
	}
}

func TestASessionSurvivesTheLossOfAnyOneNode(t *testing.T) {
	playing := []string{"{0 1} enrols", "{0 1} renews both leases", "0 sends"}
	for name, c := range map[string]struct {
		steps  []string
		sender int
	}{
		"the owner":   {[]string{"a term passes", "{0 1} backup claims"}, 1},
		"the backup":  {[]string{"1 restarts", "{0 1} owner claims", "a term passes"}, 0},
		"the arbiter": {[]string{"the arbiter restarts", "{0 1} asks for release", "a term passes"}, 0},
		"two owners in turn": {[]string{
			"{0 1} backup claims", "{1 2} enrols", "{1 2} renews both leases", "a term passes", "{1 2} backup claims",
		}, 2},
		"the verdict": {[]string{
			"{0 1} backup claims, reply lost", "{0 1} owner claims", "a term passes", "{0 1} enrols", "{0 1} renews the term",
		}, 1},
	} {
		m := after(slices.Concat(playing, c.steps)...)
		for i := range edges {
			if m.send(i); (m.wire[i].lastFrame == m.now) != (i == c.sender) {
				t.Errorf("after the loss of %s, only edge %d should send, but the wire shows %+v", name, c.sender, m.wire)
			}
		}
	}
}
