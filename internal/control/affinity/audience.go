// Package affinity decides which edges an audience belongs on, in a fleet with many streams.
//
// An audience's home edges follow from its name, its size and the list of members. So every front door, and every
// edge that chooses backups, finds the same ones without asking anybody (journal/home-edges.md).
package affinity

import (
	"cmp"
	"iter"
	"slices"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Size is the room that an audience takes, in thousandths of an edge.
type Size int

const (
	// OneEdge is the size of an audience that would fill an edge.
	OneEdge Size = 1000
	// LeastCounted is the smallest part of an audience that an edge reports. So it reports about 50 at most.
	LeastCounted = OneEdge / 50
	// An audience has a group of edges for each whole sizePerGroup. So it takes under half of each home edge, and can double before doors hear of that.
	// One that fits one edge keeps its one group even while a third of it is counted twice, as in a migration.
	sizePerGroup = OneEdge * 7 / 10
)

// groups returns how many groups of edges an audience of this size uses in each zone.
func (s Size) groups() int { return max(int(s/sizePerGroup), 1) }

// Large reports whether an audience of this size has several groups.
func (s Size) Large() bool { return s.groups() > 1 }

// Fills reports whether it is large, and its groups would have so many edges.
func (s Size) Fills(edges int) bool { return s.Large() && s.groups()*GroupSize >= edges }

// Audience is the viewers of one stream.
type Audience struct {
	Stream media.StreamID
	Size   Size
}

// Census is what placement needs to know of a fleet with many streams. It is replaced, never changed.
type Census struct {
	Large   []Audience // those that have several groups
	Divided []string   // the broadcasts that have more streams than one session can watch, sorted
}

// Divided returns Census.Divided for the given live streams.
func Divided(live iter.Seq[media.StreamID]) (broadcasts []string) {
	counts := map[string]int{}
	for id := range live {
		if counts[id.Broadcast]++; counts[id.Broadcast] == signal.MaxStreams+1 {
			broadcasts = append(broadcasts, id.Broadcast)
		}
	}
	slices.Sort(broadcasts)
	return broadcasts
}

// Of returns the audience with which a session is placed: that of its least watched stream, since the others are on more edges anyway.
// A broadcast's streams share their home edges unless it is divided. The audience's stream then has only the broadcast's name.
func (c *Census) Of(broadcast string, streams []signal.Subscription) (least Audience) {
	least.Stream.Broadcast = broadcast
	for i, wanted := range streams {
		audience := Audience{Stream: media.StreamID{Broadcast: broadcast, Stream: wanted.Stream}}
		if at := slices.IndexFunc(c.Large, func(a Audience) bool { return a.Stream == audience.Stream }); at >= 0 {
			audience = c.Large[at]
		}
		if i == 0 || audience.Size < least.Size {
			least = audience
		}
	}
	if _, divided := slices.BinarySearch(c.Divided, broadcast); !divided {
		least.Stream.Stream = ""
	}
	return least
}

// LargestFirst orders audiences.
func LargestFirst(a, b Audience) int {
	return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Stream.Broadcast, b.Stream.Broadcast), cmp.Compare(a.Stream.Stream, b.Stream.Stream))
}
