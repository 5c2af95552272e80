package check

import (
	"cmp"
	"slices"

	"spillway.example/spillway/lab/record"
)

// measureStreams measures where the streams of a run with matches went.
func (t *trial) measureStreams(r readings) {
	if !slices.ContainsFunc(t.Senders, func(s record.Sender) bool { return s.Match != nil }) {
		return
	}
	r["streams"] = float64(len(t.Senders))
	t.measureFirstViewers(r)
	t.measureReach(r)
	for _, node := range t.Nodes {
		if len(node.IdleBytes) > 0 {
			r.raise("idle_edge_mbit", float64(node.IdleBytes.Peak())*8/1e6)
		}
	}
}

// measureFirstViewers measures the wait of each edge's first viewer of each stream.
func (t *trial) measureFirstViewers(r readings) {
	type place struct{ edge, stream string }
	firsts := map[place]record.Span{}
	for i := range t.Viewers {
		v := &t.Viewers[i]
		for _, line := range v.Lines {
			if len(v.Sessions) == 0 || v.Sessions[0].Edge == "" {
				continue
			}
			at := place{v.Sessions[0].Edge, line.Stream}
			if earlier, found := firsts[at]; !found || line.Start.From < earlier.From {
				firsts[at] = line.Start.Span
			}
		}
	}
	var waits []record.Millis
	for _, wait := range firsts {
		if !t.nodeFailedBefore(wait) {
			waits = append(waits, wait.Length())
		}
	}
	spread := spreadOf(waits)
	r.millis("first_viewer_p99", spread, spread.P99)
	r.millis("first_viewer_max", spread, spread.Max)
}

// nodeFailedBefore reports whether a fault struck a node during a wait, or so shortly before that viewers may still have been resuming.
func (t *trial) nodeFailedBefore(wait record.Span) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.Count > 0 && wait.Widen(resumeLimit, 0).Contains(f.From) })
}

// measureReach counts the edges that took a stream at once, if all its viewers so far would have fitted the seats of one.
// An edge that has failed does not count from then on, since another has had to take its place.
func (t *trial) measureReach(r readings) {
	audiences := map[string]*record.Series{}
	for i := range t.Viewers {
		v := &t.Viewers[i]
		for _, line := range v.Lines {
			audiences[line.Stream] = cmp.Or(audiences[line.Stream], new(record.Series))
			for at := (v.From/record.Second + 1) * record.Second; at <= v.To; at += record.Second {
				audiences[line.Stream].Add(at, 1)
			}
		}
	}
	type moment struct {
		at           record.Millis
		zone, stream string
	}
	edges := map[moment]float64{}
	var samples, carried float64
	for _, node := range t.Nodes {
		for _, sample := range node.Carried {
			if slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.From <= sample.At && slices.Contains(f.Nodes, node.Name) }) {
				continue
			}
			samples, carried = samples+1, carried+float64(len(sample.Streams))
			for _, stream := range sample.Streams {
				edges[moment{sample.At, node.Zone, stream}]++
			}
		}
	}
	r.ratio("streams_per_edge", carried, samples)
	for m, count := range edges {
		audience := *cmp.Or(audiences[m.stream], new(record.Series))
		if audience[:min(len(audience), int(m.at/record.Second)+1)].Peak() <= int64(t.fleet.Seats) {
			r.raise("stream_reach", count)
		}
	}
}
