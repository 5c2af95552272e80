package token

import (
	"cmp"
	"fmt"

	"spillway.example/spillway/internal/control/signal"
)

// ErrRevoked refuses a holder or a token that is revoked.
var ErrRevoked error = signal.Refuse(signal.Revoked, "the operator has revoked this token")

// SharedRevocations are those that were made through the admin API, and that nodes pass on to each other.
type SharedRevocations interface {
	// Check returns a *signal.Refusal if the node's list has a holder or its token.
	Check(signal.Holder) error
	// Doubt returns a *signal.Refusal while the node may lack a revocation from before its start, and otherwise nil.
	// Unless the holder is returning, it also does once the node has been out of touch for too long.
	Doubt(returning bool) error
	// AwaitStart holds a request for a few seconds at most, if the node has just started and is about to know who is revoked.
	AwaitStart() (held bool)
}

// CheckHolder returns a *signal.Refusal if either of the node's lists has a holder or its token.
func (v Verifier) CheckHolder(holder signal.Holder) error {
	if err := v.Revocations.Check(holder); err != nil || v.Shared == nil {
		return err
	}
	return v.Shared.Check(holder)
}

// admitHolder is CheckHolder for a token that no other node has checked. It also refuses while the node cannot know.
func (v Verifier) admitHolder(holder signal.Holder) error {
	v.AwaitStart()
	doubt := v.Doubt() // first, since the node may catch up between the two
	return cmp.Or(v.CheckHolder(holder), doubt)
}

// AwaitStart is as in SharedRevocations.
func (v Verifier) AwaitStart() (held bool) { return v.Shared != nil && v.Shared.AwaitStart() }

// Doubt returns a *signal.Refusal while the node refuses good tokens, because it does not know who is revoked.
func (v Verifier) Doubt() error {
	if v.Shared == nil {
		return nil
	}
	return v.Shared.Doubt(v.Returning)
}

// ParseRevocations is ParseRevocation for several texts. Its error does not quote the bad one, which may hold a token.
func ParseRevocations(texts []string) (revocations []Revocation, err error) {
	revocations = make([]Revocation, len(texts))
	for i, text := range texts {
		if revocations[i], err = ParseRevocation(text); err != nil {
			return nil, fmt.Errorf("entry %d: %w", i+1, err)
		}
	}
	return revocations, nil
}

// Key is the same for all spellings of one name, and for a token and its fingerprint.
func (r Revocation) Key() string { return r.key }

// Quoted returns a text that ParseRevocation reads as the same revocation.
func (r Revocation) Quoted() string { return `"` + r.Text + `"` }

// KeysOf returns the keys by which a holder can be revoked or looked up.
func KeysOf(holder signal.Holder) []string { return []string{holder.Token, key(holder.Name)} }
