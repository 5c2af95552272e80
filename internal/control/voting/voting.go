// Package voting carries the messages of package permit between origins and voters.
package voting

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/origin/permit"
)

// permitCall carries all messages to voters.
const permitCall rpc.Method[permit.Call, permit.Reply] = "permit"

const (
	// permitCallTimeout allows for a new connection to a far voter.
	permitCallTimeout = 2 * time.Second
	// SettleWithin is how long a fleet that starts together may take to find its voters, before status warns.
	SettleWithin = 5 * time.Second
)

// Service is a node's part in the votes.
type Service struct {
	Permits *permit.Peer
	members *fleet.Fleet
}

// voterCalls is a permit.Network.
type voterCalls struct {
	members *fleet.Fleet
	calls   *rpc.Endpoint
	life    context.Context
}

func (c voterCalls) Send(call permit.Call, done func(mono.Time, permit.Reply)) {
	go func() {
		ctx, cancel := context.WithTimeout(c.life, permitCallTimeout)
		defer cancel()
		reply, err := permitCall.Call(ctx, c.calls, c.members.Voters()[call.To].Name, call)
		if err != nil {
			reply = permit.Reply{}
		}
		done(mono.Now(), reply)
	}()
}

// Open makes a node answer as a voter. It calls no other until Run, nor after the context has ended.
func Open(life context.Context, members *fleet.Fleet, calls *rpc.Endpoint) *Service {
	s := &Service{permit.NewPeer(voterCalls{members, calls, life}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))), members}
	permitCall.Handle(calls, func(_ context.Context, call permit.Call) (permit.Reply, error) {
		return s.Permits.Answer(mono.Now(), call), nil
	})
	return s
}

// Run has an origin or a voter keep in touch with the voters, until the context ends.
func (s *Service) Run(ctx context.Context, isOrigin bool) {
	takesPart := isOrigin
	for ticks := time.Tick(permit.TickEvery); ; {
		if takesPart = takesPart || s.members.Voters().Self() >= 0; takesPart {
			s.Permits.Tick(mono.Now(), s.voterList())
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// AwaitOthers keeps a draining voter until those that were restarted before it have caught up.
func (s *Service) AwaitOthers(ctx context.Context) {
	const within, lookInterval = 2 * permitCallTimeout, 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for ctx.Err() == nil && s.Permits.Needed(mono.Now()) {
		time.Sleep(lookInterval)
	}
}

func (s *Service) voterList() permit.List {
	voters := s.members.Voters()
	list := permit.List{ID: s.members.VotersID(), Size: len(voters), Self: voters.Self(), Rivalled: s.members.RivalVoter(permit.Lapse) != ""}
	for place, voter := range voters {
		if s.members.GrantsNothing(voter) {
			list.Stopped = append(list.Stopped, place)
		}
	}
	return list
}

// Warnings says if an origin can get no permit, or could not after the loss of one other node.
func (s *Service) Warnings() []string {
	const stopped = "senders with a priority cannot be asked for keyframes"
	if rival := s.members.RivalVoter(permit.Lapse); rival != "" {
		return []string{fmt.Sprintf("%s, because %s votes under another list: give every node the same --voters", stopped, rival)}
	}
	voters, ready, readyElsewhere := s.members.Voters(), 0, false
	var faults []string
	for i, state := range s.Permits.Voters() {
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
	switch needed := s.voterList().Majority(); {
	case ready < needed:
		return []string{fmt.Sprintf("%s (%s): %s. Nor can any other but a browser or one with encoder=own, if most voters are silent", stopped, tally, remedy)}
	case ready == needed && readyElsewhere:
		return []string{fmt.Sprintf("if one more voter is lost, %s (%s): %s", stopped, tally, remedy)}
	}
	return nil
}
