package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

// exodus is the share of all viewers that must leave within a second for an overload to count as over.
const exodus = 0.05

// measureEarlier measures those who were already watching when the surge began.
func (t *trial) measureEarlier(r readings, surge record.Span, taints []Taint) {
	var earlier, clean, kept, keptBriefly float64
	for i, taint := range taints {
		v := &t.Viewers[i]
		if v.From >= surge.From {
			continue
		}
		_, pictured := firstFrame(v)
		gap := longestGap(v, record.Span{From: surge.From, To: v.To})
		earlier++
		clean += oneIf(taint == "")
		kept += oneIf(pictured && gap <= freezeLimit)
		keptBriefly += oneIf(pictured && gap <= stallLimit)
	}
	r.ratio("clean_before_surge", clean, earlier)
	r.ratio("kept_picture", kept, earlier)
	r.ratio("kept_picture_3s", keptBriefly, earlier)
}

// measureBystanders measures those whom an edge's death should not have touched: they were watching at another. A slowdown should touch nobody.
func (t *trial) measureBystanders(r readings) {
	for i := range t.Faults {
		f := &t.Faults[i]
		if f.Effect != record.EdgeDead && f.Effect != record.EdgeSlow {
			continue
		}
		var bystanders, disturbed float64
		for j := range t.Viewers {
			v, meanwhile := &t.Viewers[j], f.Widen(0, recovery)
			if edge, admitted := edgeAt(v, f.From); admitted && v.Contains(f.From) && !t.strikes(edge, meanwhile) {
				bystanders++
				disturbed += oneIf(longestGap(v, meanwhile) > freezeLimit)
			}
		}
		if bystanders > 0 {
			r.raise("bystanders_frozen", disturbed/bystanders)
		}
	}
}

// strikes reports whether an edge can have been dead at some time in a span.
func (t *trial) strikes(edge string, span record.Span) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return f.Effect == record.EdgeDead && f.Overlaps(span) && (len(f.Nodes) == 0 || slices.Contains(f.Nodes, edge))
	})
}

// measureGoodput compares the frames delivered in each 5 s with the most until then, from the surge's start until a crowd leaves.
func (t *trial) measureGoodput(r readings, surge record.Span, leavings []record.Millis) {
	var peak float64
	for window := (record.Span{To: peakLength}); len(leavings) > 0 && window.To <= leavings[0]; window = window.Widen(-record.Second, record.Second) {
		frames := t.Tally.Frames.Sum(window)
		if peak = max(peak, frames); window.To > surge.From && peak > 0 {
			r.lower("frames_held", frames/peak)
		}
	}
}

// measureReopening reads for how long the fleet still refused for want of room or time, once a crowd had left or an edge was back.
// That is known only if somebody was admitted afterwards.
func (t *trial) measureReopening(r readings, surge record.Span, leavings []record.Millis) {
	lastFull := longAgo
	for i := range t.Viewers {
		for _, s := range t.Viewers[i].Sessions {
			for _, refusal := range s.Refusals {
				if slices.Contains([]string{"full", "measuring", "busy", "queued"}, refusal.Reason) {
					lastFull = max(lastFull, refusal.To)
				}
			}
		}
	}
	if len(t.admissions) == 0 || t.admissions[len(t.admissions)-1] < lastFull {
		return
	}
	over := surge.To
	if len(leavings) > 1 { // the last is the end of the run
		over = leavings[len(leavings)-2]
	}
	for _, f := range t.Faults {
		if f.Effect == record.EdgeDead && f.To < lastFull {
			over = max(over, f.To)
		}
	}
	r["admits_again"] = float64(max(0, lastFull-over))
}

// leavings returns the seconds in which a crowd left. The last is the end of the run.
func (t *trial) leavings(joins record.Series) (moments []record.Millis) {
	var left record.Series
	for i := range t.Viewers {
		left.Add(t.Viewers[i].To, 1)
	}
	for second, viewers := range left {
		at := record.Millis(second) * record.Second
		net := float64(viewers - joins.During(record.Span{From: at, To: at}).Total())
		if n := len(moments); net >= exodus*float64(len(t.Viewers)) || second == len(left)-1 {
			if n == 0 || at-moments[n-1] > record.Second { // one leaving may fall in two seconds
				moments = append(moments, at)
			}
		}
	}
	return moments
}

// measureKeptLow counts those who stayed to the end, and then had a lower layer than they were due.
func (t *trial) measureKeptLow(r readings, leavings []record.Millis) {
	var stayed, low float64
	for i := range t.Viewers {
		v := &t.Viewers[i]
		if _, pictured := firstFrame(v); !pictured || v.To < leavings[len(leavings)-1] {
			continue
		}
		stayed++
		for line, due := range t.entitlement(v, v.LinkRate) {
			if v.Lines[line].Layer-v.Lines[line].Lowered < due {
				low++
				break
			}
		}
	}
	r.ratio("kept_low", low, stayed)
}

// longestGap returns the longest stall that overlaps a span.
func longestGap(v *record.Viewer, span record.Span) (longest record.Millis) {
	for _, line := range v.Lines {
		for _, gap := range line.Gaps {
			if gap.Overlaps(span) {
				longest = max(longest, gap.Length())
			}
		}
	}
	return longest
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
