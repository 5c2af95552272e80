package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

// measureLinks relates the clean viewers to the links that an operator would pay for. It follows measureLoad, and builds on its readings.
func (t *trial) measureLinks(r readings, joins record.Series) {
	clean := t.cleanAtOnce(r)
	if ratio, measured := r["wire_ratio_ip"]; measured {
		r.ratio("clean_per_gbit_sent", clean, r["verified_gbit"]*ratio)
	}
	unsettled := slices.Clone(joins) // a failover is a join too
	for _, f := range t.Faults {
		if f.Effect == record.EdgeDead || f.Effect == record.EdgeDrain {
			unsettled.Add(f.From, 1)
		}
	}
	window := busiest(afterJoins(t.Tally.Verified, unsettled), peakLength)
	down, unnamed := t.down(window.From, record.EdgeDead, record.EdgeDrain)
	capacity := float64(t.fleet.LinkRate) * float64(t.fleet.Edges-len(down)-unnamed)
	r.ratio("clean_per_gbit", clean, capacity/1e9)

	var sent float64
	for _, node := range t.Nodes {
		if node.LinkSent == nil {
			continue
		}
		r["link_overflows"] += float64(node.LinkOverflows)
		if !down[node.Name] {
			sent += 8 * node.LinkSent.Sum(window) / peakLength.Seconds()
		}
	}
	if sent > 0 {
		r.ratio("link_in_use", sent, capacity)
	}
}

// cleanAtOnce returns the clean share of the largest crowd, since with churn more viewers try than ever watch together.
func (t *trial) cleanAtOnce(r readings) float64 {
	var present record.Series
	for i := range t.Viewers {
		viewer := &t.Viewers[i]
		for at := viewer.From/record.Second*record.Second + record.Second; at <= viewer.To; at += record.Second {
			present.Add(at, 1)
		}
	}
	return r["clean"] * float64(present.Peak())
}
