package cover

import "spillway.example/spillway/internal/base/mono"

// relieveSSRCs gives each SSRC of a session whose jumps have added up a packet, a few times over, or puts it to rest. See sender/jumps.go.
func (c *Cover) relieveSSRCs(now mono.Time) {
	const rounds = 4 // they outlast a burst of loss
	if !c.backups.JumpsAddUp() || c.debt.Unreached() || c.continuing || c.conn.Heard() <= c.connectedAt {
		return
	}
	if c.exercises == rounds {
		c.sender.ForgetJumps()
		c.backups.ForgetJumps(now)
		return
	}
	c.Note(c.sender.RestIdleTracks(now))
	if c.sender.ExerciseSSRCs(now) {
		c.exercises++
	}
}

// wakeTracks wakes those that have something to carry. Call it before the backups' step, which holds the session up until they know.
func (c *Cover) wakeTracks(now mono.Time) {
	if c.sender.WakeTracks(now) {
		c.exercises = 0
		c.backups.RecallJumps(now, c.sender.Jumps()) // the track has yet to follow those from before its rest
		c.backups.Outdated()
	}
}
