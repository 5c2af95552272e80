package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

// copyMessagesCall gives an origin copies of streams' timed messages. It replies with its latest serial number for each.
const copyMessagesCall rpc.Method[[]timed.Copy, []uint64] = "copy-messages"

const (
	compareMessagesEvery = 250 * time.Millisecond
	// A call is full with copiesPerCall streams or messages. With one more stream's whole log, it is still under 1 MB.
	copiesPerCall = 512
	// messageKeepers nodes that are no origins keep the latest messages. A post waits up to keeperWait for one of them.
	messageKeepers, keeperWait = 2, 200 * time.Millisecond
)

// messageSource is an origin, or the hints of a node that is none.
type messageSource interface {
	MergeMessages(timed.Copy) (latest uint64)
	SharedMessages() []timed.Copy
	MessagesAfter(stream media.StreamID, serial uint64) []timed.Aged
}

func (n *Node) messages() messageSource {
	if n.origin == nil {
		return &n.posted
	}
	return n.origin
}

// keepersOf names the nodes that keep the latest messages in case all origins stop. The best are in an origin's zone, and not on its machine.
func keepersOf(view *fleet.View) (names []string) {
	origins := view.WithRole(fleet.Origin)
	unfitness := func(member fleet.Member) int {
		switch {
		case slices.ContainsFunc(origins, func(origin fleet.Member) bool { return origin.Link.Addr() == member.Link.Addr() }):
			return 2
		case len(view.InZone(fleet.Origin, member.Zone)) == 0:
			return 1
		}
		return 0
	}
	others := slices.DeleteFunc(slices.Clone(view.Alive), func(member fleet.Member) bool { return member.Has(fleet.Origin) || member.Drained })
	slices.SortFunc(others, func(a, b fleet.Member) int { return cmp.Or(unfitness(a)-unfitness(b), cmp.Compare(a.Name, b.Name)) })
	for _, member := range others[:min(len(others), messageKeepers)] {
		names = append(names, member.Name)
	}
	return names
}

// notePosted gives the keepers a message that the node's door is about to confirm, and that so many origins have.
// If those are too few, the door keeps it too.
func (n *Node) notePosted(stream media.StreamID, message timed.Message, origins int) {
	posted := timed.CopyOf(stream, message)
	if n.origin == nil && (origins == 1 || origins < len(n.peers().Running(fleet.Origin)) || !n.knowsEveryOrigin()) {
		n.posted.MergeMessages(posted)
	}
	posted.Latest = message.Serial
	keepers := keepersOf(n.fleet.View())
	kept := make(chan bool, len(keepers))
	for _, keeper := range keepers {
		go func() {
			kept <- len(peers.Call(context.Background(), n.peers(), []string{keeper}, copyMessagesCall, []timed.Copy{posted})) > 0
		}()
	}
	late := time.After(keeperWait)
	for range keepers {
		select {
		case done := <-kept:
			if done {
				return
			}
		case <-late:
			return
		}
	}
}

// messageTakers names the nodes whose messages this one keeps up to date.
func (n *Node) messageTakers() []string {
	if n.origin == nil {
		return n.peers().Running(fleet.Origin)
	}
	return append(n.peers().Running(fleet.Origin), keepersOf(n.fleet.View())...)
}

// shareMessages brings other nodes' timed messages up to the node's own, until it closes. It makes no call while there are none.
func (n *Node) shareMessages() error {
	n.fleet.OnNote(n.takeMessageNote)
	copyMessagesCall.Handle(n.calls, func(_ context.Context, copies []timed.Copy) (latest []uint64, _ error) {
		for _, theirs := range copies {
			latest = append(latest, n.messages().MergeMessages(theirs))
		}
		return latest, nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go func() {
		var busy sync.Map // by origin, so that a silent one holds up no other
		others := peers.Peers{Name: n.plan.Name, Calls: n.calls, Members: n.fleet.View}
		for ticks := time.Tick(compareMessagesEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			shared := n.messages().SharedMessages()
			if len(shared) == 0 {
				continue
			}
			for _, other := range n.messageTakers() {
				if other == n.plan.Name {
					continue
				}
				if _, calling := busy.LoadOrStore(other, true); !calling {
					go func() {
						defer busy.Delete(other)
						n.copyMessagesTo(ctx, others, other, shared)
					}()
				}
			}
		}
	}()
	return nil
}

// copyMessagesTo asks an origin what it has of some streams, and sends what it lacks. The next pass makes up for a call that fails.
func (n *Node) copyMessagesTo(ctx context.Context, others peers.Peers, other string, shared []timed.Copy) {
	send := func(copies []timed.Copy) []uint64 {
		return peers.Call(ctx, others, []string{other}, copyMessagesCall, copies)[other]
	}
	for streams := range slices.Chunk(shared, copiesPerCall) {
		latest := send(streams)
		if len(latest) != len(streams) {
			return
		}
		var lacking []timed.Copy
		messages := 0
		for i, ours := range streams {
			if ours.Messages = n.messages().MessagesAfter(ours.Stream, latest[i]); len(ours.Messages) > 0 {
				lacking, messages = append(lacking, ours), messages+len(ours.Messages)
			}
			if messages >= copiesPerCall || messages > 0 && i == len(streams)-1 {
				send(lacking)
				lacking, messages = nil, 0
			}
		}
	}
}
