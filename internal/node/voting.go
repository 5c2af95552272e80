package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/origin/permit"
)

// permitCall carries all messages to voters.
const permitCall rpc.Method[permit.Call, permit.Reply] = "permit"

const (
	// permitCallTimeout allows for a new connection to a far voter.
	permitCallTimeout = 2 * time.Second
	// votersSettleWithin is how long a fleet that starts together may take to find its voters, before status warns.
	votersSettleWithin = 5 * time.Second
)

// voterCalls is a permit.Network.
type voterCalls struct {
	node *Node
	life context.Context
}

func (c voterCalls) Send(call permit.Call, done func(mono.Time, permit.Reply)) {
	go func() {
		ctx, cancel := context.WithTimeout(c.life, permitCallTimeout)
		defer cancel()
		reply, err := permitCall.Call(ctx, c.node.calls, c.node.fleet.Voters()[call.To].Name, call)
		if err != nil {
			reply = permit.Reply{}
		}
		done(mono.Now(), reply)
	}()
}

// prepareVoting makes the node answer as a voter. It calls no other until startVoting.
func (n *Node) prepareVoting() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	n.permits = permit.NewPeer(voterCalls{n, ctx}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	permitCall.Handle(n.calls, func(_ context.Context, call permit.Call) (permit.Reply, error) {
		return n.permits.Answer(mono.Now(), call), nil
	})
	return nil
}

// startVoting has an origin or a voter keep in touch with the voters, until the node closes.
func (n *Node) startVoting() error {
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go func() {
		takesPart := n.origin != nil
		for ticks := time.Tick(permit.TickEvery); ; {
			if takesPart = takesPart || n.fleet.Voters().Self() >= 0; takesPart {
				n.permits.Tick(mono.Now(), n.voterList())
			}
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	}()
	return nil
}

// awaitVoters keeps a draining voter until those that were restarted before it have caught up.
func (n *Node) awaitVoters(ctx context.Context) {
	const within, lookInterval = 2 * permitCallTimeout, 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for ctx.Err() == nil && n.permits.Needed(mono.Now()) {
		time.Sleep(lookInterval)
	}
}

func (n *Node) voterList() permit.List {
	voters := n.fleet.Voters()
	list := permit.List{ID: n.fleet.VotersID(), Size: len(voters), Self: voters.Self(), Rivalled: n.fleet.RivalVoter(permit.Lapse) != ""}
	for place, voter := range voters {
		if n.fleet.GrantsNothing(voter) {
			list.Stopped = append(list.Stopped, place)
		}
	}
	return list
}

// votingWarnings says if an origin can get no permit, or could not after the loss of one other node.
func (n *Node) votingWarnings() []string {
	const stopped = "senders with a priority cannot be asked for keyframes"
	if n.origin == nil || mono.Now().Sub(n.startedAt) < votersSettleWithin {
		return nil
	}
	if rival := n.fleet.RivalVoter(permit.Lapse); rival != "" {
		return []string{fmt.Sprintf("%s, because %s votes under another list: give every node the same --voters", stopped, rival)}
	}
	voters, ready, readyElsewhere := n.fleet.Voters(), 0, false
	var faults []string
	for i, state := range n.permits.Voters() {
		switch voter := voters[i]; {
		case state == permit.Ready:
			ready, readyElsewhere = ready+1, readyElsewhere || !voter.Self
		case voter.Name == "":
			faults = append(faults, voter.Address+" is not the address of exactly one known node")
		default:
			faults = append(faults, fmt.Sprint(voter.Name, " ", state))
		}
	}
	tally := strings.Join(slices.Insert(faults, 0, fmt.Sprintf("%d of %d voters ready", ready, len(voters))), "; ")
	const remedy = "keep three or five voters running, and give every node the same --voters"
	switch needed := n.voterList().Majority(); {
	case ready < needed:
		return []string{fmt.Sprintf("%s (%s): %s. Nor can any other but a browser or one with encoder=own, if most voters are silent", stopped, tally, remedy)}
	case ready == needed && readyElsewhere:
		return []string{fmt.Sprintf("if one more voter is lost, %s (%s): %s", stopped, tally, remedy)}
	}
	return nil
}
