package placement

import (
	"errors"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// OutOfReach is the refusal of a door that cannot speak for the fleet, because it has no answer from nodes that may have room.
type OutOfReach struct {
	*signal.Refusal
	Nodes []string // their own doors are the best to ask next
}

func (o *OutOfReach) Unwrap() error { return o.Refusal }

var errBusy = signal.Refuse(signal.Busy, "there was no time to ask every node that may have room")

// outOfReach returns the refusal that is due in place of a node's own, or nil if that holds for the whole fleet.
// It does not if a node that would give a better answer is silent.
//
// A door's calls cannot tell a node that is dead from one that it is cut off from, but the tree can: it
// brings the loads of the emptiest edges to every node that it feeds, and soon forgets those of the dead.
// Without the tree, a node that rejects calls has stopped or is behind a firewall. That is too weak a ground for full, which keeps clients from every door.
func (p *Pool) outOfReach(tried []string, better func(signal.Load) bool, isFull bool) *OutOfReach {
	candidates := p.config.Candidates()
	for _, name := range tried {
		candidates = append(candidates, find(candidates, name)) // a large fleet's next sample may lack it
	}
	var wanted, unknown []string
	for name, load := range p.ledger.silentLoads(mono.Now(), p.config.FedAt(), candidates) {
		switch {
		case load != nil && better(*load):
			wanted = append(wanted, name)
		case load == nil && slices.Contains(tried, name) && p.config.Unaccounted(name) && (isFull || !p.ledger.isStopped(mono.Now(), name)):
			unknown = append(unknown, name)
		}
	}
	switch {
	case len(wanted) > 0:
		return &OutOfReach{signal.Refuse(signal.Unavailable, "an %s that is in service does not answer this door", p.config.Role), wanted}
	case len(unknown) > 0:
		return &OutOfReach{signal.Refuse(signal.Unavailable, "this door reaches no origin, nor every %s", p.config.Role), unknown}
	}
	return nil
}

// missedRestart reports whether a search has ended for want of a node that had stopped, and came back while it ran.
func (p *Pool) missedRestart(err error) bool {
	refusal, ok := errors.AsType[*OutOfReach](err)
	if !ok {
		return false
	}
	candidates := p.config.Candidates()
	return slices.ContainsFunc(refusal.Nodes, func(name string) (restarted bool) {
		p.ledger.update(mono.Now(), name, func(e *entry) { restarted = e.hasRestarted(find(candidates, name)) })
		return restarted
	})
}
