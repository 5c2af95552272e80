package downstream

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/directory"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
)

// wantTimeout is how long a child's reports may leave a stream out before it is sent no more of it.
const wantTimeout = time.Second

// trialTime outlasts a link on which a child only tries a relay out. A standby is sent no long directory before then.
const trialTime = 2 * time.Second

// takeDemand notes what a child subscribes to. A relay then wants it too.
func (d *Children) takeDemand(now mono.Time, c *child, demand wire.Demand) {
	c.scope = demand.Scope
	c.recorder.patterns.Renew(now, demand.Patterns)
	d.feeds.WantMatching(now, demand.Patterns)
	for _, resume := range demand.Resumes {
		d.feeds.TakeResume(now, resume)
	}
	for _, stream := range demand.Wants {
		r := d.feeds.Catalog.Of(stream)
		c.beatDue = c.beatDue || !d.takes(c, r, wire.AllOffers)
		c.wants.renew(now, r)
		d.feeds.Want(now, r)
	}
}

// takes reports whether a child gets a stream's offers, or with wire.AllChunks its chunks.
func (d *Children) takes(c *child, r *catalog.Record, what wire.Scope) bool {
	return d.takesAll(c, what) || c.wants.has(r)
}

func (d *Children) takesAll(c *child, what wire.Scope) bool {
	return !d.feeds.Selective() || c.scope >= what || what == wire.AllOffers && d.mustArbitrate(c)
}

// Unwatched reports whether the node feeds children, and none of them names a stream, so that no edge carries it.
func (d *Children) Unwatched(now mono.Time, r *catalog.Record) bool {
	fed := func(c *child) bool { return c.fed() && c.inTouch(now) }
	return d.feeds.Selective() && slices.ContainsFunc(d.all, fed) && !slices.ContainsFunc(d.all, func(c *child) bool { return fed(c) && c.wants.has(r) })
}

// Acknowledged returns the version of the node's directory that every child has.
func (d *Children) Acknowledged() int64 {
	version := d.feeds.Directory.Version()
	for _, c := range d.all {
		version = min(version, c.directory)
	}
	return version
}

// Send sends the new chunks and the beats that are due. On a beat, active children get one, and on a round all do.
func (d *Children) Send(now mono.Time, beat, round bool) {
	// Chunks go first, so that the beat counts them. But a child drops those of a publication that has yet to be announced.
	news := d.feeds.Catalog.NewsForChildren
	if d.feeds.Catalog.NewsForChildren = false; !news {
		d.push()
	}
	if version := d.feeds.Directory.Version(); d.feeds.Selective() && version != d.announced {
		news, d.announced = true, version
	}
	if round {
		d.roundAt = now
	}
	var common *commonBeat
	for _, c := range slices.Backward(d.all) {
		if now.Sub(c.heardAt) > childTimeout {
			d.dismiss(c, "")
			continue
		}
		if round {
			c.wants.expire(c.heardAt.Add(-wantTimeout))
			c.recorder.patterns.Expire(c.heardAt.Add(-wantTimeout))
			d.nameMatching(now, c, 0)
		} else if news {
			d.nameMatching(now, c, d.roundAt)
		}
		if c.offersDue = c.offersDue || news; c.greeted && c.pacer.Due(now, round || beat && c.active, news || c.beatDue) {
			if common == nil {
				d.reviewArbiters(now)
				common = &commonBeat{Beat: wire.Beat{Selective: d.feeds.Selective(), Children: d.count((*child).fed)}}
				d.owner.FillBeat(now, &common.Beat)
			}
			d.sendBeat(now, c, common, round)
		}
	}
	d.push()
}

// Push sends the new chunks, and reports whether it could. News must be announced first, by Send.
func (d *Children) Push() (pushed bool) {
	if pushed = !d.feeds.Catalog.NewsForChildren; pushed {
		d.push()
	}
	return pushed
}

// push sends the newly released chunks, child by child, so that each gets them in few sends.
// A queue that overflows drops the end of a burst, which is for the children that matter least.
func (d *Children) push() {
	for f, fresh := range d.feeds.TakeUnpushed {
		var fed, takers float64
		var chunks [][]byte // all its takers share them
		for _, c := range d.all {
			if !c.fed() {
				continue
			}
			if fed++; !d.takes(c, f.Record, wire.AllChunks) {
				continue
			}
			if chunks == nil {
				chunks = encoded(fresh)
			}
			d.sendChunks(c, chunks)
			takers++
			d.port.Counters.ChunksSent += uint64(len(fresh))
		}
		if !d.feeds.Selective() {
			d.uplink.pushed += float64(len(fresh))
		} else if takers > 0 {
			d.uplink.pushed += float64(len(fresh)) * takers / fed
		}
	}
}

