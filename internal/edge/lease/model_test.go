package lease

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
)

// The model is one session, its three edges and a panel of arbiters, which run the package's own types. The search tries every
// enabled step in every state, breadth first, until it finds no new state. Only a few kinds of step are limited in number.
//
// No step is ever forced. A node that is killed or paused is one that takes no step, for good or for a while, and a cut is
// a row of lost calls. Either side may claim a pact at any moment, which covers every choice of timeouts. A call may
// succeed, lose its reply, or have its request or its reply held up and delivered at any later time, even repeatedly.
// An owner may hand over at any moment, which covers every verdict on a proposal. An edge may be told of the session anew
// at any moment, which covers a recall and its late copies.

var (
	mostTerms   = flag.Int("terms", 1, "how often the model's clock may advance")
	mostSends   = flag.Int("sends", 3, "how often its edges may send")
	mostPacts   = flag.Int("pacts", -1, "how many pacts they may open (default: a few small mixes of pacts and mishaps)")
	mostMishaps = flag.Int("mishaps", 1, "how many restarts, lost replies and delayed calls there may be, with -pacts")
	mostHolds   = flag.Int("holds", 0, "how often an edge may be told of the session anew, with -pacts")
	fromBoth    = flag.Bool("both", false, "begin with the session in both pacts, with -pacts")
	farBackup   = flag.Bool("far", false, "put the last edge in another zone, so that its pacts' terms are twice as long, with -pacts")
	panelName   = flag.String("panel", "one", "the arbiters, with -pacts: none, one, tie, tie-breaker or zones")
)

// allowance is how many more steps of each limited kind a run may take.
type allowance struct{ terms, sends, pacts, mishaps, holds int }

const edges, arbiters, tenures = 1 + MaxBackups, 3, 6

// The arbiters are the processes 4 to 6.
var panels = map[string]*Panel{
	"none": {}, "one": {{4, false}}, "tie": {{4, false}, {5, false}}, "tie-breaker": {{4, false}, {5, false}, {6, true}},
	"zones": {{4, false}, {5, false}, {6, false}},
}

// pairs lists the owner and the backup of each possible pact. The first edge can stand by only once it has been told of the session anew.
var pairs = [...]pair{{0, 1}, {0, 2}, {1, 2}, {1, 0}}

type pair struct{ owner, backup int }

// Each owner has two pairs in a row, of which the earlier is with its first backup.
func rankOf(p int) Rank { return Rank(p % MaxBackups) }

func pairOf(owner int, r Rank) int { return MaxBackups*owner + int(r) }

type edge struct {
	self      Process
	owns      bool
	tenure    uint8 // how many migrations came before the one to this edge
	holdName  uint8
	bondNames [MaxBackups]uint8 // of its backups' holds, when it enrolled the session
	sealed    uint64
	budget    Budget
	hold      Hold
	contest   Pact            // the succession that the hold's latest lease names
	won       Inheritance     // the pact of that lease, once it has won it
	tally     [arbiters]uint8 // on the succession
	start     mono.Time       // it sends only frames that the origin got at this time or later
}

type callKind uint8

const (
	noCall callKind = iota
	renewal
	transfer
	ownerClaim
	backupClaim
	successionClaim
)

// call is a request, and once it is served, its reply too.
type call struct {
	kind     callKind
	pair     int
	caller   Process
	renewal  Renewal
	sentAt   mono.Time
	terms    Terms // zero if the session has no part in it
	holdName uint8
	arbiter  int

	served, spent bool
	answer        Answer
	winner        Process
}

