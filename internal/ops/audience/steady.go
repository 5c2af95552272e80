package audience

import "time"

// Edges are not read at one instant, so a round can miss a viewer who is changing edges, or have it twice.
// This file bounds how far a round can be out, and gives the count within those bounds that is nearest to the last.

// silentHold is how long a silent node's viewers may still be on their way to others, or waiting for it to wake.
const silentHold = 5 * time.Second

// reading is a node's counts in the latest round that it answered.
type reading struct {
	counts   []Counts
	missedAt time.Time // the first round since, or zero
}

// leeway is what may explain a change of a broadcast's count between two rounds.
type leeway struct {
	unseen int // viewers who may be watching, and whom no node has counted
	joined int // the most by which the audience can have grown
}

// leeways compares a round with the nodes' last readings, and then keeps it in their place.
func (c *Collector) leeways(now time.Time, round map[string][]Counts) map[string]leeway {
	type life struct {
		broadcast string
		epoch     int64
	}
	all, next := map[string]leeway{}, make(map[string]reading, len(round))
	add := func(broadcast string, unseen, joined int) {
		if unseen+joined > 0 {
			all[broadcast] = leeway{all[broadcast].unseen + unseen, all[broadcast].joined + joined}
		}
	}
	sessions := map[life]int64{}
	for node, present := range round {
		clear(sessions)
		for _, counts := range c.readings[node].counts {
			sessions[life{counts.Broadcast, counts.Epoch}] = counts.Totals.Sessions - counts.Moves
		}
		for _, counts := range present {
			joined := int(counts.Totals.Sessions - counts.Moves - sessions[life{counts.Broadcast, counts.Epoch}])
			if _, known := c.readings[node]; !known {
				joined = counts.Gauges.Viewers
			}
			add(counts.Broadcast, counts.Passing, max(joined, 0))
		}
		next[node] = reading{counts: present}
	}
	for node, last := range c.readings {
		if _, answered := round[node]; answered {
			continue
		}
		if last.missedAt.IsZero() {
			last.missedAt = now
		}
		if now.Sub(last.missedAt) < silentHold {
			next[node] = last
			for _, counts := range last.counts {
				add(counts.Broadcast, counts.Gauges.Viewers+counts.Passing, 0)
			}
		}
	}
	c.readings = next
	return all
}

// steady returns the gauges to show for a round. A rise that no newcomer explains is believed once a second round has it.
// If it came while viewers were changing edges, it must also outlast silentHold, since a session that its viewer has left counts for some seconds.
func (t *tally) steady(now time.Time, present Gauges, by leeway) Gauges {
	viewers, explained := max(present.Viewers, min(t.shown.Viewers, present.Viewers+by.unseen)), t.shown.Viewers+by.joined
	switch {
	case viewers <= explained || t.shown.Viewers == 0: // those may have been waiting for a sender
		t.doubtUntil = time.Time{}
	case t.doubtUntil.IsZero():
		if viewers, t.doubtUntil = explained, now; by.unseen > 0 {
			t.doubtUntil = now.Add(silentHold)
		}
	case now.Before(t.doubtUntil):
		viewers = explained
	default:
		t.doubtUntil = time.Time{}
	}
	if present.Viewers == 0 {
		present = t.shown
	}
	return present.scaledTo(viewers)
}

func (g Gauges) scaledTo(viewers int) Gauges {
	scale := func(part int) int { return part * viewers / max(g.Viewers, 1) }
	scaled := Gauges{Viewers: viewers, Frozen: scale(g.Frozen), OnBest: scale(g.OnBest)}
	for layer, watching := range g.Layers {
		scaled.Layers[layer] = scale(watching)
	}
	return scaled
}
