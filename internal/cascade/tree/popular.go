package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/media"
)

// A stream is popular once two edges with one parent have many viewers of it. Every node
// then carries it, watched or not. So a new edge has the final before it is ready, as it does in a small fleet.

// crowdLife is how long word of a large audience counts. It outlasts a few lost messages.
const crowdLife = time.Second

// crowds is what a node has heard of streams with large audiences. There are few of those.
type crowds []crowd

type crowd struct {
	stream  media.StreamID
	child   string // the last to report it
	childAt mono.Time
	belowAt mono.Time // when two edges, or a relay, last reported it
	aboveAt mono.Time // when a parent last called it popular
}

func (c *crowds) of(now mono.Time, stream media.StreamID) *crowd {
	if i := slices.IndexFunc(*c, func(known crowd) bool { return known.stream == stream }); i >= 0 {
		return &(*c)[i]
	}
	*c = slices.DeleteFunc(*c, func(old crowd) bool { return now.Sub(max(old.childAt, old.aboveAt)) >= crowdLife })
	*c = append(*c, crowd{stream: stream})
	return &(*c)[len(*c)-1]
}

// takeReport takes the streams that are crowded at a child.
func (c *crowds) takeReport(now mono.Time, child topology.Peer, streams []media.StreamID) {
	for _, stream := range streams {
		known := c.of(now, stream)
		if child.Tier == topology.Relay || known.child != child.Name && now.Sub(known.childAt) < crowdLife {
			known.belowAt = now
		}
		known.child, known.childAt = child.Name, now
	}
}

// crowded lists for a relay's parents the streams that are popular among its children.
func (c *crowds) crowded(now mono.Time) (streams []media.StreamID) {
	for _, known := range *c {
		if now.Sub(known.belowAt) < crowdLife {
			streams = append(streams, known.stream)
		}
	}
	return streams
}

// popular lists the streams that the node's children are to carry.
func (c *crowds) popular(now mono.Time) (streams []media.StreamID) {
	for _, known := range *c {
		if now.Sub(max(known.belowAt, known.aboveAt)) < crowdLife {
			streams = append(streams, known.stream)
		}
	}
	return streams
}
