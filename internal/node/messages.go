package node

import (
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
)

// messageSource is an origin, or the hints of a node that is none.
type messageSource interface {
	SharedMessages() []timed.Copy
	MessagesAfter(stream media.StreamID, serial uint64) []timed.Aged
}

func (n *Node) messages() messageSource {
	if n.origin == nil {
		return &n.posted
	}
	return n.origin
}

// notePosted hears of each message that the node's door confirms, and how many origins have it.
func (n *Node) notePosted(stream media.StreamID, message timed.Message, origins int) {
	if n.origin == nil && (origins == 1 || origins < len(n.peers().Running(fleet.Origin)) || !n.knowsEveryOrigin()) {
		n.posted.Keep(stream, message)
	}
}

// shareMessages brings the origins' timed messages up to the node's own, until it closes. It makes no call while there are none.
func (n *Node) shareMessages() error {
	if n.origin != nil {
		copyMessagesCall.Handle(n.calls, func(_ context.Context, copies []timed.Copy) (latest []uint64, _ error) {
			for _, theirs := range copies {
				latest = append(latest, n.origin.MergeMessages(theirs))
			}
			return latest, nil
		})
	}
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
			for _, other := range others.Running(fleet.Origin) {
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
