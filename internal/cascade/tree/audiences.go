package tree

import (
	"iter"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/media"
)

// In a selective fleet, each edge reports the sizes of its audiences to the parents that feed it. Parents add them up,
// and send down the large ones. Front doors spread such an audience over more edges.
// Once it uses the whole fleet, every node carries its stream, so a new edge has the final before it is ready.

const (
	// reportedLife is how long another node's count is used. A dead edge's has lapsed by the time its viewers are counted at their backups.
	reportedLife = 300 * time.Millisecond
	// peakLife is how long a total stands before a lower one replaces it. It outlasts the failure of a relay.
	peakLife = 2 * time.Second
	// dividedLife is how long the list of divided broadcasts is used, since making it visits every stream.
	dividedLife = 500 * time.Millisecond
	// mostAudiences bounds the list in a message. The largest are kept.
	mostAudiences = 128
	// mostWatched is how many streams go first when their origin fails.
	mostWatched = 32
)

// audiences is what a node has heard of the sizes of audiences.
type audiences struct {
	reported map[reporter]counts
	totals   counts // of the large audiences, by the parents' word or the children's
	peaks    counts // the same over a longer time, for front doors
	// below and large are the children's sums and the totals, as of the last round.
	below, large []affinity.Audience
	top          counts // the mostWatched of below, lately

	// counter is the relay that was last told this node's counts, at countedAt.
	counter   string
	countedAt mono.Time

	divided   []string
	dividedAt mono.Time
}

// reporter names a child. A relay and an edge in one process have the same name.
type reporter struct {
	name string
	tier topology.Tier
}

type count struct {
	size affinity.Size
	at   mono.Time
}

func newAudiences() audiences {
	return audiences{reported: map[reporter]counts{}, totals: counts{}, peaks: counts{}, top: counts{}}
}

// takeReport takes a child's counts. A child that only stands by is counted by another parent.
func (a *audiences) takeReport(now mono.Time, from topology.Peer, report *wire.Report) {
	child := reporter{from.Name, from.Tier}
	if !report.Active {
		delete(a.reported, child)
		return
	}
	for _, audience := range report.Audiences {
		if a.reported[child] == nil {
			a.reported[child] = counts{}
		}
		a.reported[child][audience.Stream] = count{audience.Size, now}
	}
}

// mayTell reports whether a parent may be told this node's counts. Origins add up what their relays say, so only one relay
// may have them at a time, and the next must wait until they have lapsed at the last one and above it. Peaks outlast that wait.
func (a *audiences) mayTell(now mono.Time, parent topology.Peer) bool {
	if parent.Tier != topology.Relay {
		return true
	}
	if parent.Name != a.counter && a.counter != "" && now.Sub(a.countedAt) < 2*reportedLife {
		return false
	}
	a.counter, a.countedAt = parent.Name, now
	return true
}

// takeTotal takes a parent's total.
func (a *audiences) takeTotal(now mono.Time, total affinity.Audience) {
	a.totals.raise(now, total, reportedLife)
}

func (a *audiences) nextRound(now mono.Time) {
	sums := counts{}
	for child, reported := range a.reported {
		if reported.expire(now, reportedLife); len(reported) == 0 {
			delete(a.reported, child)
		}
		for stream, c := range reported {
			sums[stream] = count{size: sums[stream].size + c.size}
		}
	}
	a.below = sums.largest()
	a.top.expire(now, peakLife)
	for i, sum := range a.below {
		if i < mostWatched {
			a.top.raise(now, sum, peakLife)
		}
		if sum.Size.Large() {
			a.takeTotal(now, sum)
		}
	}
	a.totals.expire(now, reportedLife)
	a.large = a.totals.largest()
	for _, total := range a.large {
		a.peaks.raise(now, total, peakLife)
	}
	a.peaks.expire(now, peakLife)
}

type counts map[media.StreamID]count

// raise notes a size. A lower one replaces the last only in the second half of that one's life.
func (c counts) raise(now mono.Time, a affinity.Audience, life time.Duration) {
	if last := c[a.Stream]; a.Size >= last.size || now.Sub(last.at) > life/2 {
		c[a.Stream] = count{a.Size, now}
	}
}

func (c counts) expire(now mono.Time, life time.Duration) {
	maps.DeleteFunc(c, func(_ media.StreamID, last count) bool { return now.Sub(last.at) > life })
}

func (c counts) largest() (list []affinity.Audience) {
	for stream, last := range c {
		list = append(list, affinity.Audience{Stream: stream, Size: last.size})
	}
	slices.SortFunc(list, affinity.LargestFirst)
	return list[:min(len(list), mostAudiences)]
}

// census returns Node.Census for the streams that the node knows to be live.
func (c *core) census(now mono.Time, live iter.Seq[media.StreamID]) *affinity.Census {
	if !c.feeds.Selective() {
		return nil
	}
	a := &c.audiences
	if now.Sub(a.dividedAt) >= dividedLife {
		a.divided, a.dividedAt = affinity.Divided(live), now
	}
	return &affinity.Census{Large: a.peaks.largest(), Divided: a.divided}
}

// MostWatched reports whether a stream has one of the largest audiences.
func (o *Origin) MostWatched(stream media.StreamID) bool { return o.audiences.top[stream].size > 0 }

// Census implements Node.
func (o *Origin) Census(now mono.Time) *affinity.Census {
	return o.census(now, o.senders.LiveStreams(now))
}

func (r *receiver) Census(now mono.Time) *affinity.Census {
	return r.census(now, r.feeds.Directory.Streams)
}
