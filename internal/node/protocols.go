package node

import (
	"context"

	"spillway.example/spillway/internal/control/rivals"
	"spillway.example/spillway/internal/control/tether"
	"spillway.example/spillway/internal/control/voting"
)

// This file starts the small protocols that a node speaks with others.

// life returns a context that ends when the node closes.
func (n *Node) life() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	return ctx
}

func (n *Node) prepareVoting() error {
	n.voting = voting.Open(n.life(), n.fleet, n.calls)
	return nil
}

func (n *Node) startVoting() error {
	go n.voting.Run(n.life(), n.origin != nil)
	return nil
}

func (n *Node) shareLoads() error {
	if len(n.trees) > 0 {
		n.survey.Answer()
	} else {
		go n.survey.Follow(n.life())
	}
	return nil
}

func (n *Node) keepTethers() error {
	go tether.Keep(n.life(), n.self, n.fleet, n.calls)
	return nil
}

func (n *Node) watchRivals() error {
	if n.origin != nil {
		n.rivals().Answer()
		go n.rivals().Run(n.life())
	}
	return nil
}

func (n *Node) rivals() rivals.Watch {
	return rivals.Watch{Name: n.plan.Name, Members: n.fleet, Calls: n.calls, Tree: n.trees[0], Draining: n.drain.begun.Load, Unrivalled: &n.unrivalled}
}
