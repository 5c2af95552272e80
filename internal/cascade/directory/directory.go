// Package directory tells a relay or an edge which streams are live, including those that it does not carry.
//
// A relay numbers the changes to its Directory. A child acknowledges the last change that it has without a gap, and the
// relay's beats carry what follows. So a directory that does not change costs nothing, whatever its size,
// and a child knows whether its copy is complete.
package directory

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

const (
	// ChangesPerBeat is about eight datagrams' worth. A child that has had so many acknowledges them at once.
	ChangesPerBeat = 256
	// closedLife is how long the entries from a lost parent count. By then the node has another parent's, or is unfed.
	closedLife = 2 * time.Second
)

// Directory lists every stream that the node has a feed or a waiting sender of, or that one of its parents lists. Its zero value is empty.
type Directory struct {
	entries map[media.StreamID]*entry
	log     []change // in order of number
	version int64    // the number of the latest change
	live    int
	closed  []*Replica // oldest first

	waiting Replica        // stands for an origin's waiting senders
	awaited []wire.Listing // what they list
}

type entry struct {
	wire.Listing
	number  int64 // of its latest change
	sources []source
}

// source is one parent's listing of a stream, or the node's own if replica is nil.
type source struct {
	replica *Replica
	listing wire.Listing
}

type change struct {
	number int64
	entry  *entry
}

func (c change) current() bool { return c.number == c.entry.number }

// Replica stands for what a node has copied from one parent over one link. Its zero value has nothing.
type Replica struct {
	version  int64
	closedAt mono.Time
}

// Version returns the number of the parent's last change that the replica has without a gap.
func (r *Replica) Version() int64 { return r.version }

// Version returns the number of the latest change.
func (d *Directory) Version() int64 { return d.version }

// Len returns how many streams are live.
func (d *Directory) Len() int { return d.live }

// Lists reports whether a stream is live.
func (d *Directory) Lists(stream media.StreamID) bool {
	e := d.entries[stream]
	return e != nil && !e.Ended
}

// Airs reports whether a stream is live, and not merely awaited.
func (d *Directory) Airs(stream media.StreamID) bool {
	return d.Lists(stream) && !d.entries[stream].Awaited
}

// All returns the live streams.
func (d *Directory) All() []wire.Listing {
	all := make([]wire.Listing, 0, d.live)
	for _, c := range d.log {
		if c.current() && !c.entry.Ended {
			all = append(all, c.entry.Listing)
		}
	}
	return all
}

// Streams yields the names of the live streams.
func (d *Directory) Streams(yield func(media.StreamID) bool) {
	for _, c := range d.log {
		if c.current() && !c.entry.Ended && !yield(c.entry.Stream) {
			return
		}
	}
}

// Put sets the node's own listing of a stream, or removes it if it has Ended.
func (d *Directory) Put(listing wire.Listing) { d.put(nil, listing) }

// SetAwaited replaces the listings of an origin's waiting senders.
func (d *Directory) SetAwaited(listings []wire.Listing) {
	if slices.Equal(listings, d.awaited) {
		return
	}
	stays := map[media.StreamID]bool{}
	for _, listing := range listings {
		stays[listing.Stream] = true
		d.put(&d.waiting, listing)
	}
	for _, old := range d.awaited {
		if !stays[old.Stream] {
			d.put(&d.waiting, wire.Listing{Stream: old.Stream, Ended: true})
		}
	}
	d.awaited = listings
}

// Apply takes changes from a parent. It skips those that the replica has, and those that follow a gap.
func (d *Directory) Apply(from *Replica, changes []wire.Change) {
	for _, c := range changes {
		if c.After <= from.version && from.version < c.Number {
			from.version = c.Number
			d.put(from, c.Listing)
		}
	}
}

func (d *Directory) put(from *Replica, listing wire.Listing) {
	best := wire.Listing{Stream: listing.Stream, Ended: true}
	e := d.entries[listing.Stream]
	if e == nil {
		e = &entry{Listing: best}
	}
	if e.sources = slices.DeleteFunc(e.sources, func(s source) bool { return s.replica == from }); !listing.Ended {
		e.sources = append(e.sources, source{from, listing})
	}
	for _, s := range e.sources { // the latest word counts, from a source that still hears an origin, and best the one on air
		if best.Ended || !s.listing.Orphaned && (!s.listing.Awaited || best.Orphaned) {
			best = s.listing
		}
	}
	switch {
	case best == e.Listing:
		return
	case best.Ended:
		d.live--
	case e.Ended:
		d.live++
	}
	if d.entries == nil {
		d.entries = map[media.StreamID]*entry{}
	}
	d.version++
	e.Listing, e.number = best, d.version
	d.entries[listing.Stream], d.log = e, append(d.log, change{d.version, e})
}

// ChangesAfter returns the next changes for a child that has all up to version.
func (d *Directory) ChangesAfter(version int64) (changes []wire.Change) {
	first, _ := slices.BinarySearchFunc(d.log, version+1, func(c change, number int64) int { return cmp.Compare(c.number, number) })
	for _, c := range d.log[first:] {
		if len(changes) == ChangesPerBeat {
			break
		}
		if c.current() {
			changes, version = append(changes, wire.Change{Listing: c.entry.Listing, After: version, Number: c.number}), c.number
		}
	}
	return changes
}

// Close says that a replica's link has gone. What it listed counts as orphaned, until Tidy drops it.
func (d *Directory) Close(now mono.Time, r *Replica) {
	if r.closedAt = now; r.version > 0 {
		d.closed = append(d.closed, r)
		d.amend(r, func(listing *wire.Listing) { listing.Orphaned = true })
	}
}

// amend changes all of a replica's listings.
func (d *Directory) amend(r *Replica, change func(*wire.Listing)) {
	for _, c := range d.log {
		if i := slices.IndexFunc(c.entry.sources, func(s source) bool { return s.replica == r }); i >= 0 && c.current() {
			listing := c.entry.sources[i].listing
			change(&listing)
			d.put(r, listing)
		}
	}
}

// Tidy drops what lost parents listed, and the changes that no child needs. Every child has those up to acknowledged.
func (d *Directory) Tidy(now mono.Time, acknowledged int64) {
	for ; len(d.closed) > 0 && now.Sub(d.closed[0].closedAt) > closedLife; d.closed = d.closed[1:] {
		d.amend(d.closed[0], func(listing *wire.Listing) { listing.Ended = true })
	}
	if len(d.log) <= 2*d.live+ChangesPerBeat {
		return
	}
	d.log = slices.DeleteFunc(d.log, func(c change) bool {
		// The latest change always stays, since a child is complete only once it has that.
		spent := c.current() && c.entry.Ended && c.number <= min(acknowledged, d.version-1)
		if spent {
			delete(d.entries, c.entry.Stream)
		}
		return spent || !c.current()
	})
}