type model struct {
	flaw       flaw
	far        bool // the last edge is in another zone
	risky      bool // any pact may be opened with a margin
	released   bool // the backups reckon the end of a term as release 0.8.0 does
	terms      [len(pairs)]heardTerm
	left       allowance
	now        mono.Time
	edges      [edges]edge
	owners     [len(pairs)]Owner
	backups    [len(pairs)]Backup
	panel      *Panel
	arbiters   [arbiters]Process
	votes      [arbiters][len(pairs)]Arbiter
	heirVotes  [arbiters][len(pairs) / MaxBackups]Arbiter // on the successions of each owner
	tallies    [len(pairs)][2][arbiters]uint8             // as the owner and the backup know them
	migrations uint8
	delayed    call

	// What each owner in turn has put on the wire. A frame is named by the time at which the origin got it.
	wire [tenures]struct {
		stopped               bool // it has handed the session over, so the next needs no fence
		firstIndex, endIndex  uint64
		firstFrame, lastFrame mono.Time
	}
}

// heardTerm is what a backup of release 0.8.0 knows of a pact's term.
type heardTerm struct {
	at        mono.Time     // its latest granted renewal
	extension time.Duration // in its first
}

const releasedTerm = 300 * time.Millisecond

// flaw is a rule that the model breaks on purpose, to show that the search would notice.
type flaw uint8

const (
	sound flaw = iota
	ignoresPacketLease
	ignoresTerm
	startsAtOnce
	restartsUnderOldName
	needsNoArbiter
	reusesHoldName
	sendsAfterHandOver
	takesATransferBack   // the owner goes on once it has won the heir's pact
	acceptsALateTransfer // a copy of one that the edge has had
	needsNoSuccession
	enrolsUnannounced
	handsOverFromTwoPacts
	heedsOnlyTheFirstTerm
	ignoresExtension // the backup does, as one of an earlier release would
	changesTermInAPact
	enrolsTooSoon
	lengthensTheConstant // the owner does, in place of telling its backup
	flaws
)

func newModel(f flaw, panel string, left allowance) model {
	m := model{flaw: f, left: left, now: mono.Start, panel: panels[panel], arbiters: [...]Process{4, 5, 6}}
	for i := range m.edges {
		m.edges[i].self = Process(i + 1)
	}
	m.edges[0].owns = m.edges[0].hold.Accept()
	return m
}

// violation says which invariant the wire breaks, if any.
func (m *model) violation() string {
	for i, later := range m.wire {
		for _, earlier := range m.wire[:i] {
			switch {
			case earlier.endIndex == 0 || later.endIndex == 0:
			case later.firstIndex < earlier.endIndex, later.firstIndex < earlier.endIndex+fence && !earlier.stopped:
				return "an index is used twice, or inside the fence"
			case later.firstFrame <= earlier.lastFrame:
				return "a frame is repeated or out of order"
			}
		}
	}
	return ""
}

