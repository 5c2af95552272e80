package edge

import (
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// settleTime follows the handshake, which we finish first. Firefox drops what comes sooner, and
	// never asks for it. Other browsers take media right behind our last flight; of the rest we cannot know.
	settleTime = 30 * time.Millisecond
	// A surplus viewer that has to wait hears from the edge this often, which is just enough to keep it from moving.
	surplusHeartbeat = 200 * time.Millisecond
	// After longestWait it has given up its group, and is sent the next keyframe. Only that can take it to a lower layer.
	longestWait = time.Second
)

// progress is how far the sending of a viewer's media has got.
type progress struct {
	asked     mono.Time     // when the offer came, or its main stream last had no sender; zero once the first frame has left
	sent      mono.Time     // the latest media, repairs aside
	planned   mono.Time     // the latest choice of layers
	queued    time.Duration // how long this tick has waited for the edge's own link
	leftQueue time.Duration // and how long one had that then had to wait for the session's lease
	started   bool          // every stream's start has arrived
}

// Tick does all that is due for the viewer, and returns when to call it again.
func (v *viewer) Tick(now mono.Time, conn *transport.Conn) mono.Time {
	first := v.shard == nil
	if first && !v.connect(now, conn) {
		conn.Close()
		return mono.Never
	}
	v.prefetch()
	v.follow()
	inHandshake := first || v.migration.holdsHandshake
	maySend := v.keepSession(now, conn)
	if inHandshake && !v.migration.holdsHandshake && !v.client.eager {
		return now.Add(settleTime)
	}
	if !maySend {
		v.progress.leftQueue = max(v.progress.leftQueue, conn.Queued())
		return now.Add(leaseWait)
	}
	if v.progress.leftQueue > 0 && v.rejoinQueue(conn) {
		return now.Add(-conn.Queued())
	}
	v.edge.control.collect(now, v.shard, conn)
	if v.seating.claimUntil != 0 {
		return v.awaitSeat(now, conn)
	}
	tick := v.edge.control.decided().Tick
	if v.steady(now, conn) {
		return v.serveSteady(now, conn, tick)
	}
	ignored, fed := v.ignoredFor(now, conn.Heard()), v.fedWithin(now, unfedAfter)
	if ignored > unansweredLimit || v.hasLeft(now, fed) || v.mustStartOver() || !v.keepSeat(now, conn) {
		conn.Close()
		return mono.Never
	}
	v.noteSilence(now, ignored)
	if !fed || v.givenUp(now, ignored) || v.demand.displaced.Load() {
		conn.SetUrgency(transport.Routine)
		return now.Add(tick)
	}
	if v.planDue(now, conn.Pressure() >= pressure.Backlogged) {
		v.plan(now)
	}
	if v.yieldsTick(now, conn) {
		conn.SetUrgency(transport.Routine)
		return now.Add(tick)
	}
	return v.serve(now, conn, tick)
}

// connect sets the viewer up on its shard, in its first tick. It reports false if the edge has no seat for it.
func (v *viewer) connect(now mono.Time, conn *transport.Conn) bool {
	v.shard, v.migration.connectedAt = &v.edge.shards[conn.Shard()], now
	if !v.arrive(now) {
		return false
	}
	if !v.migration.inherited && !conn.OnTCP() {
		v.edge.newcomers.confirm()
	}
	v.link = bwe.NewLink(now, rand.Uint64(), v.streams[0].video.Numbered())
	v.link.Assume(v.migration.capacity)
	v.link.AssumeUnmeasured(now, v.migration.unmeasured)
	v.receiver.conn, v.receiver.feedback = conn, &v.shard.feedback
	v.link.Observer = &v.receiver
	if !v.client.browser {
		v.link.BeGentle()
	}
	return true
}

// yieldsTick reports whether a surplus viewer must leave this tick to the others. It is then sent only heartbeats.
func (v *viewer) yieldsTick(now mono.Time, conn *transport.Conn) bool {
	yields := v.demand.surplus.Load() && v.progress.asked == 0 && v.departure.leaveBy == 0 && pressure.Of(conn.Late()) == pressure.Overdue && now.Sub(v.main().served) < longestWait
	if yields && v.edge.control.decided().Measured && v.main().frames.CanFall() {
		return false // if it missed this keyframe, it would be surplus for another group
	}
	if yields && now.Sub(max(v.progress.sent, v.reports.last)) >= surplusHeartbeat {
		v.report(now, conn)
	}
	return yields
}

// serve sends the media and the reports that are due, and returns the time of the next tick.
func (v *viewer) serve(now mono.Time, conn *transport.Conn, tick time.Duration) mono.Time {
	v.progress.queued = conn.Queued()
	if !conn.Backlogged() {
		v.gather(now)
		v.send(now, conn)
	}
	v.departIfDue(now)
	v.seekMore(now)
	v.report(now, conn)
	return v.endTick(now, conn, tick)
}

// endTick counts a tick in which the viewer was served, and returns the time of the next.
func (v *viewer) endTick(now mono.Time, conn *transport.Conn, tick time.Duration) mono.Time {
	v.shard.ticks.Add(1)
	interval, urgency := v.nextTick(now, tick)
	conn.SetUrgency(urgency)
	return now.Add(interval - v.progress.queued)
}

// follow takes note of the senders that have come or gone. Until it is called again, the viewer sees no such change.
func (v *viewer) follow() {
	for i := range v.streams {
		v.streams[i].frames.Follow()
	}
}

// outlet is the part of a transport.Conn that sending needs.
type outlet interface {
	egress.Writer
	Heard() mono.Time
}

// send sends the shard's batch.
func (v *viewer) send(now mono.Time, conn outlet) {
	sent := v.shard.batch.Send(conn, &v.account)
	if sent.Bytes == 0 {
		return
	}
	v.link.Sent(now, sent.First, sent.Numbered, sent.Bytes)
	if sent.SmallHead {
		v.link.SentSmallHead(sent.First)
	}
	v.receiver.sent(sent.Numbered)
	v.repairs.budget.earn(sent.Fresh, mostRepairs)
	v.shard.repairDebt.earn(sent.Fresh, 0)
	if sent.Fresh > 0 { // a client may drop a repair unseen, so that is no sign of life
		v.progress.sent = now
	}
	if sent.Numbered > 0 && conn.Heard() >= v.liveness.unanswered {
		v.liveness.unanswered = now
	}
}
