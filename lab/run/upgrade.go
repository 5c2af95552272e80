package run

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/scenario"
)

// viewInterval is how often a rolling restart looks at the fleet view while it waits.
const viewInterval = 100 * time.Millisecond

// programFor returns the program that a fault restarts its nodes with, or "" if each keeps its own.
func (l Local) programFor(action scenario.Action) string {
	return map[scenario.Action]string{scenario.Upgrade: cmp.Or(l.UpgradeTo, l.Binary), scenario.RollBack: l.Binary}[action]
}

// setProgram sets the node's program from its next start. An empty one leaves it as it is.
func (n *node) setProgram(program string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Argv[0] = cmp.Or(program, n.Argv[0])
}

// changeRelease upgrades nodes or rolls them back, once any earlier such fault is over. It ends
// when every node writes the newest protocol that all have, so that a roll-back has that to undo.
func (p *play) changeRelease(ctx context.Context, f *scenario.Fault, nodes []string) error {
	p.fleet.changingRelease.Lock()
	defer p.fleet.changingRelease.Unlock()
	if err := p.rollingRestart(ctx, f, nodes); err != nil || len(nodes) == 0 {
		return err
	}
	view, agreed := p.fleet.nodes[nodes[0]].awaitView(ctx, func(view status.Fleet) bool {
		return len(view.Releases) > 0 && slices.Equal(view.ProtocolsInUse, []protocol.Version{view.Releases[0].Protocol.Newest})
	})
	if !agreed {
		return fmt.Errorf("the run ended with the protocols %v in use, and the releases %v", view.ProtocolsInUse, view.Releases)
	}
	p.say("after the %s, protocol %d is in use", f.Do, view.ProtocolsInUse[0])
	sleep(ctx, f.Every)
	return nil
}

// awaitView waits until the node's fleet view meets a condition. If the context ends first, it returns the last view and false.
func (n *node) awaitView(ctx context.Context, holds func(status.Fleet) bool) (last status.Fleet, held bool) {
	for running := true; running; running = sleep(ctx, viewInterval) {
		if view, err := n.view(ctx); err == nil {
			if last = view; holds(view) {
				return view, true
			}
		}
	}
	return last, false
}
