package check

import (
	"cmp"
	"maps"
	"slices"

	"spillway.example/spillway/lab/record"
)

// Spread summarises lengths of time, in milliseconds.
type Spread struct {
	Count int64         `json:"count"`
	P50   record.Millis `json:"p50"`
	P99   record.Millis `json:"p99"`
	Max   record.Millis `json:"max"`
}

// spreadOf sorts the values and summarises them.
func spreadOf(values []record.Millis) Spread {
	n := len(values)
	if n == 0 {
		return Spread{}
	}
	slices.Sort(values)
	return Spread{Count: int64(n), P50: values[(n-1)/2], P99: values[(99*n+99)/100-1], Max: values[n-1]}
}

// Waits counts the times that a picture was long in coming or stood still, whatever the cause, the excuse or the reason given.
type Waits struct {
	Over3s int `json:"over_3s"`
	Over5s int `json:"over_5s"`
}

func (w *Waits) add(stall record.Stall) {
	if stall.Length() > stallLimit {
		w.Over3s++
	}
	if stall.Length() > resumeLimit {
		w.Over5s++
	}
}

// Crowd sums up some viewers.
type Crowd struct {
	Name       string `json:"name"`
	Viewers    int    `json:"viewers"`
	Clean      int    `json:"clean"`
	FirstFrame Spread `json:"first_frame"`

	starts []record.Millis
}

// GroupResult is how one of the scenario's groups fared.
type GroupResult struct {
	Crowd
	Frozen  float64 `json:"frozen"`  // the share of its viewing time
	Bitrate float64 `json:"bitrate"` // the mean share of what was due; zero if nobody stayed long enough to tell
}

// EdgeResult is how the viewers who began on one edge fared.
type EdgeResult struct {
	Crowd
	Peak int64 `json:"peak"` // the most viewers in any second
}

// FaultResult is what one fault did to the viewers whom it touched.
type FaultResult struct {
	record.Fault
	Moves int `json:"moves"`
	asked int // the touched viewers who made a request
	// Gap is each touched viewer's longest stall. One under 300 ms counts as none, unless it was at a move.
	Gap         Spread        `json:"gap"`
	WitnessGap  record.Millis `json:"witness_gap"`  // the longest between two frames at any witness
	FramesLost  int64         `json:"frames_lost"`  // summed over witnesses
	WitnessNACK int64         `json:"witness_nack"` // packets that witnesses asked for

	gaps     []record.Millis
	silences []record.Millis // the same for audio, of those who had any
}

// Timeline holds what a report plots, second by second.
type Timeline struct {
	record.Tally
	Seated     map[string]record.Series `json:"seated"` // viewers, by edge
	Joins      record.Series            `json:"joins"`
	Moves      record.Series            `json:"moves,omitempty"`
	Refusals   record.Series            `json:"refusals,omitempty"`
	Stalled    record.Series            `json:"stalled,omitempty"` // pictures standing still for 300 ms or more
	FirstFrame record.Series            `json:"first_frame"`       // the longest wait of those who joined, in milliseconds
	Requests   record.Series            `json:"requests,omitempty"`
	Uplink     map[string]record.Series `json:"uplink"` // bytes, by stream
	Nodes      []record.Node            `json:"nodes,omitempty"`
}

func (t *trial) summarise(v *Verdict, taints []Taint) {
	v.Unclean = map[Taint]int{}
	for _, taint := range taints {
		if taint != "" {
			v.Unclean[taint]++
		}
	}
	for i := range t.Viewers {
		for _, line := range t.Viewers[i].Lines {
			v.Waits.add(line.Start)
			for _, gap := range line.Gaps {
				v.Waits.add(gap)
			}
		}
	}
	v.Groups, v.Edges = t.groups(taints), t.edges(taints)
	for _, f := range t.Faults {
		v.Faults = append(v.Faults, t.faultResult(f))
	}
	v.Timeline = t.timeline()
}

// crowds sorts the viewers by the name that each is given. It leaves out those given none.
func (t *trial) crowds(taints []Taint, nameOf func(*record.Viewer) (string, bool)) map[string]Crowd {
	crowds := map[string]Crowd{}
	for i := range t.Viewers {
		name, ok := nameOf(&t.Viewers[i])
		if !ok {
			continue
		}
		c := crowds[name]
		c.Viewers++
		if taints[i] == "" {
			c.Clean++
		}
		wait, _ := firstFrame(&t.Viewers[i])
		c.starts = append(c.starts, wait)
		crowds[name] = c
	}
	for name, c := range crowds {
		crowds[name] = Crowd{Name: name, Viewers: c.Viewers, Clean: c.Clean, FirstFrame: spreadOf(c.starts)}
	}
	return crowds
}

func (t *trial) groups(taints []Taint) []GroupResult {
	shares, measured := map[string]float64{}, map[string]float64{}
	for i := range t.Viewers {
		if share, ok := t.bitrateShare(&t.Viewers[i]); ok {
			shares[t.Viewers[i].Group] += share
			measured[t.Viewers[i].Group]++
		}
	}
	crowds := t.crowds(taints, func(v *record.Viewer) (string, bool) { return v.Group, true })
	var groups []GroupResult
	for _, name := range slices.Sorted(maps.Keys(crowds)) {
		groups = append(groups, GroupResult{
			Crowd: crowds[name], Frozen: frozenShare(t.Tally.Group(name)), Bitrate: shares[name] / max(1, measured[name]),
		})
	}
	return groups
}

