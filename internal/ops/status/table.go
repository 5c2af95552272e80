package status

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"spillway.example/spillway/internal/control/signal"
)

// WriteTable prints the view for a terminal.
func (f Fleet) WriteTable(out io.Writer) error { return f.WriteRows(out, Rows{}) }

// WriteRows is WriteTable with a choice of rows.
func (f Fleet) WriteRows(out io.Writer, rows Rows) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	f.writeTotals(w)
	if rows.Find == "" {
		f.writeDemand(w)
		f.writeZoneLosses(w)
	}
	f.writeBroadcasts(w)
	writeRows(w, f.Nodes, rows, "NODE\tROLE\tZONE\tSTATE\tVIEWERS\tCHILDREN\tREQUESTS\tPARENTS (state, round trip, repairs)", "nodes")
	writeRows(w, f.Senders, rows, "STREAM\tHOLDER\tADDRESS\tORIGIN\tSTATE\tCODEC\tREQUESTS\tPASSED\tREPAIRS\tLAYERS", "senders")
	if len(f.Feeds) > 0 {
		writeRows(w, f.Feeds, rows, "GATEWAY\tSTREAM\tENCODER\tSTATE\tBITRATE\tLOSSES\tDETAIL", "feeds")
	}
	f.writeTakeovers(w)
	f.writeWarnings(w)
	return w.Flush()
}

func (f Fleet) writeTotals(w io.Writer) {
	t := f.Totals
	fmt.Fprintf(w, "Nodes:\t%d\n", len(f.Nodes))
	f.writeReleases(w)
	fmt.Fprintf(w, "Viewers:\t%d of %d seats in service\n", t.Viewers, t.InService())
	f.writeFull(w)
	if t.Covered+t.CoveredInInterim > 0 {
		fmt.Fprintf(w, "Covered by a backup:\t%d (%d%%)\n", t.Covered, 100*t.Covered/max(t.Viewers, t.Covered+t.CoveredInInterim))
	}
	if t.CoveredInInterim > 0 {
		fmt.Fprintf(w, "Covered in the interim:\t%d more, if a dead edge is back within 15 s\n", t.CoveredInInterim)
	}
	f.writeCapacity(w)
	fmt.Fprintf(w, "In trouble:\t%d frozen, %d on links too thin for the lowest layers\n", t.Frozen, t.TooThin)
	fmt.Fprintf(w, "Layers watched:\t%d, lowest first\n", t.Layers)
	fmt.Fprintf(w, "First frame:\tp50 %.0f ms, p99 %.0f ms, on the worst edge\n", t.FirstFrame.P50, t.FirstFrame.P99)
	fmt.Fprintf(w, "Repairs to viewers:\t%d\n", t.ViewerRepairs)
	fmt.Fprintf(w, "Refusals:\t%s\n", listRefusals(t.Refusals))
	revoked := 0
	for _, node := range f.Nodes {
		revoked = max(revoked, node.Revocations.Entries)
	}
	fmt.Fprintf(w, "Revoked:\t%d\n", revoked)
	f.writeOverview(w)
}

// writeFull names the edges that refuse newcomers, and what each lacks.
func (f Fleet) writeFull(w io.Writer) {
	var full []string
	for _, node := range f.Nodes {
		if node.Full != "" {
			full = append(full, fmt.Sprintf("%s (%s)", node.Name, node.Full))
		}
	}
	if len(full) > 0 {
		fmt.Fprintf(w, "Full:\t%s\n", shortList(full))
	}
}

func (n Node) writeRow(w io.Writer) {
	viewers := "-"
	if n.Seats > 0 {
		viewers = fmt.Sprintf("%d/%d", n.Viewers, n.InService())
	}
	state := string(n.State)
	if n.Drained {
		state = "drained"
	}
	var parents []string
	for _, link := range n.Parents {
		parents = append(parents, fmt.Sprintf("%s (%s, %.0f ms, %d)", link.Name, link.State, link.RTT, link.Repairs))
	}
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%s\n",
		n.Name, strings.Join(n.Roles, ","), cmp.Or(n.Zone, "-"), state, viewers, n.Children, n.RequestsReceived, list(parents))
}

