package peer

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// Abstention stands for the vote of an arbiter that has forgotten a pact, so that it is not asked again. No process has this number.
const Abstention lease.Process = 2

// Panel is one side's dealings with the arbiters of a pact.
type Panel struct {
	voters   lease.Panel
	peers    []*Peer // in the same order
	votes    lease.Tally
	probedAt mono.Time // when the other side's silence was noticed; zero if it is not silent
	claimed  bool      // this side has asked for votes
}

// Claim is a request for one arbiter's vote.
type Claim struct {
	Pact  lease.Pact
	panel *Panel
}

// NewPanel returns the panel of some arbiters. If they are more than this release can count, it is empty, so a backup never wins.
func (s *Set) NewPanel(arbiters []message.Arbiter) *Panel {
	n := new(Panel)
	if len(arbiters) <= lease.MaxPanel {
		for i, a := range arbiters {
			n.voters[i], n.peers = a.Voter, append(n.peers, s.Need(a.Node))
		}
	}
	return n
}

// KeepInTouch has the arbiters called, so that their health is known.
func (n *Panel) KeepInTouch() {
	for _, p := range n.peers {
		p.Need()
	}
}

// VerdictTime returns how long the calls for a verdict may take: one that was under way, the probe, the claim and the succession.
func (n *Panel) VerdictTime() (longest time.Duration) {
	for _, p := range n.peers {
		longest = max(longest, 4*p.trips[0])
	}
	return longest
}

// Worn reports whether the panel has lost a node, and is to be replaced now.
//
// That takes the sessions out of the pact for a moment, and those whose other backup is the lost node cannot enter the next
// until their pact with it is decided. So while the rest can elect the backup, a node that refuses calls is given as long as a silent one.
func (n *Panel) Worn(now mono.Time, pact lease.Pact) bool {
	var rest lease.Tally
	lacks := false
	for i, p := range n.peers {
		switch {
		case !p.Listed || p.Process != n.voters[i].Process:
			return true
		case p.Health == Up:
			rest[i] = pact.Backup
		case now.Sub(p.downAt) >= budget.CallTimeout:
			return true
		default:
			lacks = true
		}
	}
	return lacks && rest.Winner(&n.voters, pact) != pact.Backup
}

// Press claims a pact for one side if that is due. It returns the winner if that is known, and when to call it again if no arbiter answers first.
//
// A side claims only once enough arbiters to decide the pact have answered it during the silence. One that can send but not hear
// would otherwise win and never learn it, and one that reaches too few would use up votes that the other needs.
// It calls them sooner by half of the pact's margin, since they may be late too.
func (n *Panel) Press(now, due mono.Time, margin time.Duration, pact lease.Pact, side lease.Process) (winner lease.Process, next mono.Time) {
	if probeAt := due.Add(-budget.ProbeLead - margin/2); now < probeAt {
		n.probedAt, next = 0, probeAt
	} else if heard := n.probe(now, pact, side); now < due {
		next = due
	} else if next = mono.Never; heard {
		n.Claim(pact)
	}
	if n.claimed {
		winner = n.Winner(pact)
	}
	return winner, next
}

// Claim asks for the votes that are not known. An arbiter that has been restarted has none.
func (n *Panel) Claim(pact lease.Pact) {
	n.claimed = true
	for i, p := range n.peers {
		if n.votes[i] == 0 && (p.Process == n.voters[i].Process || p.Health != Up) {
			p.claims = append(p.claims, Claim{pact, n})
		}
	}
}

// probe has those arbiters called that have not answered during the silence. It reports whether a side could win with the others.
func (n *Panel) probe(now mono.Time, pact lease.Pact, side lease.Process) bool {
	if n.probedAt == 0 {
		n.probedAt = now
	}
	var heard lease.Tally
	for _, p := range n.peers {
		if p.AnsweredAt >= n.probedAt {
			heard.Count(&n.voters, p.Process, side)
		} else {
			p.probed = true
		}
	}
	return heard.Winner(&n.voters, pact) == side
}

// CouldElect reports whether a side would win with the votes of all the arbiters that are not known to have stopped.
func (n *Panel) CouldElect(pact lease.Pact, side lease.Process) bool {
	var votes lease.Tally
	for i, p := range n.peers {
		if !p.Gone() && p.Process == n.voters[i].Process {
			votes[i] = side
		}
	}
	return votes.Winner(&n.voters, pact) == side
}

// Elects reports whether a side would win with the votes of the arbiters that answer.
func (n *Panel) Elects(pact lease.Pact, side lease.Process) bool {
	var votes lease.Tally
	for i, p := range n.peers {
		if p.Health == Up && p.Process == n.voters[i].Process {
			votes[i] = side
		}
	}
	return votes.Winner(&n.voters, pact) == side
}

// Peers returns the arbiters.
func (n *Panel) Peers() []*Peer { return n.peers }

// Claimed reports whether this side has asked for votes.
func (n *Panel) Claimed() bool { return n.claimed }

// Winner returns the side that the votes so far have elected, or zero.
func (n *Panel) Winner(pact lease.Pact) lease.Process { return n.votes.Winner(&n.voters, pact) }

// Count takes an arbiter's answer to the claim.
func (c Claim) Count(voter, vote lease.Process) {
	c.panel.votes.Count(&c.panel.voters, voter, cmp.Or(vote, Abstention))
}

// Wanted reports whether a panel has asked for a call to the peer in this step.
func (p *Peer) Wanted() bool { return p.probed || len(p.claims) > 0 }

// Claims returns this step's, oldest first. An arbiter forgets a succession once a later one is claimed, and a backup can have sessions in both.
func (p *Peer) Claims() []Claim {
	slices.SortStableFunc(p.claims, func(a, b Claim) int { return cmp.Compare(a.Pact.Serial, b.Pact.Serial) })
	return p.claims
}

// EndStep forgets what the panels have asked for. They ask again in the next step.
func (p *Peer) EndStep() { p.probed, p.claims = false, nil }
