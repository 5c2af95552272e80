package cover

import (
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/sender"
)

const (
	// renewWithin is the time after a migration over which the offers of our own clients are spread, so that they do not come as a rush.
	renewWithin = 4 * time.Second
	// renewAgainAfter is how long an edge may take to restart.
	renewAgainAfter = 15 * time.Second
)

// serveInterim looks after a session that this edge has only while another restarts, and gives it back as soon as it can.
// Our own clients need not wait for that edge. Once they have a picture, they are asked to overlap this session with a new one,
// if there is room for that. So are those whose session could not be taken over again.
func (c *Cover) serveInterim(now mono.Time) {
	interim, over := c.backups.Interim()
	if interim {
		c.conn.Check()
	} else if !c.backups.Worn() { // the rest would read the session's lineup, which is seldom in the processor's cache
		c.noteRotation(now)
		return
	}
	asksAgain := c.CanAskAgain(now)
	switch {
	case c.sender.FirstFrameComing():
	case over && (!asksAgain || now.Sub(c.sender.Arrival().At) >= renewWithin):
		c.PlanHandOver(now, backup.LowestLayers)
	case asksAgain && (interim || c.backups.Worn()) && renewalDue(now.Sub(c.sender.Arrival().At), interim):
		c.session.AskForNewSession(now)
	}
}

// CanAskAgain reports whether the client would open a new session by itself, and be admitted.
func (c *Cover) CanAskAgain(now mono.Time) bool { return c.overlaps && !c.MayBeLockedOut(now) }

// MayBeLockedOut reports whether one of our clients may have a token of a secret that has gone. A new offer would then be refused,
// so its session is kept as a stock client's is. The backups are told, since they may restart and not know of that secret.
func (c *Cover) MayBeLockedOut(now mono.Time) bool {
	return c.noteRotation(now) || c.overlaps && c.hasToken && c.backups.Stock()
}

// noteRotation reports whether the secret of such a token has gone since the session came to this edge, and tells the backups if it has.
func (c *Cover) noteRotation(now mono.Time) bool {
	rotatedWithin := c.shared.RotatedWithin
	rotated := c.overlaps && c.hasToken && rotatedWithin != nil && rotatedWithin(now.Sub(c.sender.Arrival().At))
	if rotated && !c.backups.Stock() {
		c.backups.MarkStock()
	}
	return rotated
}

// renewalDue draws whether to renew a session at this look, so long after its migration. One in the interim is renewed at once.
// If there was no room then, the room that comes is most likely that of the edge that it awaits, and a hand-over to that needs no keyframe.
func renewalDue(age time.Duration, interim bool) bool {
	if age >= renewAgainAfter {
		return rand.N(renewWithin) < reviewEvery
	}
	return interim && age < renewWithin && rand.N(renewWithin-age) < 2*reviewEvery
}

// Limits returns those on the viewer's layers. In the interim, its feedback may go to another address.
func (c *Cover) Limits() sender.Limits {
	interim, _ := c.backups.Interim()
	unheard := interim && c.conn != nil && !c.conn.Settled()
	return sender.Limits{Lowest: c.plan.stage == lowering, Blind: unheard && !c.sender.Measured(), Unheard: unheard}
}
