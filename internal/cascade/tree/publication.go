package tree

import (
	"cmp"
	"hash/fnv"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// MaxPublications is the most senders that one origin takes.
	MaxPublications = 64
	// cutOffAfter is how long an origin that has lost all its children waits for one to come back.
	// With the silence before it, that is time for edges that have lost their relays to dial it from 150 ms away.
	// Any longer, and a mover that was waiting for a keyframe would miss its 3 s.
	cutOffAfter = time.Second
	// unheardAfter is when it stops its RTCP instead. A sender takes 400 ms to notice, and is refused here by then.
	unheardAfter = 600 * time.Millisecond
	// aloneAfter is how long a cut-off origin with an edge beside it refuses senders. By then all that have
	// somewhere to go have left, so one that still comes suggests that this is the last node alive.
	aloneAfter = 3 * time.Second
)

// publisher is the part of an origin that faces its senders.
type publisher struct {
	publications []*Publication
	rivalKnown   bool      // the fleet has another origin
	soughtAt     mono.Time // by when a relay will have begun a fresh dial; zero if none is known
	attendedAt   mono.Time // when a child in another process was last heard
	crowdedAt    mono.Time // when two were
	cutOff       bool
	outdoneAt    mono.Time // since when it has been unheard, and another origin may not have been
	unheard      bool      // no child may be hearing it, and its senders have another origin to try
	startedAt    mono.Time
	wokeAt       mono.Time // from its latest pause
	mayBeLast    bool      // it is cut off, and would serve alone for a sender

	informedAt, informedSince mono.Time // the latest report of a fed child, and the first of an unbroken run
}

// Publication is one sender's session at its origin. It may go on air many times, each with a new epoch.
type Publication struct {
	node    *Node
	record  *record
	id      wire.PublicationID // names it in bids
	rank    signal.Rank
	source  source
	resumed bool          // it is not the sender's first session
	feed    *feed         // nil while it is not on air
	epoch   wire.Epoch    // its latest
	paused  time.Duration // the node's longest pause since the publication was reserved
	refused error

	aired, ended bool
	outrankedAt  mono.Time
	cutoff       int64     // what the stream's becomes once this publication is proven
	heedsCutoff  bool      // its number can be compared with the stream's cutoff
	approachedAt mono.Time // when its handshake began
	bidsAhead    bool      // of its first frame
	companyUntil mono.Time // until when another sender of the stream may be connected, as far as the children have told
	shunned      shunned

	delivery
	bidding
	outlet
}

// TakesSenders reports whether the origin is ready, or may be the last node alive.
func (n *Node) TakesSenders(now mono.Time) bool { return n.Ready(now) || n.mayBeLast }

// Publish reserves a publication, which changes nothing until it starts. Its error is a *signal.Refusal.
func (n *Node) Publish(now mono.Time, stream media.StreamID, rank signal.Rank) (*Publication, error) {
	return n.Resume(now, time.Time{}, stream, rank, signal.Past{})
}

// Resume is Publish for a sender that may have had a session before.
func (n *Node) Resume(now mono.Time, wall time.Time, stream media.StreamID, rank signal.Rank, past signal.Past) (*Publication, error) {
	resumed := past.Session != ""
	r := n.memory.byStream[stream]
	live, _ := n.countStreams(now)
	switch {
	case len(stream.Broadcast) > wire.MaxName || len(stream.Stream) > wire.MaxName:
		return nil, signal.Refuse(signal.BadRequest, "a name is longer than %d bytes", wire.MaxName)
	case n.Tier != Origin:
		return nil, signal.Refuse(signal.Unavailable, "this node is not an origin")
	case (n.cutOff || n.outdone(now) || n.unheard && resumed) && !n.mayBeLast:
		return nil, signal.Refuse(signal.Unavailable, "this origin is cut off from every relay and edge")
	case len(n.publications) >= MaxPublications && (r == nil || r.feed == nil && len(r.senders) == 0):
		return nil, signal.Refuse(signal.Full, "this origin has its limit of %d senders", MaxPublications)
	case live >= MaxStreams && (r == nil || !r.live(now)):
		n.refusals.Do(func() { n.Log.Warn("refused a sender", "stream", stream, "reason", errTooManyStreams.Detail) })
		return nil, errTooManyStreams
	}
	r = n.memory.of(stream)
	p := &Publication{node: n, record: r, rank: rank, resumed: resumed, id: 1 + wire.PublicationID(n.Random.Int64N(wire.MaxPublicationID-1))}
	p.source = source{sender: p.id, priority: rank.Priority, trail: rank.Trail, senderAt: now.Add(-past.Age), sessionAt: now}
	if resumed {
		p.source.sender = senderOf(past.Session)
	}
	p.source.number = r.numberFor(p.source, past, wall)
	// A sender that resumes by age alone gets a slightly different number each time, which may fall below its own cutoff.
	p.heedsCutoff = past.Number != 0 || !resumed && p.source.number < r.cutoff
	if p.outranked(now) {
		return nil, p.refusal()
	} else if p.wasReplaced() {
		return nil, errReplaced
	}
	r.senders = append(r.senders, p)
	if n.publications = append(n.publications, p); n.mayBeLast { // it now serves alone
		n.cutOff, n.outdoneAt = false, 0
	}
	return p, nil
}

