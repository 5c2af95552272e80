package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
)

// An origin's links cannot tell it whether a stream's other sender has left or is behind a split, so it asks
// for keyframes only in its turn. The other origins can, and the turns end once none of them may have that sender.

// sendersCall asks an origin for which streams it has a sender, on air or not.
const sendersCall rpc.Method[struct{}, tree.Senders] = "senders"

const seekSendersEvery, seekSendersFor = 500 * time.Millisecond, 2 * time.Second

// suspicion is what the other origins may have of a stream.
type suspicion struct {
	origins []string // that may have a sender of it
	heard   bool     // one of those senders may not be mute
}

type suspicions map[media.StreamID]suspicion

// watchLostSenders has an origin look for the senders that it has lost sight of, until the node closes.
func (n *Node) watchLostSenders() error {
	if n.origin == nil {
		return nil
	}
	sendersCall.Handle(n.calls, func(context.Context, struct{}) (tree.Senders, error) { return n.trees[0].Senders(), nil })
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go func() {
		var found suspicions
		for ticks := time.Tick(seekSendersEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			askedAt := mono.Now()
			inDoubt := n.trees[0].LostSenders()
			found = n.seekSenders(ctx, inDoubt, found)
			for _, stream := range inDoubt {
				if s := found[stream]; !s.heard {
					n.trees[0].RuleOutSenders(askedAt, stream, len(s.origins) > 0)
				}
			}
		}
	}()
	return nil
}

// seekSenders asks the other origins about some streams. The last suspects count even if they are no longer listed: a split can outlast gossip's memory.
func (n *Node) seekSenders(ctx context.Context, streams []media.StreamID, last suspicions) suspicions {
	ctx, cancel := context.WithTimeout(ctx, seekSendersFor)
	defer cancel()
	view, suspects := n.fleet.View(), map[string][]media.StreamID{}
	for _, stream := range streams {
		for _, name := range last[stream].origins {
			if _, listed := view.Find(name); !listed {
				suspects[name] = append(suspects[name], stream)
			}
		}
		for _, other := range view.WithRole(fleet.Origin) {
			if other.Name != n.plan.Name && !other.Drained {
				suspects[other.Name] = streams
			}
		}
	}
	found := suspicions{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for name, suspected := range suspects {
		calls.Go(func() {
			has, err := sendersCall.Call(ctx, n.calls, name, struct{}{})
			mu.Lock()
			defer mu.Unlock()
			for _, stream := range suspected {
				heard := slices.Contains(has.Heard, stream) || err != nil && !errors.Is(err, syscall.ECONNREFUSED)
				if s := found[stream]; heard || slices.Contains(has.Mute, stream) {
					found[stream] = suspicion{append(s.origins, name), s.heard || heard}
				}
			}
		})
	}
	calls.Wait()
	return found
}
