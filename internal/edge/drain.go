package edge

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/balance"
)

const (
	// drainGap spaces the viewers out, if there is time, so that the other edges see a stream of joins and not a wall.
	drainGap = 3 * time.Millisecond
	// handOverWithin is how long a hand-over waits for a picture to carry it. The room elsewhere that it counted on may then be gone.
	handOverWithin = time.Second
	// silentWait is how long a drain goes on for viewers who are silent, and so have no seat.
	silentWait = backup.UnheardWait + time.Second
	// stayFor is how long evening out passes over a stock client whose backups had no room, so that others get their turn.
	stayFor = 10 * time.Second
)

// Drain refuses newcomers, hands every viewer over to another edge, and returns when none is left.
// However many they are, all are told within half the time that ctx leaves.
func (e *Edge) Drain(ctx context.Context) error {
	self, others := e.amongOthers()
	e.standing.drain.Store(balance.NewDrain(self, others, e.manyStreams != nil && e.manyStreams()))
	e.draining.Store(true)
	began, gap := time.Now(), drainGap
	if deadline, ok := ctx.Deadline(); ok {
		gap = min(gap, deadline.Sub(began)/time.Duration(2*max(e.roster.len(), 1)))
	}
	pace := time.NewTicker(drainGap)
	defer pace.Stop()
	seatedAt := began
	for waiting, next := e.roster.all(), began; e.hasOrExpectsViewers() || time.Since(seatedAt) < silentWait && slices.ContainsFunc(e.roster.all(), (*viewer).awaitsHeir); {
		if e.roster.len() > 0 {
			seatedAt = time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-pace.C:
		}
		if len(waiting) == 0 {
			waiting, gap = e.roster.all(), drainGap // an offer may have been on its way in
		}
		for ; len(waiting) > 0 && time.Since(next) >= 0; waiting, next = waiting[1:], next.Add(gap) {
			waiting[0].session.Do(waiting[0].drain)
		}
	}
	for _, v := range e.roster.all() {
		v.session.Close() // it has no seat, and would take one again if it were heard
	}
	return nil
}

// hasOrExpectsViewers reports whether a draining edge has seats that are taken or promised.
// It asks in the order in which a session arrives, so that none slips between the two questions.
func (e *Edge) hasOrExpectsViewers() bool {
	return e.backups != nil && e.backups.Drain() || e.roster.len() > 0
}

// awaitsHeir reports whether the viewer has connected, and a backup may yet take it. Any goroutine may call it.
func (v *viewer) awaitsHeir() bool { return v.seating.connected.Load() && v.cover.HasPlaces() }

// drain has the viewer migrate, or else depart.
func (v *viewer) drain(now mono.Time) {
	v.followPartner(now)
	d := &v.departure
	if shares := v.edge.standing.drain.Load(); shares != nil && !d.routed {
		d.routed, d.anew = true, shares.OpensAnew(v.cover.Heirs()) && v.cover.CanAskAgain(now) || d.anew
	}
	if d.anew || !v.cover.PlanHandOver(now, backup.LowestLayers) && !v.cover.AwaitsBackup(now) {
		v.departSoon(now)
	}
}

// handOver asks the viewer to leave for an edge with room, and reports false if it is about to already, or has lately had to stay.
func (v *viewer) handOver(now mono.Time) bool {
	until := v.departure.askedUntil.Load()
	again := mono.Time(until)
	if v.sender.Arrival().Stays && again != 0 && again != mono.Never {
		again = again.Add(stayFor)
	}
	return again <= now && v.departure.askedUntil.CompareAndSwap(until, int64(now.Add(handOverWithin)))
}

// relieveEdge plans a hand-over for the sake of the edge's load, and counts it.
func (v *viewer) relieveEdge(now mono.Time, needs backup.Outlook) {
	if planned := v.cover.HandOverPlanned(); v.cover.PlanHandOver(now, needs) && !planned {
		v.edge.control.handedOver.Add(1)
	}
}

// evacuate has a viewer for whom the edge has no processor time go to a backup, if one has room.
func (v *viewer) evacuate(now mono.Time) { v.relieveEdge(now, backup.LowestLayers) }

// departIfDue carries out a hand-over if one of the viewer's pictures has just moved. Only that can carry the news in time.
// It also goes on with a departure that waits for its backups, or for a picture that does not come.
func (v *viewer) departIfDue(now mono.Time) {
	if stage := v.departure.stage; stage == dismissing || stage == awaitingPicture {
		v.departSoon(now)
	}
	if v.Departing() || mono.Time(v.departure.askedUntil.Load()) <= now {
		return
	}
	v.relieveEdge(now, backup.AllLayers)
	if !v.cover.HandOverPlanned() && !v.sender.Arrival().Stays && !v.departure.stranded.Load() && !v.cover.MayBeLockedOut(now) && v.sender.SentFrameAt(now) {
		v.departure.askedUntil.Store(int64(mono.Never))
		v.edge.control.handedOver.Add(1)
		v.departure.optional = v.client.overlaps
		v.depart(now)
	}
}
