package edge

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/ops/audience"
)

// This file is where a session meets its cover. standby.go has the edge's side as the backup of other edges' sessions.

// ListBackups gives a session that Watch has just granted its backup edges, and adds them to the grant. It waits for a round trip to them.
func (e *Edge) ListBackups(grant *signal.Grant) {
	v := e.roster.find(grant.Session)
	if v == nil {
		return
	}
	if v.cover.WantsBackups() {
		v.introduce(grant)
	}
	if !v.cover.HasPlaces() {
		e.register.ExpectAnnouncement()
	}
}

func (v *viewer) introduce(grant *signal.Grant) {
	// Backups add a fifth to a join. While viewers who are failing over wait for the processor, those who can ask again get theirs later.
	if v.client.overlaps && v.sender.Arrival().Moved && v.edge.joins.Backlogged(mono.Now()) {
		v.cover.Postpone()
	}
	v.cover.Introduce(v.session, grant, v.describeOverlap().Partner)
}

// Seated implements cover.Session.
func (v *viewer) Seated() bool { return v.seating.seated.Load() }

// Departing implements cover.Session.
func (v *viewer) Departing() bool { return v.departure.stage != staying }

// OwesCheck implements cover.Session.
func (v *viewer) OwesCheck() bool { return v.checks.Awaited() }

// Record implements cover.Session.
func (v *viewer) Record() (audience.History, backup.Overlap) {
	if v.state != awaitingSeat {
		v.edge.register.Number(v.visit.Visit)
	}
	return v.visit.history(), v.describeOverlap()
}

// AskForNewSession implements cover.Session.
func (v *viewer) AskForNewSession(now mono.Time) {
	if v.edge.control.elsewhere.Load() > 0 || v.edge.roomFor(true, v.sender.Price()) == nil {
		v.departSoon(now)
	}
}

// Revoked implements cover.Session.
func (v *viewer) Revoked() { v.visit.endsAs(audience.EdgeFailed) }

// Abandoned implements cover.Session.
func (v *viewer) Abandoned(end audience.End) {
	v.lost = true // so that its end is not counted against the edge's reach
	v.visit.endsAs(end)
}
