package status

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
)

// mostBroadcastRows is how many broadcasts the table lists. The JSON has all.
const mostBroadcastRows = 20

func (f Fleet) writeBroadcasts(w io.Writer) {
	if f.CountedBy == "" && f.Totals.Viewers > 0 {
		fmt.Fprintln(w, "\nNo origin has answered with the broadcasts' figures.")
	}
	if len(f.Broadcasts) > 0 {
		fmt.Fprintln(w, "\nBROADCAST\tVIEWERS\tPEAK\tSESSIONS\tWATCH TIME\tFIRST FRAME (p50, p99)\tFROZEN\tFREEZES\tLAYERS\tREFUSALS")
	}
	for _, b := range f.Broadcasts[:min(len(f.Broadcasts), mostBroadcastRows)] {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%v\t%.0f, %.0f ms\t%d\t%d\t%d\t%s\n", b.Name, b.Viewers, b.Peak, b.Sessions, wholeSeconds(b.WatchSeconds),
			b.FirstFrameMS.P50, b.FirstFrameMS.P99, b.Frozen, b.Freezes, b.Layers, listRefusals(b.Refusals))
	}
	if more := len(f.Broadcasts) - mostBroadcastRows; more > 0 {
		fmt.Fprintf(w, "There are %d more broadcasts; --json lists all.\n", more)
	}
}

func wholeSeconds(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

func listRefusals[Count int64 | uint64](counts map[signal.Reason]Count) string {
	var refusals []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		refusals = append(refusals, fmt.Sprintf("%d %s", counts[reason], reason))
	}
	return list(refusals)
}

// Sessions is a page of live sessions.
type Sessions struct {
	Sessions []audience.Session `json:"sessions"` // oldest first
	Page
}

// Sessions returns the first page of the live sessions. An empty holder or broadcast matches all.
func (c Client) Sessions(ctx context.Context, holder, broadcast string) (found Sessions, err error) {
	err = c.do(ctx, http.MethodGet, "/sessions?"+filters(holder, broadcast), &found)
	return found, err
}

// filters leaves out an empty one, which the API would refuse.
func filters(holder, broadcast string) string {
	query := url.Values{"holder": {holder}, "broadcast": {broadcast}}
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	return query.Encode()
}

// Broadcast returns one broadcast's figures, with its trend.
func (c Client) Broadcast(ctx context.Context, name string) (figures audience.Broadcast, err error) {
	err = c.do(ctx, http.MethodGet, "/broadcasts/"+url.PathEscape(name), &figures)
	return figures, err
}

// WriteTable prints the sessions for a terminal.
func (s Sessions) WriteTable(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if s.Total == 0 {
		fmt.Fprintln(w, "No live session matches.")
	} else {
		fmt.Fprintln(w, "HOLDER\tBROADCAST\tEDGE\tADDRESS\tWATCHED\tROUND TRIP\tLOSS\tFREEZES\tMIGRATIONS\tLAYERS (0 is the lowest)")
	}
	for _, session := range s.Sessions {
		freezes := fmt.Sprint(session.Freezes)
		if session.Frozen {
			freezes += ", frozen now"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s/%s\t%v\t%.0f ms\t%.1f%%\t%s\t%d\t%s\n", cmp.Or(session.Holder, session.Token, "-"), session.Broadcast, session.Edge,
			session.Address, session.Transport, wholeSeconds(session.WatchSeconds), session.RTT, 100*session.Loss, freezes, session.Migrations, describeLayers(session.Streams))
	}
	if s.Total > len(s.Sessions) {
		fmt.Fprintf(w, "These are %d of %d sessions.\n", len(s.Sessions), s.Total)
	}
	writeUnreached(w, s.Unreached)
	return w.Flush()
}

func describeLayers(streams []audience.Stream) string {
	described := make([]string, len(streams))
	for i, stream := range streams {
		if described[i] = stream.Name; stream.Layer >= 0 {
			described[i] += fmt.Sprintf(" on layer %d", stream.Layer)
		}
		described[i] += ": " + stream.Why.Explain()
	}
	return strings.Join(described, "; ")
}
