package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

const (
	// freezeLimit is the longest that a clean viewer's picture stands still, one failover aside.
	freezeLimit = record.Second
	// fairShare is how much of its due bitrate a clean viewer gets.
	fairShare = 0.9
	// shortestMeasure is the least settled viewing from which a bitrate can be told.
	shortestMeasure = record.Second
	// climbTime is how long a viewer may take to regain its layer once its link has widened again.
	climbTime = 20 * record.Second
	// wireOverhead is what headers, padding and repair add to a stream on a viewer's link.
	wireOverhead = 1.15
	// swingOverhead takes its place on a link whose rate varies, where a layer fits only with a third to spare.
	swingOverhead = 4.0 / 3
)

// Taint is what kept a viewer from being clean. It is empty for a clean one.
type Taint string

// The taints, in the order in which they are looked for. No excuse lifts any of them.
const (
	NoPicture  Taint = "no-picture"
	Refused    Taint = "refused"
	SlowStart  Taint = "slow-start"
	Flawed     Taint = "flawed"
	Froze      Taint = "froze"
	LowBitrate Taint = "low-bitrate"
)

func (t *trial) taint(v *record.Viewer) Taint {
	start, pictured := firstFrame(v)
	switch {
	case wasRefused(v):
		return Refused
	case !pictured:
		return NoPicture
	case start > firstFrameLimit:
		return SlowStart
	case v.FlawCount > 0:
		return Flawed
	case t.froze(v):
		return Froze
	}
	if share, measured := t.bitrateShare(v); measured && share < fairShare {
		return LowBitrate
	}
	return ""
}

// firstFrame returns how long the viewer waited for the last of its streams, and whether all came. If not, it waited until it left.
func firstFrame(v *record.Viewer) (wait record.Millis, pictured bool) {
	pictured = true
	for _, line := range v.Lines {
		wait, pictured = max(wait, line.Start.Length()), pictured && !line.Start.Open
	}
	return wait, pictured
}

func wasRefused(v *record.Viewer) bool {
	return slices.ContainsFunc(v.Sessions, func(s record.Session) bool { return len(s.Refusals) > 0 })
}

// froze reports whether the viewer had any freeze besides one failover.
func (t *trial) froze(v *record.Viewer) bool {
	var freezes []record.Span
	for _, line := range v.Lines {
		for _, gap := range line.Gaps {
			if gap.Length() > freezeLimit {
				freezes = append(freezes, gap.Span)
			}
		}
	}
	freezes = union(freezes)
	if len(freezes) != 1 {
		return len(freezes) > 1
	}
	return searchDuring(v, freezes[0]) == nil && t.originDeath(freezes[0]) == nil
}

// bitrateShare returns how much the viewer got of what it asked for and its link
// allows, apart from the time that its joins and moves took.
func (t *trial) bitrateShare(v *record.Viewer) (share float64, measured bool) {
	var got, due float64
	for i := range v.Lines {
		line := &v.Lines[i]
		layers := t.sender(line.Stream).Layers
		if len(layers) == 0 || line.Paused {
			continue
		}
		for l := range min(len(layers), len(line.Settled)) {
			got += float64(line.Settled[l]) * frameSize(layers[l])
		}
		var length record.Millis
		for _, span := range settled(v, line) {
			due += t.due(v, i, span)
			length += span.Length()
		}
		measured = measured || length >= shortestMeasure
	}
	if !measured || due == 0 {
		return 0, false
	}
	return got / due, true
}

// due returns the bytes that a line was entitled to in a span.
func (t *trial) due(v *record.Viewer, line int, span record.Span) float64 {
	at := func(rate int, span record.Span) float64 {
		layer := t.sender(v.Lines[line].Stream).Layers[t.entitlement(v, rate)[line]]
		return layer.Frames.Sum(span) * frameSize(layer)
	}
	bytes := 0.0
	for _, f := range t.Faults {
		narrow := span.Within(f.Widen(0, climbTime))
		if f.Group == v.Group && f.Rate > 0 && narrow.Length() > 0 {
			bytes += at(v.LinkRate, record.Span{From: span.From, To: narrow.From}) + at(f.Rate, narrow)
			span.From = narrow.To
		}
	}
	return bytes + at(v.LinkRate, span)
}

// frameSize is a layer's mean. Weighing frames by it keeps a short stay from being judged on where the keyframes fell.
func frameSize(l record.Layer) float64 { return float64(l.Bytes) / float64(max(1, l.Frames.Total())) }

// entitlement returns, for each line, the highest wanted layer that fits a link of the given rate, the main picture first.
func (t *trial) entitlement(v *record.Viewer, linkRate int) []int {
	entitled := make([]int, len(v.Lines))
	overhead := wireOverhead
	if v.LinkVaries {
		overhead = swingOverhead
	}
	spare := float64(linkRate)/overhead - t.lowestRate(v)
	order := make([]int, len(v.Lines))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return v.Lines[b].Layer - v.Lines[a].Layer })
	for _, i := range order {
		layers := t.sender(v.Lines[i].Stream).Layers
		for l := min(v.Lines[i].Layer, len(layers)-1); l > 0; l-- {
			if extra := float64(layers[l].Rate - layers[0].Rate); linkRate == 0 || extra <= spare {
				entitled[i], spare = l, spare-extra
				break
			}
		}
	}
	return entitled
}

// settled returns the viewer's time outside its joins and moves. A move begins when the picture stops.
func settled(v *record.Viewer, line *record.Line) []record.Span {
	var aside []record.Span
	for _, s := range v.Sessions {
		aside = append(aside, settling(s))
	}
	for _, gap := range line.Gaps {
		if search := searchDuring(v, gap.Span); search != nil {
			aside = append(aside, record.Span{From: gap.From, To: search.Asked})
		}
	}
	var spans []record.Span
	from := v.From
	for _, span := range append(union(aside), record.Span{From: v.To, To: v.To}) {
		if to := min(span.From, v.To); from < to {
			spans = append(spans, record.Span{From: from, To: to})
		}
		from = max(from, span.To)
	}
	return spans
}

// union sorts the spans and joins those that overlap, in place.
func union(spans []record.Span) []record.Span {
	slices.SortFunc(spans, func(a, b record.Span) int { return int(a.From - b.From) })
	joined := spans[:0]
	for _, span := range spans {
		if n := len(joined); n > 0 && span.From <= joined[n-1].To {
			joined[n-1].To = max(joined[n-1].To, span.To)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}
