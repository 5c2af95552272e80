// Package signoffs keeps senders' sign-offs in the metrics when their origin stops. A monitor that missed one would take the stream for lost.
package signoffs

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin"
)

const (
	signOffsCall rpc.Method[Times, struct{}] = "sign-offs"
	// signOffHeirs is how many nodes a draining one leaves them to.
	signOffHeirs = 3
)

// Times says when each stream was last ended on purpose, in milliseconds since 1970.
type Times map[string]int64

// Book holds a node's own sign-offs, and those that drained nodes have left to it.
type Book struct {
	peers peers.Peers
	own   func() map[media.StreamID]origin.SignOff

	mu        sync.Mutex
	inherited Times
}

// add takes more, and returns a copy of all that are recent.
func (b *Book) add(more Times) Times {
	b.mu.Lock()
	defer b.mu.Unlock()
	for stream, at := range more {
		b.inherited[stream] = max(b.inherited[stream], at)
	}
	maps.DeleteFunc(b.inherited, func(_ string, at int64) bool { return time.Since(time.UnixMilli(at)) > origin.SignOffMemory })
	return maps.Clone(b.inherited)
}

// Open returns a book of the node's own sign-offs, which also takes those of draining nodes.
func Open(fleet peers.Peers, own func() map[media.StreamID]origin.SignOff) *Book {
	b := &Book{peers: fleet, own: own, inherited: Times{}}
	signOffsCall.Handle(fleet.Calls, func(_ context.Context, times Times) (struct{}, error) {
		b.add(times)
		return struct{}{}, nil
	})
	return b
}

// All returns the node's own and its inherited ones.
func (b *Book) All() Times {
	all := b.add(nil)
	for stream, signOff := range b.own() {
		all[stream.String()] = max(all[stream.String()], signOff.At.UnixMilli())
	}
	return all
}

// HandOver leaves them all to a few other nodes.
func (b *Book) HandOver(ctx context.Context) {
	times := b.All()
	if len(times) == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(b.peers.Members().Alive), func(m fleet.Member) bool { return m.Name == b.peers.Name || m.Drained })
	var heirs []string
	for _, heir := range fleet.Sample(others, signOffHeirs) {
		heirs = append(heirs, heir.Name)
	}
	peers.Call(ctx, b.peers, heirs, signOffsCall, times)
}
