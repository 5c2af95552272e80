package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

// measureLoad reads what the edges cost while they delivered the most.
func (t *trial) measureLoad(r readings, joins record.Series) {
	window := busiest(afterJoins(t.Tally.Verified, joins), peakLength)
	gbit := t.Tally.Verified.Sum(window) * 8 / 1e9 / peakLength.Seconds()
	r["verified_gbit"] = gbit

	var viewers, growth, seats float64
	for _, node := range t.Nodes {
		seated := t.seating[node.Name]
		if node.Role != "edge" {
			continue
		}
		viewers += seated.Sum(window) / peakLength.Seconds()
		if len(node.Memory) > 0 {
			growth += float64(node.Memory.Peak() - idle(node.Memory, seated))
			seats += float64(seated.Peak())
		}
	}
	if cores := t.edgeCores(window); cores > 0 {
		r["edge_cores"], r["gbit_per_core"], r["viewers_per_core"] = cores, gbit/cores, viewers/cores
	}
	r.ratio("memory_per_viewer", growth/1000, seats)
}

// coresGiven returns how many cores the edges had to themselves, all together.
func (t *trial) coresGiven() (cores int) {
	for _, m := range t.Machines {
		cores += m.EdgeCores
	}
	switch {
	case len(t.Machines) > 0:
		return cores
	case t.fleet.SharedCores:
		return t.fleet.EdgeCores
	}
	return t.fleet.Edges * t.fleet.EdgeCores
}

// edgeCores returns how many cores the edges used in a span, on average.
func (t *trial) edgeCores(span record.Span) (cores float64) {
	for _, node := range t.Nodes {
		if node.Role == "edge" {
			cores += node.CPU.Sum(span) / float64(span.Length())
		}
	}
	return cores
}

// afterJoins blanks the seconds in which viewers were joining or catching up, if a window is left after them.
func afterJoins(s, joins record.Series) record.Series {
	const catchUp = 1 // second
	busy := len(joins) + catchUp
	if record.Millis(len(s)-busy)*record.Second < peakLength {
		return s
	}
	return append(make(record.Series, busy), s[busy:]...)
}

// idle returns the most memory that an edge held before its first viewer: its cache, and the collector's room for it.
func idle(memory, seated record.Series) int64 {
	first := slices.IndexFunc(seated, func(viewers int64) bool { return viewers > 0 })
	return memory[:min(max(1, first), len(memory))].Peak()
}

// measureBalance compares the edges that were in service when the audience was largest.
func (t *trial) measureBalance(r readings) {
	var total record.Series
	for _, seated := range t.seating {
		total.Merge(seated)
	}
	second := busiest(total, record.Second)
	r["seated"] = float64(mostSeated(t.Viewers))
	named, unnamed := t.down(second.From, record.EdgeDead, record.EdgeDrain)
	var most, sum float64
	for edge, seated := range t.seating {
		if !named[edge] {
			most, sum = max(most, seated.Sum(second)), sum+seated.Sum(second)
		}
	}
	if edges := float64(t.fleet.Edges - len(named) - unnamed); edges > 1 {
		r.ratio("imbalance", most*edges-sum, sum)
	}
}

// measureBackups compares the edges' work as backups. It goes by the answers, so it counts only until the first edge fails or drains.
func (t *trial) measureBackups(r readings) {
	until := record.Never
	for _, f := range t.Faults {
		if f.Effect == record.EdgeDead || f.Effect == record.EdgeDrain {
			until = min(until, f.From)
		}
	}
	sessions := map[string]float64{}
	for i := range t.Viewers {
		var backups []string
		for _, s := range t.Viewers[i].Sessions {
			if s.Admitted < until {
				backups = s.Backups
			}
		}
		for _, edge := range backups {
			sessions[edge]++
		}
	}
	var most, sum float64
	for _, count := range sessions {
		most, sum = max(most, count), sum+count
	}
	if sum > 0 {
		r["backed_up_max"] = most
		r.ratio("backup_imbalance", most*float64(t.fleet.Edges), sum)
	}
}
