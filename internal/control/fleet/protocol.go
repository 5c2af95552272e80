package fleet

import (
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/protocol"
)

// mismatchLife outlasts the pauses between the calls of a node that looks for its fleet.
const mismatchLife = time.Minute

// mismatch is the latest node that was kept out for its protocol.
type mismatch struct {
	mu   sync.Mutex
	err  error
	from mono.Time
}

// NotifyAlive is called by memberlist, which ignores a node for which it fails. One that
// can neither link nor be called would otherwise be waited for, and be sent clients.
func (f *Fleet) NotifyAlive(node *memberlist.Node) error {
	err := f.admit(node)
	if err == nil {
		return nil
	}
	f.standing.noteOtherProtocol()
	err = fmt.Errorf("%s at %s is no member: %w", GivenName(node.Name), node.Address(), err)
	if f.Mismatch() == nil {
		f.mismatch.mu.Lock()
		f.mismatch.err, f.mismatch.from = err, mono.Now()
		f.mismatch.mu.Unlock()
		f.config.Log.Warn("a node was refused", "error", err)
	}
	return err
}

func (f *Fleet) admit(node *memberlist.Node) error {
	other, err := f.roster.read(node)
	if err != nil {
		return fmt.Errorf("it runs a release that cannot share a fleet with this node's %s", f.config.Self.Version)
	}
	if err := f.config.Protocol.Admit(other.Protocol); err != nil {
		return fmt.Errorf("it runs %s and this node %s: %w", other.Version, f.config.Self.Version, err)
	}
	return nil
}

// reviewProtocol tells the agreement which versions the members speak. One that was drained and has gone no longer counts.
func (f *Fleet) reviewProtocol() {
	var alive, absent []protocol.Range
	view := f.View()
	for _, member := range view.Alive {
		alive = append(alive, member.Protocol)
	}
	for _, member := range view.Absent {
		if !member.Drained {
			absent = append(absent, member.Protocol)
		}
	}
	f.config.Protocol.Review(alive, absent)
}

// Misfit reports whether the node should stay out of service, because it was started into a fleet with which it shares no
// protocol. An origin would otherwise take senders that nobody can watch. A node that was running first stays in service.
func (f *Fleet) Misfit() bool {
	return f.standing.misfit.Load() && !f.standing.fits.Load() && f.Mismatch() != nil
}

// Mismatch names a node of another protocol that has lately been heard of, or is nil.
func (f *Fleet) Mismatch() error {
	f.mismatch.mu.Lock()
	defer f.mismatch.mu.Unlock()
	if mono.Now().Sub(f.mismatch.from) > mismatchLife {
		return nil
	}
	return f.mismatch.err
}