func frozenShare(g *record.GroupTally) float64 { return float64(g.Frozen) / float64(max(1, g.Watched)) }

func (t *trial) edges(taints []Taint) []EdgeResult {
	crowds := t.crowds(taints, func(v *record.Viewer) (edge string, admitted bool) {
		eachStay(v, func(s *record.Session, _ record.Span) { edge, admitted = s.Edge, true })
		return edge, admitted
	})
	var edges []EdgeResult
	for name, seated := range t.seating {
		crowd := crowds[name]
		crowd.Name = name
		edges = append(edges, EdgeResult{Crowd: crowd, Peak: seated.Peak()})
	}
	slices.SortFunc(edges, func(a, b EdgeResult) int {
		return cmp.Or(cmp.Compare(b.Viewers-b.Clean, a.Viewers-a.Clean), cmp.Compare(b.FirstFrame.P99, a.FirstFrame.P99), cmp.Compare(a.Name, b.Name))
	})
	return edges
}

// aftermath returns the time in which a stall or a move is put down to the fault.
func aftermath(f *record.Fault) record.Span {
	switch f.Effect {
	case record.EdgeDead, record.EdgeDrain, record.RelayDead, record.OriginDead:
		return record.Span{From: f.From, To: f.From + resumeLimit}
	default:
		return f.Widen(0, record.Second)
	}
}

func (t *trial) faultResult(f record.Fault) FaultResult {
	window := aftermath(&f)
	result := FaultResult{
		Fault:       f,
		WitnessGap:  record.Millis(t.Tally.WorstGap.During(window).Peak()),
		FramesLost:  t.Tally.Skipped.During(window).Total(),
		WitnessNACK: t.Tally.NACKed.During(window).Total(),
	}
	onEdges := f.Effect == record.EdgeDead || f.Effect == record.EdgeDrain
	for i := range t.Viewers {
		v := &t.Viewers[i]
		if !v.Contains(f.From) || (onEdges && (!Struck(&f, v) || t.endedBefore(&f, v))) {
			continue
		}
		longest := longestGap(v, window)
		for _, line := range v.Lines {
			if onEdges { // a viewer that was still waiting for its first picture waits on
				longest = max(longest, line.Start.To-f.From)
			}
		}
		if search := searchDuring(v, window); search != nil && search.Admitted != record.Never {
			result.Moves++
			longest = max(longest, search.Gap)
		}
		if onEdges && askedDuring(v, record.Span{From: f.From, To: max(window.To, f.From+longest)}) {
			result.asked++
		}
		if silence, hasAudio := longestSilence(v, window); hasAudio {
			result.silences = append(result.silences, silence)
		}
		result.gaps = append(result.gaps, longest)
	}
	result.Gap = spreadOf(result.gaps)
	return result
}

// endedBefore reports whether an earlier fault had ended the viewer's session for good, with its edge's process. Its gap counts only there.
func (t *trial) endedBefore(f *record.Fault, v *record.Viewer) bool {
	return slices.ContainsFunc(t.Faults, func(earlier record.Fault) bool {
		return earlier.EndsProcess && earlier.Effect == record.EdgeDead && len(earlier.Nodes) > 0 && earlier.From < f.From && Struck(&earlier, v) &&
			!slices.ContainsFunc(v.Sessions, func(s record.Session) bool { return s.Admitted > earlier.From && s.Admitted != record.Never })
	})
}

func (t *trial) timeline() Timeline {
	line := Timeline{Tally: t.Tally, Seated: t.seating, Uplink: map[string]record.Series{}, Nodes: t.Nodes}
	for i := range t.Viewers {
		line.addViewer(&t.Viewers[i])
	}
	for _, s := range t.Senders {
		uplink := slices.Clone(s.Uplink)
		if len(uplink) > 0 && len(s.Sending) > 0 && s.Sending[0].From < 0 { // the first second holds all that came before it
			uplink[0] = uplink[0] * int64(record.Second) / int64(record.Second-s.Sending[0].From)
		}
		if s.Match == nil {
			line.Uplink[s.Stream] = uplink
		}
		for _, r := range s.Requests {
			line.Requests.Add(record.ToMillis(r.At), 1)
		}
	}
	return line
}

func (l *Timeline) addViewer(v *record.Viewer) {
	l.Joins.Add(v.From, 1)
	wait, _ := firstFrame(v)
	l.FirstFrame.Raise(v.From, int64(wait))
	for _, s := range v.Sessions {
		if _, moved := edgeAt(v, s.Admitted-1); moved && s.Admitted != record.Never {
			l.Moves.Add(s.Admitted, 1)
		}
		for _, r := range s.Refusals {
			l.Refusals.Add(r.From, 1)
		}
	}
	for _, line := range v.Lines {
		for _, gap := range line.Gaps {
			for at := gap.From / record.Second * record.Second; at < gap.To; at += record.Second {
				l.Stalled.Add(at, 1)
			}
		}
	}
}