// Name gives the session's name, by which the sender's later sessions will refer to its first. It returns the sender's number.
func (p *Publication) Name(session string) (number int64) {
	if !p.resumed {
		p.source.sender = senderOf(session)
	}
	return p.source.number
}

func senderOf(firstSession string) wire.PublicationID {
	hash := fnv.New64a()
	hash.Write([]byte(firstSession))
	return 1 + wire.PublicationID(hash.Sum64()%(wire.MaxPublicationID-1))
}

// begin goes on air with an epoch above all that were heard of, and a timeline whose first frame has come at the given time.
func (p *Publication) begin(now mono.Time, wall time.Time, start media.Position, arrived mono.Time) {
	n, r := p.node, p.record
	r.epoch = wire.Epoch{
		Number: max(wall.UnixMilli(), r.epoch.Number+1, r.air.epoch.Number+1), Origin: n.Name,
		Publication: 1 + wire.PublicationID(n.Random.Int64N(wire.MaxPublicationID-1)),
		Ordinal:     max(r.epoch.Ordinal, r.air.epoch.Ordinal) + 1,
	}
	p.epoch, p.feed = r.epoch, n.carry(now, r, identity{epoch: r.epoch, startedAt: now, frameAt: arrived}, firstChunk)
	p.feed.position, p.feed.source = start, p.source
	p.beginCutoff()
	r.reach(arrived, start)
	p.tellOrigin(now)
}

// tellOrigin has the origin's other senders know how far this one has got, sooner than a child can say.
func (p *Publication) tellOrigin(now mono.Time) {
	said := p.feed.onAir(now)
	p.record.air.reach(now, now, &said)
}

// Paused returns the longest that the node has stood still since the publication was reserved, or a
// short time if it has not. That tells a session, which has no past yet, whether its first packets are stale.
func (p *Publication) Paused(now mono.Time) time.Duration {
	return max(p.paused, now.Sub(p.node.tickedAt))
}

// live reports whether the publication has started, and has neither ended nor been replaced at this origin.
func (p *Publication) live() bool {
	return p.feed != nil && p.feed.record.feed == p.feed && p.feed.endedAt == 0
}

// send passes a frame down the tree. Its chain must be whole.
func (p *Publication) send(now, arrived mono.Time, frame *media.Frame) {
	p.record.taken.frameAt = arrived
	p.record.reach(arrived, frame.Position)
	chunks := wire.Cut(p.feed.id, p.feed.next, frame)
	for i := range chunks {
		p.node.release(now, p.feed, &chunks[i])
	}
	p.tellOrigin(now)
}

// Wanted returns a mask with bit 1<<layer set for each layer whose keyframe is wanted.
func (p *Publication) Wanted(now mono.Time) (layers uint8) {
	for layer := range media.TrackID(media.MaxLayers) {
		if p.live() && p.feed.keyframeRequests.stands(now, layer) {
			layers |= 1 << layer
		}
	}
	return layers
}

// Superseded reports that the publication no longer reaches viewers: a later one exists, or its timeline lies behind what they have seen.
func (p *Publication) Superseded() bool {
	if p.feed == nil {
		return false
	}
	r := p.feed.record
	return r.feed != p.feed || r.overtakes(r.taken.epoch, p.feed.position)
}

