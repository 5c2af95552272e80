package fleet

import "sync/atomic"

// Rumour is a fact that nodes pass on with their member lists, so that it outlives those that knew it first. Once true, it stays true.
type Rumour struct{ heard atomic.Bool }

// Spread has this node tell the others.
func (r *Rumour) Spread() { r.heard.Store(true) }

// Heard reports whether this node, or one that it has heard from, has spread it.
func (r *Rumour) Heard() bool { return r.heard.Load() }

// Revocations is the rumour that somebody has been revoked through the admin API.
func (f *Fleet) Revocations() *Rumour { return &f.revocations }