func encoded(entries []feed.Entry) [][]byte {
	chunks := make([][]byte, len(entries))
	for i, entry := range entries {
		chunks[i] = entry.Encoded
	}
	return chunks
}

// sendPulse sends a beat without its lists. Since that lacks the offers, the child does not count as fed by it.
func (d *Children) sendPulse(now mono.Time, c *child, beat *wire.Beat, streams int) {
	beat.Offers, beat.Served, beat.Asks, beat.Claims, beat.Audiences = nil, nil, nil, nil, nil
	beat.Publications, beat.Directory, beat.Partial = streams, d.feeds.Directory.Version(), true
	c.beatDue, c.briefed, c.offersDue = false, false, true
	c.pacer.Sent(now, streams)
	c.protection.endBlock()
	d.port.Write(c.link, beat)
}

// sendBeat sends a child its part of what is common to all. Between rounds, a child with many streams is told only what has changed.
func (d *Children) sendBeat(now mono.Time, c *child, common *commonBeat, round bool) {
	streams := len(c.wants.ordered)
	if d.takesAll(c, wire.AllOffers) {
		streams = len(d.feeds.All())
	}
	brief := !round && c.briefed && d.feeds.Selective() && streams >= hop.ManyStreams
	beat := common.Beat
	beat.Echo, beat.Held, beat.Full, beat.Sent = c.clock, now.Sub(c.heardAt), c.full, c.flow.sent
	beat.Arbitrate = d.mustArbitrate(c)
	// A child that is behind with its beats discards them. More of the same size would keep it behind.
	if c.deaf && d.feeds.Selective() && streams >= hop.ManyStreams {
		d.sendPulse(now, c, &beat, streams)
		return
	}
	// A child of two relays has the loads from its first. An origin may know of others than a relay that is cut off from it.
	if (c.active && round || c.beatDue) && (!c.uncounted || d.self.Tier == topology.Origin) {
		beat.Loads, beat.Totals = d.edges.ForChild(now, c.zone, c.tier)
	}
	// The first beat must have the served streams, or an edge would count as fed by an idle origin until it heard of them.
	if c.active && !round && !c.beatDue || brief {
		beat.Served, beat.Audiences = nil, nil
	} else if !d.takesAll(c, wire.AllChunks) {
		ownOnly := round && d.self.Tier == topology.Origin && c.sparing.NextRound(c.link, streams)
		beat.Served = common.servedOfWanted(c, func(r *catalog.Record) bool { return !ownOnly || d.feeds.Of(r) != nil })
	}
	// A child that only follows a stream needs its offer no more often than a standby does.
	if d.takesAll(c, wire.AllChunks) || d.takesAll(c, wire.AllOffers) && (round || c.beatDue || c.offersDue) {
		beat.Offers, c.offersDue = d.offersOfAll(now, c, common, brief && c.scope < wire.AllChunks), false
	} else {
		beat.Offers, streams = d.offersOfWanted(now, c, brief)
	}
	if beat.Publications = len(d.feeds.All()); !d.takesAll(c, wire.AllOffers) {
		beat.Claims = slices.DeleteFunc(slices.Clone(beat.Claims), func(k wire.Claim) bool { return !c.wants.has(d.feeds.Catalog.Find(k.Stream)) })
		beat.Partial, beat.Publications = true, streams
	}
	if beat.Directory = d.feeds.Directory.Version(); c.active || d.feeds.Directory.Len() <= directory.ChangesPerBeat || now.Sub(c.connectedAt) >= trialTime {
		beat.Changes = d.feeds.Directory.ChangesAfter(c.directory)
	}
	if round {
		beat.Past = d.pastFor(now, &c.recorder)
	}
	c.beatDue, c.briefed = false, true
	c.pacer.Sent(now, max(streams, d.feeds.Directory.Len()/2)+len(beat.Changes))
	c.protection.endBlock()
	d.port.Write(c.link, &beat)
}
