package backup

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// probeLead is how long before its claim a side begins to call the arbiters, so that the claim does not wait for that round trip.
	probeLead = 50 * time.Millisecond
	// abandonAfter is how long a side goes on claiming a pact. Every viewer has given its session up by then.
	abandonAfter = 30 * time.Second
	// abstention stands for the vote of an arbiter that has forgotten a pact, so that it is not asked again. No process has this number.
	abstention lease.Process = 2
)

// panel is one side's dealings with the arbiters of a pact.
type panel struct {
	voters   lease.Panel
	peers    []*peer // in the same order
	votes    lease.Tally
	probedAt mono.Time // when the other side's silence was noticed; zero if it is not silent
	claimed  bool      // this side has asked for votes
}

// claim is a request for one arbiter's vote.
type claim struct {
	pact  lease.Pact
	panel *panel
}

// newPanel returns the panel of some arbiters. If they are more than this release can count, it is empty, so a backup never wins.
func (s *Service) newPanel(arbiters []Arbiter) *panel {
	n := new(panel)
	if len(arbiters) <= lease.MaxPanel {
		for i, a := range arbiters {
			n.voters[i], n.peers = a.Voter, append(n.peers, s.peer(a.Node))
		}
	}
	return n
}

func (n *panel) keepInTouch() {
	for _, p := range n.peers {
		p.need()
	}
}

// verdictTime returns how long the calls for a verdict may take: one that was under way, the probe, the claim and the succession.
func (n *panel) verdictTime() (longest time.Duration) {
	for _, p := range n.peers {
		longest = max(longest, 4*p.trips[0])
	}
	return longest
}

// worn reports whether the panel has lost a node, and is to be replaced now.
//
// That takes the sessions out of the pact for a moment, and those whose other backup is the lost node cannot enter the next
// until their pact with it is decided. So while the rest can elect the backup, a node that refuses calls is given as long as a silent one.
func (n *panel) worn(now mono.Time, pact lease.Pact) bool {
	var rest lease.Tally
	lacks := false
	for i, p := range n.peers {
		switch {
		case !p.listed || p.process != n.voters[i].Process:
			return true
		case p.health == up:
			rest[i] = pact.Backup
		case now.Sub(p.downAt) >= callTimeout:
			return true
		default:
			lacks = true
		}
	}
	return lacks && rest.Winner(&n.voters, pact) != pact.Backup
}

// press claims a pact for one side if that is due. It returns the winner if that is known, and when to call it again if no arbiter answers first.
//
// A side claims only once enough arbiters to decide the pact have answered it during the silence. One that can send but not hear
// would otherwise win and never learn it, and one that reaches too few would use up votes that the other needs.
func (n *panel) press(now, due mono.Time, pact lease.Pact, side lease.Process) (winner lease.Process, next mono.Time) {
	if now < due.Add(-probeLead) {
		n.probedAt, next = 0, due.Add(-probeLead)
	} else if heard := n.probe(now, pact, side); now < due {
		next = due
	} else if next = mono.Never; heard {
		n.claim(pact)
	}
	if n.claimed {
		winner = n.votes.Winner(&n.voters, pact)
	}
	return winner, next
}

// claim asks for the votes that are not known. An arbiter that has been restarted has none.
func (n *panel) claim(pact lease.Pact) {
	n.claimed = true
	for i, p := range n.peers {
		if n.votes[i] == 0 && (p.process == n.voters[i].Process || p.health != up) {
			p.claims = append(p.claims, claim{pact, n})
		}
	}
}

// probe has those arbiters called that have not answered during the silence. It reports whether a side could win with the others.
func (n *panel) probe(now mono.Time, pact lease.Pact, side lease.Process) bool {
	if n.probedAt == 0 {
		n.probedAt = now
	}
	var heard lease.Tally
	for _, p := range n.peers {
		if p.answeredAt >= n.probedAt {
			heard.Count(&n.voters, p.process, side)
		} else {
			p.probed = true
		}
	}
	return heard.Winner(&n.voters, pact) == side
}
