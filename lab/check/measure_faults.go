package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

func measureFaults(r readings, faults []FaultResult) {
	gaps, moves := map[record.Effect][]record.Millis{}, map[record.Effect]float64{}
	silences, asked := map[record.Effect][]record.Millis{}, 0.0
	for _, f := range faults {
		if f.Effect == record.EdgeDead {
			asked += float64(f.asked)
		}
		gaps[f.Effect] = append(gaps[f.Effect], f.gaps...)
		silences[f.Effect] = append(silences[f.Effect], f.silences...)
		moves[f.Effect] += float64(f.Moves)
		if f.Effect == record.RelayDead && f.WitnessGap > 0 {
			r.raise("relay_stall_max", float64(f.WitnessGap))
			r["relay_frames_lost"] += float64(f.FramesLost)
		}
	}
	edge, drain, origin := spreadOf(gaps[record.EdgeDead]), spreadOf(gaps[record.EdgeDrain]), spreadOf(gaps[record.OriginDead])
	r.millis("edge_gap_p99", edge, edge.P99)
	r.millis("edge_gap_max", edge, edge.Max)
	r.ratio("moved", moves[record.EdgeDead], float64(edge.Count))
	r.ratio("asked_again", asked, float64(edge.Count))
	r.millis("drain_gap_p99", drain, drain.P99)
	edgeAudio, drainAudio := spreadOf(silences[record.EdgeDead]), spreadOf(silences[record.EdgeDrain])
	r.millis("edge_audio_gap_p99", edgeAudio, edgeAudio.P99)
	r.millis("edge_audio_gap_max", edgeAudio, edgeAudio.Max)
	r.millis("drain_audio_gap_p99", drainAudio, drainAudio.P99)
	r.millis("origin_gap_p99", origin, origin.P99)
	if origin.Count > 0 {
		r["origin_moves"] = moves[record.OriginDead]
	}
}

// measureMoves counts the moves, and those among them that no fault on the viewer's own edge explains.
func (t *trial) measureMoves(r readings, moves record.Series) {
	r["moves"], r["needless_moves"] = float64(moves.Total()), 0
	var left, seated float64
	for i := range t.Viewers {
		v, strayed := &t.Viewers[i], false
		for j, s := range v.Sessions {
			// Before its first picture a viewer is still joining, and may try again because its own link lost the handshake.
			watching := slices.ContainsFunc(v.Lines, func(l record.Line) bool { return l.Start.To < s.Asked })
			if edge := edgeLeftFor(v, s); watching && !t.troubled(edge, s.Asked) && !t.evensOut(v, edge, s) && !t.renews(v.Sessions[:j], s) && !t.migratesAcrossCut(edge, s) {
				r["needless_moves"] += oneIf(s.Admitted != record.Never)
				strayed = true
			}
		}
		left, seated = left+oneIf(strayed), seated+oneIf(slices.ContainsFunc(v.Lines, func(l record.Line) bool { return !l.Start.Open }))
	}
	r.ratio("left_healthy_edge", left, seated)
}

// renews reports whether an offer belongs to a failover. Its last session had migrated at least twice, so it may have used up
// its backups, and the latest migration was from a troubled edge, no longer ago than a failover may take.
func (t *trial) renews(earlier []record.Session, s record.Session) bool {
	if s.Migrated || len(earlier) < 2 {
		return false
	}
	before, last := earlier[len(earlier)-2], earlier[len(earlier)-1]
	return before.Migrated && last.Migrated && t.troubled(before.Edge, last.Admitted) && s.Asked-last.Admitted <= resumeLimit
}

// edgeLeftFor returns the edge that a viewer left for a session, or meant to leave if it was never admitted.
func edgeLeftFor(v *record.Viewer, s record.Session) string {
	at := s.Admitted - 1
	if s.Admitted == record.Never {
		at = s.Asked
	}
	edge, _ := edgeAt(v, at)
	return edge
}