// End withdraws the publication.
func (p *Publication) End(now mono.Time) {
	p.withdraw(now)
	p.ended = true
	p.node.publications, p.record.senders = without(p.node.publications, p), without(p.record.senders, p)
}

// withdraw ends what the publication has on air.
func (p *Publication) withdraw(now mono.Time) {
	if p.live() {
		p.node.finish(now, p.feed)
		p.tellOrigin(now)
	}
}

// reviewPublications vouches for the origin's publications, and notices if it is cut off.
// An origin that its senders reach and the fleet does not would keep them for ever.
func (n *Node) reviewPublications(now mono.Time) {
	for _, f := range n.feeds {
		f.vouchedAt = now
	}
	n.reviewStreams(now)
	hasEdge := n.countChildren(now)
	since, deserted := n.deserted(now, hasEdge)
	// One that has not been found is not the last if gossip says otherwise. It still serves a sender that it has.
	unfound := n.unfound(now)
	outnumbered := unfound && len(n.publications) == 0
	if n.mayBeLast = deserted && hasEdge && now.Sub(since) >= aloneAfter && !outnumbered; n.mayBeLast && len(n.publications) > 0 {
		deserted = false
	}
	// The edge beside a deserted origin misses the other origins' streams, and must let its viewers go.
	if !deserted || !hasEdge && !unfound {
		n.fedAt = now
	}
	cutOff := deserted && now.Sub(since) > cutOffAfter
	if cutOff && !n.cutOff {
		n.Log.Warn("cut off from every relay and edge; senders that can are led to publish at another origin")
	}
	n.cutOff = cutOff
	// The loss of an only child proves nothing, but a sender that can look elsewhere loses nothing by it.
	alone := n.rivalKnown && !hasEdge && n.attendedAt != 0 && now.Sub(n.attendedAt) > unheardAfter
	n.unheard = alone || deserted && now.Sub(since) > unheardAfter
	holdWhile(&n.outdoneAt, n.unheard && !n.standing.Unrivalled, now)
}

// countChildren notes how many children in other processes are in touch both ways, and reports whether it has one in this process.
func (n *Node) countChildren(now mono.Time) (hasEdge bool) {
	others := 0
	for _, c := range n.children {
		others += count(c.inTouch(now) && !c.own)
		hasEdge = hasEdge || c.own // which is silent only while the whole process is paused
	}
	if others > 0 {
		n.attendedAt = now
	}
	if others > 1 {
		n.crowdedAt = now
	}
	return hasEdge
}

// seeOff notes that a child has left of its own accord, which is no sign of a cut.
func (n *Node) seeOff(now mono.Time, c *child) {
	if c.inTouch(now) {
		n.crowdedAt = 0
	}
}

// deserted reports whether the origin lacks children that it should have, and since when: it lost
// several at a stroke and all that it had, or it knows of a relay and has no child. Without relays,
// losing an only child proves nothing; and with no other origin its senders have nowhere to go.
func (n *Node) deserted(now mono.Time, hasEdge bool) (since mono.Time, deserted bool) {
	switch {
	case n.unfound(now):
		return max(n.attendedAt, n.startedAt), true
	case !n.rivalKnown || n.attendedAt == now:
		return now, false
	case n.crowdedAt != 0 && n.attendedAt.Sub(n.crowdedAt) < silence:
		return n.attendedAt, true
	}
	return max(n.attendedAt, n.soughtAt), n.soughtAt != 0 && !hasEdge
}

// resume is called after the node itself has been paused, when others' silence was not their doing.
func (n *Node) resume(now mono.Time, pause time.Duration) {
	n.startedAt, n.wokeAt = cmp.Or(n.startedAt, now), now
	for _, p := range n.publications {
		p.paused = max(p.paused, pause)
	}
	if n.cutOff {
		return
	}
	if n.crowdedAt != 0 && n.tickedAt.Sub(n.attendedAt) > beatInterval {
		n.crowdedAt = n.crowdedAt.Add(now.Sub(n.attendedAt)) // they had gone before the pause: only the wait begins again
	} else {
		n.crowdedAt = 0
	}
	if n.attendedAt != 0 {
		n.attendedAt = now
	}
	if n.soughtAt != 0 {
		n.soughtAt = now.Add(DialTimeout)
	}
}