// send has an edge send all that it may: every packet of its lease, and every frame from its start until now.
func (m *model) send(i int) {
	e, w := &m.edges[i], &m.wire[m.edges[i].tenure]
	for p := range pairs {
		ignored := m.flaw == ignoresTerm || m.flaw == heedsOnlyTheFirstTerm && rankOf(p) == Second
		if o := &m.owners[p]; o.State() != None && o.Pact() == e.budget.Pact(rankOf(p)) && m.now >= o.SendUntil() && !ignored {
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

func (m *model) enrol(p int, margin time.Duration) {
	e, o, backup := &m.edges[pairs[p].owner], &m.owners[p], &m.edges[pairs[p].backup]
	if !e.owns && o.State() == None || pairs[p].backup == 0 && backup.hold.Spent() {
		return // a pact that never held the session changes nothing
	}
	if o.State() != Open {
		m.left.pacts--
		m.tallies[p][0] = [arbiters]uint8{}
	}
	var extension time.Duration
	if m.far && pairs[p].backup == edges-1 {
		extension = Term
	}
	if o.Open(m.now, e.self, backup.self, extension+margin); m.flaw == changesTermInAPact {
		o.extension = extension + margin
	}
	if !e.owns || !MayEnrol(m.now, e.start) && m.flaw != enrolsTooSoon {
		return
	}
	r := rankOf(p)
	if m.flaw == enrolsUnannounced {
		e.budget.namedFrom = 0
	}
	if e.budget.Enrol(r, o.Pact(), e.sealed) {
		e.bondNames[r] = backup.holdName
	}
}

func (m *model) propose(owner int) {
	first, second := &m.owners[pairOf(owner, First)], &m.owners[pairOf(owner, Second)]
	if e := &m.edges[owner]; e.owns && first.State() == Open && second.State() == Open {
		e.budget.Propose(first.Pact(), second.Pact())
	}
}

var requests = [...]string{"renews the term", "renews both leases", "withdraws", "asks for release", "hands over"}

// request makes one of the requests, or returns no call if that is not possible now.
func (m *model) request(p int, what string) call {
	e, o := &m.edges[pairs[p].owner], &m.owners[p]
	if what == "hands over" {
		return m.handOver(p)
	}
	if o.State() != Open {
		return call{}
	}
	c := call{kind: renewal, pair: p, caller: e.self, renewal: o.Renewal(), sentAt: m.now}
	switch what {
	case "asks for release":
		c.renewal.Release = true
	case "renews both leases", "withdraws":
		r := rankOf(p)
		if !e.owns || e.budget.Pact(r) != o.Pact() || !e.budget.Leasing(r) {
			return call{}
		}
		if what == "withdraws" {
			c.terms = e.budget.Withdraw(r)
		} else {
			c.terms = e.budget.Ask(e.sealed)
		}
		c.holdName = e.bondNames[r]
	}
	return c
}

// handOver stops an owner, which may have sent nothing.
func (m *model) handOver(p int) call {
	e, backup, r := &m.edges[pairs[p].owner], &m.edges[pairs[p].backup], rankOf(p)
	c := call{kind: transfer, pair: p, terms: Terms{Limit: e.sealed}, holdName: e.bondNames[r]}
	switch {
	case !e.owns, pairs[p].backup == 0 && backup.hold.Spent(), !e.budget.MayHandOver(r) && m.flaw != handsOverFromTwoPacts:
		return call{}
	case e.budget.Pact(r) == Pact{}:
		c.holdName = backup.holdName
	case e.budget.Pact(r).Backup != backup.self:
		return call{}
	}
	c.sentAt = max(e.start, m.now+1) // a call takes some time, which the model's clock does not show
	e.owns, m.wire[e.tenure].stopped = m.flaw == sendsAfterHandOver, true
	return c
}

// claim asks one arbiter for its vote.
func (m *model) claim(p int, kind callKind, arbiter int) call {
	pact, state, caller := m.owners[p].Pact(), m.owners[p].State(), m.owners[p].Pact().Owner
	if kind == backupClaim {
		pact, state, caller = m.backups[p].Pact(), m.backups[p].State(), m.backups[p].Pact().Backup
	}
	if state != Open {
		return call{}
	}
	return call{kind: kind, pair: p, caller: caller, renewal: Renewal{Pact: pact}, arbiter: arbiter}
}

// claimSuccession asks one arbiter for its vote, if the pair's backup has won their pact.
func (m *model) claimSuccession(p, arbiter int) call {
	e := &m.edges[pairs[p].backup]
	if e.won == (Inheritance{}) || e.hold.Spent() || e.contest.Of != m.backups[p].Pact().Owner {
		return call{}
	}
	return call{kind: successionClaim, pair: p, caller: e.self, renewal: Renewal{Pact: e.contest}, arbiter: arbiter}
}

func (m *model) serve(c call) call {
	e, pact := &m.edges[pairs[c.pair].backup], c.renewal.Pact
	named := c.holdName == e.holdName
	switch c.served = true; c.kind {
	case ownerClaim, backupClaim:
		c.caller, c.winner = m.arbiters[c.arbiter], m.votes[c.arbiter][c.pair].Claim(pact, c.caller)
	case successionClaim:
		c.caller, c.winner = m.arbiters[c.arbiter], m.heirVotes[c.arbiter][pairs[c.pair].owner].Claim(pact, c.caller)
	case transfer:
		if named && (e.hold.Accept() || m.flaw == acceptsALateTransfer && m.migrations < tenures-1) {
			m.migrate(e, c.terms.Limit, c.sentAt)
		}
	default:
		var won Inheritance
		earlier := m.backups[c.pair].Pact()
		if m.flaw == ignoresExtension || m.flaw == lengthensTheConstant {
			c.renewal.Extension = 0
		}
		c.answer, won = m.backups[c.pair].Renew(m.now, e.self, c.renewal)
		if m.inherit(c.pair, won); m.backups[c.pair].Pact() != earlier {
			if m.tallies[c.pair][1] = [arbiters]uint8{}; m.released {
				m.terms[c.pair].extension = c.renewal.Extension
			}
		}
		if m.released && c.answer == Granted {
			m.terms[c.pair].at = m.now
		}
		leased := c.answer == Granted && c.terms.Number != 0
		if leased && named && e.hold.Raise(pact, c.terms.Limit, c.terms.Number, c.terms.Withdrawn) {
			e.contest, e.won, e.tally = c.terms.Succession, Inheritance{}, [arbiters]uint8{}
		}
		c.spent = leased && (!named || e.hold.Spent())
	}
	return c
}

func (m *model) inherit(p int, won Inheritance) {
	e := &m.edges[pairs[p].backup]
	if m.released {
		won.StoppedAt = m.terms[p].at.Add(releasedTerm + m.terms[p].extension)
	}
	if m.flaw == startsAtOnce {
		won.StoppedAt = m.now
	}
	if won.Pact == (Pact{}) || won.Pact != e.hold.Pact() {
		return
	}
	if e.won = won; e.contest == (Pact{}) || m.flaw == needsNoSuccession {
		m.succeed(e)
	}
}

func (m *model) succeed(e *edge) {
	if limit := e.hold.limit; e.hold.Inherit(e.won.Pact) {
		m.migrate(e, Past(limit), e.won.StoppedAt)
	}
}

func (m *model) migrate(to *edge, sealed uint64, start mono.Time) {
	m.migrations++
	to.owns, to.tenure, to.budget, to.sealed, to.start = true, m.migrations, Budget{}, sealed, start
	to.contest, to.won, to.tally = Pact{}, Inheritance{}, [arbiters]uint8{}
}

func (m *model) reply(c call) {
	e, o, b, pact := &m.edges[pairs[c.pair].owner], &m.owners[c.pair], &m.backups[c.pair], c.renewal.Pact
	switch {
	case c.kind == backupClaim && pact == b.Pact():
		m.inherit(c.pair, b.Decided(pact, m.count(&m.tallies[c.pair][1], c, pact.Backup)))
	case c.kind == ownerClaim && pact == o.Pact():
		o.Decided(pact, m.count(&m.tallies[c.pair][0], c, pact.Owner))
	case c.kind == successionClaim:
		if heir := &m.edges[pairs[c.pair].backup]; heir.won != (Inheritance{}) && pact == heir.contest && m.count(&heir.tally, c, heir.self) == heir.self {
			m.succeed(heir)
		}
	case c.kind == renewal:
		r := rankOf(c.pair)
		if o.Answered(pact, c.sentAt, c.answer); c.spent && c.holdName == e.bondNames[r] {
			e.budget.Free(r, pact)
		} else if c.answer == Granted && c.holdName == e.bondNames[r] {
			e.budget.Grant(r, pact, c.terms)
		}
	}
	m.settle(c.pair)
}

// count adds an arbiter's reply to the votes that a side knows of, and returns the winner.
func (m *model) count(known *[arbiters]uint8, c call, side Process) Process {
	if m.flaw == needsNoArbiter {
		return side
	}
	var tally Tally
	for i, vote := range known {
		tally[i] = Process(vote)
	}
	tally.Count(m.panel, c.caller, c.winner)
	for i := range known {
		known[i] = uint8(tally[i])
	}
	return tally.Winner(m.panel, c.renewal.Pact)
}

// settle applies the outcome of a pact to the owner's session.
func (m *model) settle(p int) {
	switch e, o := &m.edges[pairs[p].owner], &m.owners[p]; {
	case o.State() == Won:
		e.budget.Free(rankOf(p), o.Pact())
		e.owns = e.owns || m.flaw == takesATransferBack && m.wire[e.tenure].stopped
	case o.State() == Lost && e.budget.Pact(rankOf(p)) == o.Pact():
		e.owns = false
	}
}

// restart empties a node's memory. The node after the last edge is the first arbiter.
func (m *model) restart(i int) {
	m.left.mishaps--
	self := Process(11 + i)
	if m.flaw == restartsUnderOldName {
		self = Process(1 + i)
	}
	if i == edges {
		if m.arbiters[0] < 10 {
			m.arbiters[0], m.votes[0] = self, [len(pairs)]Arbiter{}
			clear(m.heirVotes[0][:])
		}
		return
	}
	if m.edges[i].self > 10 {
		return // once is enough
	}
	m.edges[i] = edge{self: self, holdName: m.edges[i].holdName} // real names include the process, so they are never used again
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

// introduce gives an edge that does not own the session a new hold.
func (m *model) introduce(e *edge) {
	if e.owns {
		return
	}
	if m.left.holds--; m.flaw != reusesHoldName {
		e.holdName++
	}
	e.hold, e.contest, e.won, e.tally = Hold{}, Pact{}, Inheritance{}, [arbiters]uint8{}
}

// renumber closes the gaps between the numbers of leases. Only their order counts, so any number of leases then gives finitely many states.
func (m *model) renumber() {
	numbers := append(make([]*uint64, 0, 1+5*edges), &m.delayed.terms.Number)
	for i := range m.edges {
		e := &m.edges[i]
		if !e.owns {
			e.budget, e.bondNames = Budget{}, [MaxBackups]uint8{}
		}
		e.budget.number++ // the others may name the next lease
		numbers = append(numbers, &e.budget.number, &e.budget.namedFrom, &e.budget.bonds[First].number, &e.budget.bonds[Second].number, &e.hold.number)
	}
	used := uint64(1)
	for _, n := range numbers {
		used |= 1 << *n
	}
	for _, n := range numbers {
		*n = uint64(bits.OnesCount64(used & (1<<*n - 1)))
	}
	for i := range m.edges {
		m.edges[i].budget.number--
	}
}

type step struct {
	name string
	do   func(*model)
}

// allSteps leaves out most of the steps that are never possible from a state, to save time.
func allSteps(from *model) (steps []step) {
	add := func(name string, do func(*model)) {
		steps = append(steps, step{name, func(m *model) { do(m); m.renumber() }})
	}
	add("a term passes", func(m *model) { m.left.terms--; m.now = m.now.Add(Term) })
	add("the arbiter restarts", func(m *model) { m.restart(edges) })
	for i := range edges {
		add(fmt.Sprint(i, " sends"), func(m *model) { m.send(i) })
		add(fmt.Sprint(i, " restarts"), func(m *model) { m.restart(i) })
		add(fmt.Sprint(i, " is told anew"), func(m *model) { m.introduce(&m.edges[i]) })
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
	if from.left.mishaps == 0 {
		fates = fates[:1]
	}
	for p, pair := range pairs {
		add(fmt.Sprint(pair, " enrols"), func(m *model) { m.enrol(p, 0) })
		if from.risky { // the clock moves by whole terms, so a margin of one stands for any
			add(fmt.Sprint(pair, " enrols with a margin"), func(m *model) { m.enrol(p, Term) })
		}
		if rankOf(p) == First {
			add(fmt.Sprint(pair.owner, " proposes"), func(m *model) { m.propose(pair.owner) })
		}
		add(fmt.Sprint(pair, " forfeits"), func(m *model) { m.owners[p].Forfeit(); m.settle(p) })
		addCall := func(name string, request func(*model) call) {
			for _, fate := range fates {
				add(fmt.Sprint(pair, " ", name, fate.name), func(m *model) {
					if c := request(m); c.kind != noCall {
						fate.do(m, c)
					}
				})
			}
		}
		for _, what := range requests {
			addCall(what, func(m *model) call { return m.request(p, what) })
		}
		for a := range arbiters {
			if a > 0 && from.panel[a].Process == 0 {
				break
			}
			addCall(fmt.Sprint("owner claims at ", a), func(m *model) call { return m.claim(p, ownerClaim, a) })
			addCall(fmt.Sprint("backup claims at ", a), func(m *model) call { return m.claim(p, backupClaim, a) })
			addCall(fmt.Sprint("backup claims the succession at ", a), func(m *model) call { return m.claimSuccession(p, a) })
		}
	}
	return steps
}

// search returns the shortest run from a state to an unsafe one, or "" if there is none, and the number of states that it saw.
// It keeps a 64-bit hash of each state and the steps that led there, since the states themselves would not fit in memory.
func search(from model) (run string, states int) {
	steps, seed := allSteps(&from), maphash.MakeSeed()
	if len(steps) > 256 {
		panic("a step's number must fit in a byte")
	}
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
				if s.do(next); *next == *at || min(next.left.terms, next.left.sends, next.left.pacts, next.left.mishaps, next.left.holds) < 0 {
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
func after(panel string, names ...string) model {
	return newModel(sound, panel, allowance{mishaps: 1}).after(names...)
}

func (m model) after(names ...string) model {
	steps := allSteps(&m)
	for _, name := range names {
		steps[slices.IndexFunc(steps, func(s step) bool { return s.name == name })].do(&m)
	}
	return m
}

// inBothPacts are the steps after which both backups hold a lease.
var inBothPacts = []string{"{0 1} enrols", "{0 2} enrols", "0 proposes", "{0 2} enrols", "{0 1} renews both leases", "{0 2} renews both leases"}

// mix is where a search begins, and how far it goes.
type mix struct {
	panel                 string
	both                  bool // it begins inBothPacts
	pacts, mishaps, holds int
}

func (x mix) model(f flaw) model {
	return x.from(after(x.panel), f)
}

// farModel is model with the last edge in another zone. Its clock may advance once more, so that the longer terms end too.
func (x mix) farModel(f flaw) model {
	m := after(x.panel)
	m.far = true
	m = x.from(m, f)
	m.left.terms++
	return m
}

// riskyModel is model with a term that may change from each pact to the next.
func (x mix) riskyModel(f flaw) model {
	return x.model(f).withMargins()
}

// withMargins lets the clock of a small search advance once more, so that the longer terms end too. Two sends are enough for any repeated frame.
func (m model) withMargins() model {
	if m.risky, m.left.sends = true, 2; m.left.pacts < 2 {
		m.left.terms++
	}
	return m
}

// mixedModel is riskyModel with backups of release 0.8.0. That release's owners open every pact without a margin, which both models cover.
func (x mix) mixedModel(f flaw) model {
	m := after(x.panel)
	m.released = true
	return x.from(m, f).withMargins()
}

func (x mix) from(m model, f flaw) model {
	if x.both {
		m = m.after(inBothPacts...)
	}
	m.flaw, m.left = f, allowance{*mostTerms, *mostSends, x.pacts, x.mishaps, x.holds}
	return m
}

func expectSafety(t *testing.T, mixes []mix, begin func(mix, flaw) model) {
	for _, mix := range mixes {
		t.Run(fmt.Sprint(mix), func(t *testing.T) {
			t.Parallel()
			run, states := search(begin(mix, sound))
			if t.Logf("%+v: %d states", mix, states); run != "" {
				t.Error(run)
			}
		})
	}
}

func TestNoInterleavingReusesAnIndexOrRepeatsAFrame(t *testing.T) {
	mixes := []mix{{"one", false, 1, 0, 1}}
	if testkit.Full() {
		mixes = []mix{
			{"one", false, 1, 1, 0}, {"one", false, 2, 0, 0}, {"one", false, 1, 0, 2}, {"none", false, 1, 0, 1}, {"tie-breaker", false, 1, 0, 0},
			{"one", true, 0, 0, 0},
			{"one", false, 0, 2, 2}, // hand-overs and recalls, with late copies of their calls
		}
	}
	begin := mix.model
	if *mostPacts >= 0 {
		if mixes = []mix{{*panelName, *fromBoth, *mostPacts, *mostMishaps, *mostHolds}}; *farBackup {
			begin = mix.farModel
		}
	}
	expectSafety(t, mixes, begin)
}

func TestABackupInAnotherZoneReusesNoIndexAndRepeatsNoFrame(t *testing.T) {
	mixes := []mix{{"one", false, 1, 0, 0}}
	if testkit.Full() {
		mixes = []mix{{"zones", false, 1, 0, 0}, {"one", true, 0, 0, 0}}
	}
	expectSafety(t, mixes, mix.farModel)
}

func TestATermThatChangesWithThePactReusesNoIndexAndRepeatsNoFrame(t *testing.T) {
	mixes := []mix{{"one", false, 1, 0, 0}}
	if testkit.Full() {
		t.Run("two pacts", func(t *testing.T) { t.Parallel(); expectSafety(t, []mix{{"one", false, 2, 0, 0}}, mix.riskyModel) })
	}
	t.Run("this release", func(t *testing.T) { t.Parallel(); expectSafety(t, mixes, mix.riskyModel) })
	t.Run("backups of 0.8.0", func(t *testing.T) { t.Parallel(); expectSafety(t, mixes, mix.mixedModel) })
}

// The arbiters are in the owner's zone, the second backup's and a third.
func TestASessionSurvivesTheLossOfAnyZone(t *testing.T) {
	for lost, c := range map[string]struct {
		steps  []string
		sender int
	}{
		"its own": {[]string{
			"{0 2} backup claims at 1", "{0 2} backup claims at 2", "{0 2} backup claims the succession at 1", "{0 2} backup claims the succession at 2",
			"a term passes", "a term passes",
		}, 2},
		"its second backup's": {[]string{"a term passes", "{0 2} owner claims at 0", "{0 2} owner claims at 2", "a term passes", "{0 1} renews the term"}, 0},
		"the third":           {[]string{"a term passes", "{0 2} renews the term", "a term passes", "{0 1} renews the term"}, 0},
	} {
		m := mix{panel: "zones", both: true}.farModel(sound).after(c.steps...)
		for i := range edges {
			before := m.edges[i].sealed
			if m.send(i); (m.edges[i].sealed > before) != (i == c.sender) || m.violation() != "" {
				t.Errorf("after the loss of %s zone, only edge %d should send, but the wire shows %+v", lost, c.sender, m.wire)
			}
		}
	}
}

func TestTheSearchFindsEachBrokenRule(t *testing.T) {
	testkit.Slow(t)
	for f := sound + 1; f < flaws; f++ {
		x, begin := mix{"one", false, 1, 0, 0}, mix.model
		switch {
		case f == ignoresExtension:
			begin = mix.farModel
		case f == changesTermInAPact:
			begin = mix.riskyModel
		case f == enrolsTooSoon:
			x.pacts, begin = 2, mix.riskyModel
		case f == lengthensTheConstant:
			begin = mix.mixedModel
		case f == restartsUnderOldName:
			x.mishaps = 1
		case f == reusesHoldName, f == acceptsALateTransfer:
			x.pacts, x.mishaps, x.holds = 0, 1, 1
		case f == enrolsUnannounced:
			x.pacts = 2
		case f >= needsNoSuccession:
			x = mix{"one", true, 0, 0, 0}
		}
		run, _ := search(begin(x, f))
		if t.Logf("flaw %d: %s", f, run); run == "" {
			t.Errorf("flaw %d goes unnoticed", f)
		}
	}
}

func TestEitherBackupCanTakeOverButNotBoth(t *testing.T) {
	wins := func(backup int) []string {
		return []string{fmt.Sprintf("{0 %d} backup claims at 0", backup), fmt.Sprintf("{0 %d} backup claims the succession at 0", backup)}
	}
	for _, order := range [][2]int{{1, 2}, {2, 1}} {
		m := after("one", slices.Concat(inBothPacts, []string{"0 sends", "a term passes"}, wins(order[0]), wins(order[1]))...)
		if !m.edges[order[0]].owns || m.edges[order[1]].owns {
			t.Errorf("only edge %d should have taken over: %+v", order[0], m.edges)
		}
	}
}

func TestASessionSurvivesTheLossOfNodes(t *testing.T) {
	playing := []string{"{0 1} enrols", "{0 1} renews both leases", "0 sends"}
	for name, c := range map[string]struct {
		panel  string
		steps  []string
		sender int
	}{
		"the owner":                 {"one", []string{"a term passes", "{0 1} backup claims at 0"}, 1},
		"the backup":                {"one", []string{"1 restarts", "{0 1} owner claims at 0", "a term passes"}, 0},
		"the arbiter":               {"one", []string{"the arbiter restarts", "{0 1} asks for release", "a term passes"}, 0},
		"the backup and an arbiter": {"tie-breaker", []string{"{0 1} owner claims at 1", "{0 1} owner claims at 2", "a term passes"}, 0},
		"the owner and an arbiter":  {"tie-breaker", []string{"{0 1} backup claims at 1", "{0 1} backup claims at 2", "a term passes"}, 1},
		"two owners in turn": {"one", []string{
			"{0 1} backup claims at 0", "{1 2} enrols", "{1 2} renews both leases", "a term passes", "{1 2} backup claims at 0",
		}, 2},
		"the verdict": {"one", []string{
			"{0 1} backup claims at 0, reply lost", "{0 1} owner claims at 0", "a term passes", "{0 1} enrols", "{0 1} renews the term",
		}, 1},
	} {
		m := after(c.panel, slices.Concat(playing, c.steps)...)
		for i := range edges {
			before := m.edges[i].sealed
			if m.send(i); (m.edges[i].sealed > before) != (i == c.sender) {
				t.Errorf("after the loss of %s, only edge %d should send, but the wire shows %+v", name, c.sender, m.wire)
			}
		}
	}
}

// Votes only add up, so it is enough to try the tallies in which every node has voted.
func TestEveryPanelHasExactlyOneWinner(t *testing.T) {
	pact := Pact{Owner: 1, Backup: 2, Serial: 1}
	for size := range MaxPanel + 1 {
		for ordinary := range size + 1 {
			for split := range 1 << size {
				var panel Panel
				var known [2]Tally // each side knows only the votes for itself
				for i := range size {
					side := split >> i & 1
					panel[i] = Voter{Process(10 + i), i >= ordinary}
					known[side].Count(&panel, panel[i].Process, Process(1+side))
				}
				if (known[0].Winner(&panel, pact) == pact.Owner) == (known[1].Winner(&panel, pact) == pact.Backup) {
					t.Fatalf("both sides or neither win %v with the votes %b", panel, split)
				}
			}
		}
	}
}
