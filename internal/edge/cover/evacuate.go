package cover

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
)

// escape is the part of a plan that takes a session from a degraded edge. It does not wait for lower layers.
type escape struct {
	until  mono.Time // the plan is dropped then; zero for any other plan
	broken bool      // the viewer needs a keyframe anyway, so it goes at once, and even to an edge at which it cannot stay
}

// Evacuate has the session go to a backup by some time, and reports false if none would take it.
func (c *Cover) Evacuate(now mono.Time, broken bool, until mono.Time) bool {
	if c.PlanHandOver(now, backup.LowestLayers) {
		c.plan.stage, c.plan.needs, c.plan.escape = planned, backup.LowestLayers, escape{until, broken}
	}
	return c.HandOverPlanned()
}

// Heirs names the session's other edges, and first the one that a hand-over would go to. It returns nil if none would take it.
func (c *Cover) Heirs() []string { return c.backups.Heirs() }

// savesKeyframes reports whether the viewer's next keyframe is better left to its next edge, because this one would lose it.
func (c *Cover) savesKeyframes(now mono.Time) bool {
	return c.debt.Unreached() && c.shared.Reach.Doubted(now) ||
		c.shared.Source.SavesKeyframes.Load() && (c.overlaps || c.HasPlaces()) && c.sender.LacksFrames(now)
}
