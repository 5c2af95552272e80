package tree

import (
	"cmp"
	"log/slog"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/downstream"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/health"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Origin is the top of the tree. It takes frames from senders, and has only children.
type Origin struct {
	core
	log        *slog.Logger
	children   *downstream.Children
	attendance health.Attendance
	senders    *election.Senders
}

func newOrigin(config Config) *Origin {
	o := &Origin{core: newCore(config, nil), log: config.Log}
	o.children = downstream.New(o.self, o, o.port, o.feeds, o.edges, config.Log)
	surroundings := struct {
		*downstream.Children
		*health.Attendance
	}{o.children, &o.attendance}
	o.senders = election.NewSenders(o.self.Name, surroundings, o.feeds, config.Election, config.Random, config.Log)
	o.senders.MaxStreams = cmp.Or(config.MaxStreams, o.senders.MaxStreams)
	return o
}

// Publish takes a sender's offer. Past is zero for its first session. The error is a *signal.Refusal.
func (o *Origin) Publish(now mono.Time, wall time.Time, stream media.StreamID, rank signal.Rank, past signal.Past) (*election.Sender, error) {
	if len(stream.Broadcast) > wire.MaxName || len(stream.Stream) > wire.MaxName {
		return nil, signal.Refuse(signal.BadRequest, "a name is longer than %d bytes", wire.MaxName)
	}
	if o.attendance.Refuses(now, past.Session != "") {
		return nil, signal.Refuse(signal.Unavailable, "this origin is cut off from every relay and edge")
	}
	sender, err := o.senders.Add(now, wall, stream, rank, past)
	if err == nil {
		o.attendance.SenderCame()
	}
	return sender, err
}

// TakesSenders reports whether the origin is ready, or may be the last node alive.
func (o *Origin) TakesSenders(now mono.Time) bool { return o.attendance.TakesSenders(now) }

// Unheard reports whether no child may be hearing the origin, so that Standing.Unrivalled matters.
func (o *Origin) Unheard() bool { return o.attendance.Unheard() }

// HasNews reports whether children are waiting to hear something at the next Tick.
func (o *Origin) HasNews() bool { return o.feeds.Catalog.NewsForChildren }

// Push sends children the frames that senders have delivered, and reports whether it could do that without a Tick.
func (o *Origin) Push() bool { return o.children.Push() }

// NoteWork implements Parent.
func (o *Origin) NoteWork(sample downstream.WorkSample) {
	o.children.NoteWork(sample)
}

// Tick implements Node.
func (o *Origin) Tick(now mono.Time) (next mono.Time) {
	pause, beat, round := o.tick(now)
	if o.senders.NoteTick(now, pause); pause > 0 {
		o.attendance.Woke(now, pause)
	}
	if round {
		o.edges.NextRound(now)
		o.audiences.nextRound(now)
		o.feeds.Directory.SetAwaited(o.senders.Awaited(now))
		o.feeds.Directory.Tidy(now, o.children.Acknowledged())
		o.children.ReviewUplink(now, o.Ready(now))
	}
	if beat {
		o.feeds.Vouch(now)
		o.feeds.SetDemand(now, o.selectivity.note(now, o.senders.EnforceLimit(now) > SmallFleet, selectiveHold), wire.AllChunks)
		situation := health.Situation{Standing: o.standing, HasSenders: o.senders.Len() > 0}
		if situation.Children, situation.HasEdge = o.children.InTouch(now); o.attendance.Review(now, situation) {
			o.log.Warn("cut off from every relay and edge; senders that can are led to publish at another origin")
		}
		o.children.ShedStrays(now)
		o.feeds.Retire(now)
	}
	o.children.Send(now, beat, round)
	return o.clock.beatAt
}

// SetPeers implements Node.
func (o *Origin) SetPeers(now mono.Time, peers []topology.Peer) {
	o.attendance.SetPeers(now, o.self, peers)
	o.children.SetOrigins(peers)
}

// Connected implements Node.
func (o *Origin) Connected(now mono.Time, link hop.LinkID) { o.children.Accept(now, link) }

// Receive implements Node.
func (o *Origin) Receive(now mono.Time, link hop.LinkID, data []byte) {
	if message, ok := o.parse(data); ok {
		o.children.Receive(now, link, message)
	}
}

// Close implements Node.
func (o *Origin) Close(mono.Time) { o.children.Close() }

// FedAt implements Node.
func (o *Origin) FedAt() mono.Time { return o.attendance.FedAt() }

// Ready implements Node.
func (o *Origin) Ready(now mono.Time) bool { return o.attendance.Ready(now) }

// Streams implements Node.
func (o *Origin) Streams() []feed.Stats {
	now, streams := o.clock.tickedAt, o.feeds.Stats()
	for i := range streams {
		r := o.feeds.Catalog.Find(streams[i].ID)
		streams[i].Unwatched = now < o.feeds.Of(r).LeaseEnd && o.children.Unwatched(now, r)
	}
	return streams
}

// Stats implements Node.
func (o *Origin) Stats(now mono.Time) Stats {
	return Stats{Children: o.children.Stats(now), Streams: o.Streams(), Counters: o.port.Counters}
}

// TakeReport implements downstream.Owner.
func (o *Origin) TakeReport(now, sentAt mono.Time, from topology.Peer, report *wire.Report) {
	o.audiences.takeReport(now, from, report)
	o.senders.TakeReport(now, sentAt, report)
	if from.Name != o.self.Name || !o.standing.Attended { // its own edge speaks for the fleet only if there is no other
		o.senders.NoteTaken(report)
	}
	o.served.Merge(sentAt, report.Served)
	o.served.MergeAvailable(sentAt, report)
}

// ChildLeft implements downstream.Owner.
func (o *Origin) ChildLeft() { o.attendance.ChildLeft() }

// FillBeat implements downstream.Owner.
func (o *Origin) FillBeat(now mono.Time, beat *wire.Beat) {
	beat.FedAge, beat.Complete, beat.Claims, beat.Served = now.Sub(o.FedAt()), true, o.senders.Claims(now), o.served.List(now)
	beat.Asks, beat.Audiences, beat.Saves = o.senders.Asks(now), o.audiences.large, true
}
