package node

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
)

// A secret that does not sign, and that most voters lack, is either yet to be added everywhere or has been removed.
// No good token has it in either case, so a node that has missed the last step of a rotation lets it admit nobody.

const secretsCall rpc.Method[struct{}, []string] = "secret-names"

// A node with several secrets asks every askSecretsEvery. Until most voters have answered once, it asks every firstAskSecretsEvery, for promptAsksFor at most.
const askSecretsEvery, firstAskSecretsEvery, promptAsksFor = time.Second, 100 * time.Millisecond, 10 * time.Second

func (n *Node) watchLeftoverSecrets() {
	secretsCall.Handle(n.calls, func(context.Context, struct{}) ([]string, error) { return n.ring.Names(), nil })
	n.runUntilClosed(func(ctx context.Context) {
		// One that is added while the node runs is on its way in, and is not doubted before it has signed.
		doubted, pause := n.ring.Names(), firstAskSecretsEvery
		for {
			names := n.ring.Names()
			doubted = slices.DeleteFunc(doubted, func(name string) bool { return name == names[0] || !slices.Contains(names, name) })
			if len(doubted) == 0 {
				n.ring.Suspend(nil)
			}
			if len(doubted) == 0 || n.suspendLeftovers(ctx, doubted) || mono.Now().Sub(n.startedAt) > promptAsksFor {
				pause = askSecretsEvery
			}
			doubted = append(doubted, names[0])
			select {
			case <-ctx.Done():
				return
			case <-time.After(pause):
			}
		}
	})
}

// suspendLeftovers suspends those of some secrets that most voters lack. It changes nothing, and reports false, unless most voters answer.
func (n *Node) suspendLeftovers(ctx context.Context, doubted []string) bool {
	voters := n.fleet.Voters()
	var names []string
	for _, voter := range voters {
		if voter.Name != "" && voter.Alive {
			names = append(names, voter.Name)
		}
	}
	held := peers.Call(ctx, n.peers(), names, secretsCall, struct{}{})
	if !voters.Majority(func(v fleet.Voter) bool { return held[v.Name] != nil }) {
		return false
	}
	n.ring.Suspend(slices.DeleteFunc(slices.Clone(doubted), func(name string) bool {
		return !voters.Majority(func(v fleet.Voter) bool { return held[v.Name] != nil && !slices.Contains(held[v.Name], name) })
	}))
	return true
}

func (n *Node) secretWarnings() []string {
	if n.ring.Suspended() == 0 {
		return nil
	}
	return []string{"it has a secret that most voters lack, and so accepts no token of that one: give all nodes the same secret file"}
}