// migratesAcrossCut reports whether a session migrated from an edge whose calls were cut. Such an edge cannot renew its leases, and must stop.
func (t *trial) migratesAcrossCut(from string, s record.Session) bool {
	return s.Migrated && slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return f.Effect == record.CallsCut && slices.Contains(f.Nodes, from) && f.Widen(0, record.Second).Contains(s.Asked)
	})
}

// evensOut reports whether a move was a hand-over that evens out the load: the viewer
// was kept below its layer or had stayed for 20 s, went to an edge with fewer viewers, and its picture stood no longer than in a drain.
func (t *trial) evensOut(v *record.Viewer, from string, s record.Session) bool {
	const longestGap, leastStay = record.Second / 2, 20 * record.Second
	stayed := !slices.ContainsFunc(v.Sessions, func(o record.Session) bool {
		return o.Asked < s.Asked && o.Admitted != record.Never && s.Asked-o.Admitted < leastStay
	})
	keptLow := func(l record.Line) bool {
		return slices.ContainsFunc(l.Settled[:min(l.Layer, record.MaxLayers)], func(frames int32) bool { return frames > 0 })
	}
	if s.Admitted == record.Never || !stayed && !slices.ContainsFunc(v.Lines, keptLow) {
		return false
	}
	move := record.Span{From: s.Asked, To: s.Admitted + newsDelay}
	stood := slices.ContainsFunc(v.Lines, func(l record.Line) bool {
		return slices.ContainsFunc(l.Gaps, func(gap record.Stall) bool { return gap.Length() > longestGap && gap.Overlaps(move) })
	})
	then := record.Span{From: s.Asked, To: s.Asked}
	return !stood && t.seating[s.Edge].During(then).Peak() < t.seating[from].During(then).Peak()
}

// troubled reports whether an edge may have been under a fault, or was still recovering from one.
func (t *trial) troubled(edge string, at record.Millis) bool {
	named, unnamed := t.down(at, record.EdgeDead, record.EdgeDrain)
	return named[edge] || unnamed > 0
}

// measureOutages reads what the viewers' retries cost while every origin was down.
func (t *trial) measureOutages(r readings) {
	for _, f := range t.Faults {
		if f.Effect != record.OriginDead || f.Count < t.fleet.Origins || f.Length() < peakLength {
			continue
		}
		waited := 0.0 // seconds, summed over viewers
		for i := range t.Viewers {
			waited += t.Viewers[i].Within(f.Span).Length().Seconds()
		}
		if waited > 0 {
			r.raise("outage_offers", t.Tally.Offers.Sum(f.Span)/waited)
		}
		if before := t.edgeCores(record.Span{From: f.From - peakLength, To: f.From}); before > 0 {
			r.raise("outage_cpu", t.edgeCores(f.Span)/before)
		}
	}
}

// measureReturns reads how soon an edge that was dead gave a newcomer all its pictures.
func (t *trial) measureReturns(r readings) {
	for _, f := range t.Faults {
		if f.Effect != record.EdgeDead {
			continue
		}
		for _, edge := range f.Nodes {
			first := record.Never
			for i := range t.Viewers {
				v := &t.Viewers[i]
				if wait, pictured := firstFrame(v); pictured && v.From >= f.To && len(v.Sessions) == 1 && v.Sessions[0].Edge == edge {
					first = min(first, v.From+wait)
				}
			}
			if first != record.Never {
				r.raise("edge_return_max", float64(first-f.To))
			}
		}
	}
}

// measureFloods reads what viewers who misbehave cost the edges in memory.
func (t *trial) measureFloods(r readings) {
	for _, f := range t.Faults {
		if f.Effect != record.BadViewers {
			continue
		}
		for _, node := range t.Nodes {
			if before := node.Memory.During(record.Span{To: f.From - record.Second}).Peak(); node.Role == "edge" && before > 0 {
				r.raise("flood_memory", float64(node.Memory.During(f.Span).Peak())/float64(before))
			}
		}
	}
}
