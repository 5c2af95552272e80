package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/mono"
)

// mismatchLife outlasts the pauses between the calls of a node that looks for its fleet.
const mismatchLife = time.Minute

// mismatch is the latest node that was kept out for its protocol.
type mismatch struct {
	mu   sync.Mutex
	err  error
	from mono.Time
}

// memberFields is a Member without its methods.
type memberFields Member

// MarshalJSON puts the member in an array. Releases that state no protocol check none either, but list no node that they cannot read.
func (m Member) MarshalJSON() ([]byte, error) { return json.Marshal([1]memberFields{memberFields(m)}) }

// UnmarshalJSON also reads the bare object of those releases, so that they are refused by name.
func (m *Member) UnmarshalJSON(meta []byte) error {
	return json.Unmarshal(bytes.Trim(meta, "[]"), (*memberFields)(m))
}

// NotifyAlive is called by memberlist, which ignores a node for which it fails. One that
// can neither link nor be called would otherwise be waited for, and be sent clients.
func (f *Fleet) NotifyAlive(node *memberlist.Node) error {
	var other Member
	if err := json.Unmarshal(node.Meta, &other); err != nil {
		return err
	}
	self := f.config.Self
	if other.Protocol == self.Protocol {
		return nil
	}
	err := fmt.Errorf("protocol mismatch: %s at %s is no member, since it runs %s and speaks %s; this node runs %s and speaks %s",
		givenName(node.Name), node.Address(), other.Version, cmp.Or(other.Protocol, "an earlier protocol"), self.Version, self.Protocol)
	if f.Mismatch() == nil {
		f.mismatch.mu.Lock()
		f.mismatch.err, f.mismatch.from = err, mono.Now()
		f.mismatch.mu.Unlock()
		f.config.Log.Warn("a node was refused", "error", err)
	}
	return err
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
