// Package pressure is the one scale on which a node says how late its media is.
//
// A shard's level follows from how long its ticks have been due, whether they wait for the processor or for the path.
// Each level gives up more than the one below it. journal/pressure.md has the reasons.
package pressure

import "time"

// Level says how far behind a shard is. Levels are ordered.
type Level int

const (
	// OnTime means that ticks are no later than a shard's naps explain.
	OnTime Level = iota
	// Backlogged is usual after a keyframe. Work that can wait does: joins, reading reports and choosing layers.
	Backlogged
	// Late is more than a keyframe explains on a core with time to spare. Nothing is sent that a viewer has not asked for.
	Late
	// Overdue is more than a keyframe explains even on a full core or path. Ticks run strictly in order, and surplus viewers wait.
	Overdue
)

// The lags beyond which each level begins.
const (
	BackloggedLag = 10 * time.Millisecond
	LateLag       = 120 * time.Millisecond
	OverdueLag    = 240 * time.Millisecond
)

// Of returns the level of a shard whose ticks run so late.
func Of(lag time.Duration) Level {
	switch {
	case lag > OverdueLag:
		return Overdue
	case lag > LateLag:
		return Late
	case lag > BackloggedLag:
		return Backlogged
	}
	return OnTime
}
