package lease

// MaxPanel is the largest number of nodes in a panel.
const MaxPanel = 8

// Voter is one node of a panel. The zero Voter is none.
type Voter struct {
	Process    Process
	BreaksTies bool // its vote counts only for a side that has exactly half of the others
}

// Panel is the arbiters of one pact. Each votes once, for the first side that claims the pact there.
//
// A side wins with the votes of more than half of the ordinary voters. With exactly half, the owner also needs one
// tie-breaker if there are any, and the backup needs all of them and at least one. So both sides cannot win, and where
// nodes fail together, an owner that is healthy is favoured. An empty panel always decides for the owner.
type Panel [MaxPanel]Voter

// Tally is the votes on one pact that a side knows of, in the order of the panel. The zero Tally has none.
type Tally [MaxPanel]Process

// Count notes a node's vote. That of a process which is not on the panel counts for nothing, so an arbiter that has restarted cannot vote twice.
func (t *Tally) Count(panel *Panel, voter, side Process) {
	for i, v := range panel {
		if v.Process == voter {
			t[i] = side
		}
	}
}

// Winner returns the side that has won a pact, or zero if the votes so far do not show that.
func (t *Tally) Winner(panel *Panel, pact Pact) Process {
	var ordinary, tieBreakers struct{ all, owner, backup int }
	for i, v := range panel {
		votes := &ordinary
		if v.BreaksTies {
			votes = &tieBreakers
		}
		switch {
		case v.Process == 0:
			continue
		case t[i] == pact.Owner:
			votes.owner++
		case t[i] == pact.Backup:
			votes.backup++
		}
		votes.all++
	}
	switch {
	case 2*ordinary.owner > ordinary.all, 2*ordinary.owner == ordinary.all && tieBreakers.owner >= min(tieBreakers.all, 1):
		return pact.Owner
	case 2*ordinary.backup > ordinary.all, 2*ordinary.backup == ordinary.all && tieBreakers.backup >= max(tieBreakers.all, 1):
		return pact.Backup
	}
	return 0
}

// Arbiter is one node's vote on the successive pacts of one owner with one backup. It must be kept for as long as its process runs.
type Arbiter struct {
	serial uint64
	side   Process
}

// Claim gives the node's vote to the first side that claims a pact, and returns that side. It returns zero for a pact that it has forgotten.
func (a *Arbiter) Claim(pact Pact, claimant Process) Process {
	if pact.Serial < a.serial {
		return 0
	}
	if pact.Serial > a.serial {
		a.serial, a.side = pact.Serial, claimant
	}
	return a.side
}
