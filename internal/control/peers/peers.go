// Package peers makes one call to many members of the fleet.
package peers

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
)

const (
	// CallsAtOnce lets a thousand distant nodes answer in a few round trips.
	CallsAtOnce = 256

	nearTimeout = 1500 * time.Millisecond
	// farTimeout allows for the three round trips of a first call to a zone 600 ms away, and for a lost packet.
	farTimeout = 3 * time.Second
)

// Peers is what a node needs to call the others.
type Peers struct {
	Name    string
	Calls   *rpc.Endpoint
	Members func() *fleet.View
	// Only Gather and LiveVoters need these.
	Voters    func() fleet.Voters
	Strangers func(context.Context) Strangers
}

// Timeout returns how long to wait for a node's reply.
func (p Peers) Timeout(node string) time.Duration {
	self, _ := p.Members().Find(p.Name)
	if other, _ := p.Members().Find(node); other.Zone != self.Zone {
		return farTimeout
	}
	return nearTimeout
}

// Running names the members with one of some roles that may be running, in order, or all such members for no role or the empty one.
// One that gossip has lost may well be serving, unless it was drained first. A call to one that this node has never met fails at once.
func (p Peers) Running(roles ...fleet.Role) (names []string) {
	view := p.Members()
	for i, member := range slices.Concat(view.Alive, view.Absent, view.Missed) {
		if hasAny(member, roles) && (i < len(view.Alive) || !member.Drained) {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// Call calls some nodes side by side, and returns the replies of those that answer without an error.
func Call[Request, Reply any](ctx context.Context, p Peers, nodes []string, method rpc.Method[Request, Reply], request Request) map[string]Reply {
	var mu sync.Mutex
	replies := map[string]Reply{}
	var calls errgroup.Group
	calls.SetLimit(CallsAtOnce)
	for _, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, p.Timeout(node))
			defer cancel()
			if reply, err := method.Call(ctx, p.Calls, node, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[node] = reply
			}
			return nil
		})
	}
	_ = calls.Wait() // a failed call has no reply
	return replies
}

// Silent returns the nodes that have given no reply.
func Silent[Reply any](nodes []string, replies map[string]Reply) []string {
	return slices.DeleteFunc(append([]string{}, nodes...), func(node string) bool {
		_, answered := replies[node]
		return answered
	})
}
