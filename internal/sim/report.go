package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
)

// second is how the world stood at the end of a second.
type second struct {
	at      time.Duration
	present int
	layers  [media.MaxLayers]int // those who have a picture, by its layer
	frames  int
	offers  int
	edges   []edgeSecond
}

// edgeSecond has shares of what an edge has, but for its viewers and its dropped packets.
type edgeSecond struct {
	down                bool
	viewers, seated     int // who have a picture; who have a seat, or went a moment ago
	busy, bits, packets float64
	statedBits          float64
	dropped             int
}

func (w *world) takeSecond() second {
	s, last := second{at: now(), edges: make([]edgeSecond, len(w.edges))}, since(now()-time.Second)
	share := func(used, limit float64) float64 {
		if limit == 0 {
			return 0
		}
		return used / limit
	}
	for i, edge := range w.edges {
		used, before := edge.machine.Usage(), edge.counted
		edge.counted, s.edges[i] = used, edgeSecond{
			down: edge.down, busy: (used.Busy - before.Busy).Seconds(), dropped: used.Dropped - before.Dropped,
			statedBits: share(used.Bits-before.Bits, float64(w.layout.maxMbit)*1e6),
			bits:       share(used.Bits-before.Bits, w.layout.path.Bitrate), packets: share(used.Packets-before.Packets, w.layout.path.Packets),
		}
	}
	for _, v := range w.viewers {
		if (span{v.came, v.left}).holds(s.at) {
			s.present++
		}
		s.offers += v.offersIn(last)
		if edge := v.edgeAt(s.at); edge != "" && v.left > s.at-silentSeat {
			s.edges[slices.Index(w.edges, w.edge(edge))].seated++
		}
		if frames := v.framesIn(last); len(frames) > 0 {
			s.frames += len(frames)
			s.layers[frames[len(frames)-1].layer%media.MaxLayers]++
			s.edges[slices.Index(w.edges, w.edge(v.edgeAt(s.at)))].viewers++
		}
	}
	return s
}

func (w *world) failedIn(s *server, during span) bool {
	return slices.ContainsFunc(w.faults, func(f fault) bool { return f.server == s && during.overlaps(span{f.from, f.until}) })
}

// hasLostPackets reports whether any packet of a witness's session may have been lost.
func (w *world) hasLostPackets(s session) bool {
	cut := func(f fault) bool { return f.dropsMedia && f.server.name == s.edge && f.until >= s.granted }
	return slices.ContainsFunc(w.faults, cut) || slices.ContainsFunc(w.edges, func(e *server) bool { return e.machine.HasDropped() })
}

// describe writes all that is needed to follow a run.
func (w *world) describe(out io.Writer) {
	fmt.Fprintf(out, "%s\n   s  present  watching by layer  frames offers | per edge: watching, and %% of processor, bits and packets; dropped\n", &w.history)
	for _, s := range w.seconds {
		fmt.Fprintf(out, "%4.0f %8d %5d %7d %6d", s.at.Seconds(), s.present, s.layers, s.frames, s.offers)
		for _, e := range s.edges {
			fmt.Fprintf(out, " | %4d %3.0f %3.0f %3.0f %4d", e.viewers, 100*e.busy, 100*e.bits, 100*e.packets, e.dropped)
		}
		fmt.Fprintln(out)
	}
	for _, v := range w.examples {
		fmt.Fprintf(out, "\n%v", &v.record)
	}
}
