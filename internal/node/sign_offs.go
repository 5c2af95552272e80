package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/origin"
)

// This file keeps senders' sign-offs in the metrics when their origin stops. A monitor that missed one would take the stream for lost.

const (
	signOffsCall rpc.Method[signOffTimes, struct{}] = "sign-offs"
	// signOffHeirs is how many nodes a draining one leaves them to.
	signOffHeirs = 3
)

// signOffTimes says when each stream was last ended on purpose, in milliseconds since 1970.
type signOffTimes map[string]int64

// inheritedSignOffs are those that drained nodes have left to this one.
type inheritedSignOffs struct {
	mu    sync.Mutex
	times signOffTimes
}

// add takes more, and returns a copy of all that are recent.
func (s *inheritedSignOffs) add(more signOffTimes) signOffTimes {
	s.mu.Lock()
	defer s.mu.Unlock()
	for stream, at := range more {
		s.times[stream] = max(s.times[stream], at)
	}
	maps.DeleteFunc(s.times, func(_ string, at int64) bool { return time.Since(time.UnixMilli(at)) > origin.SignOffMemory })
	return maps.Clone(s.times)
}

func (n *Node) acceptSignOffs() error {
	n.inherited.times = signOffTimes{}
	signOffsCall.Handle(n.calls, func(_ context.Context, times signOffTimes) (struct{}, error) {
		n.inherited.add(times)
		return struct{}{}, nil
	})
	return nil
}

// signOffs returns the node's own and its inherited ones.
func (n *Node) signOffs() signOffTimes {
	all := n.inherited.add(nil)
	if n.origin != nil {
		for stream, signOff := range n.origin.Stats().SignOffs {
			all[stream.String()] = max(all[stream.String()], signOff.At.UnixMilli())
		}
	}
	return all
}

func (n *Node) handOverSignOffs(ctx context.Context) {
	times := n.signOffs()
	if len(times) == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(n.fleet.View().Alive), func(m fleet.Member) bool { return m.Name == n.self.Name || m.Drained })
	var heirs []string
	for _, heir := range fleet.Sample(others, signOffHeirs) {
		heirs = append(heirs, heir.Name)
	}
	peers.Call(ctx, n.peers(), heirs, signOffsCall, times)
}
