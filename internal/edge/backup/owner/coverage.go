package owner

import (
	"cmp"
	"maps"
	"slices"

	"spillway.example/spillway/internal/edge/lease"
)

// This file decides which sessions would outlive this edge if it died now.

// prospect is what would become of a session at its edge's death.
type prospect struct {
	heirs   backupPair // that could take it over, if they have room
	abroad  bool       // one of them could do so after the loss of the edge's whole zone
	stock   bool       // its client may not ask again
	interim bool       // its client might select none of them, and cannot be asked to open a new session
}

// prospect returns the session's. An heir has its keys, a feed, a path to its viewer and a panel that it could win.
func (owned *session) prospect() (p prospect) {
	l := owned.lineup.Load()
	p.stock, p.interim = l.Stock, l.Stock
	for r := range lease.MaxBackups {
		if b := owned.leased[r].Load(); b != nil && b.pact.winnable.Load() && l.takes(b.place) {
			p.heirs[r], p.interim = l.peers[b.place], p.interim && !l.mayStayAt(b.place)
			p.abroad = p.abroad || b.pact.outlivesZone
		}
	}
	return p
}

func (l *lineup) stranded() bool {
	return l.Stock && len(l.peers) > 1 && !slices.ContainsFunc(l.peers, func(p *backupPeer) bool { return p != nil && p.view.Load().usable && p.view.Load().serving })
}

// choices returns how many heirs there are.
func (p prospect) choices() (n int) {
	for _, heir := range p.heirs {
		if heir != nil {
			n++
		}
	}
	return n
}

// Coverage counts an edge's sessions by what they would outlive.
type Coverage struct {
	Covered          int // a backup could take them over now, and keep them
	CoveredInInterim int // others, which a backup could serve until an edge that their clients have selected is back
	CoveredAbroad    int // a backup in another zone could win them after the loss of this one. It may lack room for them all
	CoveredStock     int // those of the first two whose clients may not ask again
	Stranded         int // their clients may not ask again, and none of their other edges is in service
}

// Coverage shares the backups' room out among the sessions, and counts them. It takes the lock itself.
func (o *Owner) Coverage() (c Coverage) {
	o.loop.Lock()
	o.loop.RunTasks()
	sessions := slices.Collect(maps.Values(o.sessions))
	o.loop.Unlock()

	counts, taken := map[prospect]int{}, map[*backupPeer]int{}
	for _, owned := range sessions {
		if counts[owned.prospect()]++; owned.lineup.Load().stranded() {
			c.Stranded++
		}
	}
	for _, p := range slices.SortedFunc(maps.Keys(counts), func(a, b prospect) int { return cmp.Compare(a.choices(), b.choices()) }) {
		seated := 0
		for _, heir := range p.heirs {
			if heir != nil {
				more := max(min(counts[p]-seated, int(heir.room.Load())-taken[heir]), 0)
				seated, taken[heir] = seated+more, taken[heir]+more
			}
		}
		if p.interim {
			c.CoveredInInterim += seated
		} else {
			c.Covered += seated
		}
		if p.stock {
			c.CoveredStock += seated
		}
		if p.abroad {
			c.CoveredAbroad += counts[p]
		}
	}
	return c
}
