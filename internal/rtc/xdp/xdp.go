// Package xdp sends UDP datagrams through AF_XDP rings, from which a network card reads them in place.
//
// It only sends, and only what the kernel would send through that card to a next hop that it already knows. All else stays with
// the caller's ordinary socket, whose packets also make the kernel find next hops and watch them. journal/zero-copy-ring.md has the reasons.
package xdp

import (
	"errors"
	"slices"
)

// Card is a network device with a ring for each of a port's shards. A nil Card has no rings.
type Card struct {
	name     string
	rings    []*Ring
	zeroCopy bool
	closers  []func() error // in the order of opening
}

// ZeroCopy reports whether the driver reads frames in place. Otherwise the kernel copies each one, which is slower than a socket's segmented sends.
func (c *Card) ZeroCopy() bool { return c != nil && c.zeroCopy }

// Advice says what is wrong with a card that works, if anything is.
func (c *Card) Advice() []string {
	if c.zeroCopy {
		return nil
	}
	return []string{"the driver of " + c.name + " has no zero-copy, or none with its present settings, so --xdp saves nothing and may cost over twice the processor time: leave it out"}
}

// Stats adds up the counters of the rings.
func (c *Card) Stats() (all Stats) {
	if c == nil {
		return all
	}
	for _, r := range c.rings {
		s := r.Stats()
		all = Stats{all.Datagrams + s.Datagrams, all.Bytes + s.Bytes, all.Drops + s.Drops, all.Stalls + s.Stalls}
	}
	return all
}

// Ring returns a shard's ring, or nil.
func (c *Card) Ring(shard int) *Ring {
	if c == nil || shard >= len(c.rings) {
		return nil
	}
	return c.rings[shard]
}

func (c *Card) onClose(release func() error) { c.closers = append(c.closers, release) }

// Close gives the device back. Its rings must no longer be in use.
func (c *Card) Close() (err error) {
	for _, release := range slices.Backward(c.closers) {
		err = errors.Join(err, release())
	}
	c.closers = nil
	return err
}
