package node

import (
	"fmt"

	"spillway.example/spillway/internal/control/messages"
)

func (n *Node) startMessages() (err error) {
	config := messages.Config{Peers: n.peers(), Notes: n.fleet, MayLackMembers: n.mayLackMembers, StateDir: n.plan.StateDir, Log: n.log}
	if n.origin != nil {
		config.Origin = n.origin
	}
	if n.messages, err = messages.New(config); err != nil {
		return fmt.Errorf("--state-dir: %w", err)
	}
	n.runUntilClosed(n.messages.Run)
	return nil
}

func (n *Node) messageWarnings() []string {
	if err := n.messages.DiskProblem(); err != nil {
		return []string{"it cannot write its timed messages to disk: " + err.Error()}
	}
	return nil
}
