package peers

import (
	"context"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
)

// Present names the members with a role that are not absent.
func Present(view *fleet.View, role fleet.Role) (names []string) {
	for _, member := range view.WithRole(role) {
		if !view.IsAbsent(member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}

// Answer is what came of a call to one node.
type Answer[Reply any] struct {
	Node  string
	Reply Reply
	Err   error
}

// Ask calls a few nodes at once. The channel brings one answer from each, as it comes. The calls go on if the caller stops reading.
func Ask[Request, Reply any](ctx context.Context, calls *rpc.Endpoint, nodes []string, within time.Duration, method rpc.Method[Request, Reply], request Request) <-chan Answer[Reply] {
	answers := make(chan Answer[Reply], len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			reply, err := method.Call(ctx, calls, node, request)
			answers <- Answer[Reply]{node, reply, err}
		}()
	}
	return answers
}