func (s Sender) writeRow(w io.Writer) {
	var layers []string
	for _, layer := range s.Layers {
		text := strings.TrimSpace(fmt.Sprintf("%s %dx%d %d kbit/s", layer.Codec, layer.Width, layer.Height, layer.Bitrate/1000))
		if layer.KeyframeBytes > 0 && layer.Bitrate > 0 { // at its own rate, which is also how long a full link takes to carry everybody's copy
			text += fmt.Sprintf(" (keyframe %d ms)", 8000*layer.KeyframeBytes/layer.Bitrate)
		}
		layers = append(layers, text)
	}
	state := string(s.State)
	if s.Chosen {
		state += ", chosen"
	}
	if s.Priority != nil {
		state += fmt.Sprintf(" (priority %d)", *s.Priority)
	}
	fmt.Fprintf(w, "%s/%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n",
		s.Broadcast, s.Stream, s.Holder, s.Address, s.Origin, state, s.Codec, s.RequestsReceived, s.RequestsPassed, s.Repairs, list(layers))
}

// writeTakeovers says beforehand which takeovers will cost more than the wait for a keyframe.
func (f Fleet) writeTakeovers(w io.Writer) {
	const leastShown = 50 // milliseconds
	trailing := slices.DeleteFunc(slices.Clone(f.Senders), func(s Sender) bool { return s.State != signal.StandingBy || s.Trail < leastShown })
	for _, s := range trailing[:min(len(trailing), mostNamed)] {
		fmt.Fprintf(w, "\nTakeover, %s/%s: the standby at %s may trail by %.1f s, so the video will freeze that much longer when it takes over. "+
			"To shorten that, measure its trail and give it as trail= (docs/publish/standby.md).\n", s.Broadcast, s.Stream, s.Origin, s.Trail/1000)
	}
	if more := len(trailing) - mostNamed; more > 0 {
		fmt.Fprintf(w, "\nThe same goes for %d more standbys; --json has their trails.\n", more)
	}
}

// unableToReturn lists the streams whose sender on air states no trail, though a standby does. That is likely to be another encoder.
func (f Fleet) unableToReturn() (streams []string) {
	stated := map[string]bool{}
	for _, s := range f.Senders {
		if s.State == signal.StandingBy && !s.TrailUnstated {
			stated[s.Broadcast+"/"+s.Stream] = true
		}
	}
	for _, s := range f.Senders {
		if stream := s.Broadcast + "/" + s.Stream; s.State == signal.OnAir && s.Priority != nil && s.TrailUnstated && stated[stream] {
			streams = append(streams, stream)
		}
	}
	return streams
}

// mostNamed is how many of those that share a warning are listed. The JSON has all.
const mostNamed = 12

// writeWarnings says each once, since the hosts of a fleet tend to be alike.
func (f Fleet) writeWarnings(w io.Writer) {
	subjects := map[string][]string{}
	if streams := f.unableToReturn(); len(streams) > 0 {
		subjects["the sender on air states no trail, so it cannot take the stream back from another encoder; give it trail= too"] = streams
	}
	for _, sender := range f.Senders {
		for _, warning := range sender.Warnings {
			subjects[warning] = append(subjects[warning], sender.Broadcast+"/"+sender.Stream)
		}
	}
	for _, node := range f.Nodes {
		for _, warning := range node.Warnings {
			subjects[warning] = append(subjects[warning], node.Name)
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(subjects)) {
		fmt.Fprintf(w, "\nWarning, %s: %s\n", shortList(subjects[warning]), warning)
	}
}

// shortList lists up to mostNamed items, and counts the rest.
func shortList(items []string) string {
	if len(items) > mostNamed {
		return fmt.Sprintf("%s and %d more", list(items[:mostNamed]), len(items)-mostNamed)
	}
	return list(items)
}

func list(items []string) string { return cmp.Or(strings.Join(items, ", "), "-") }
