package status

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"spillway.example/spillway/internal/ops/audience"
)

// History is a holder's latest sessions.
type History struct {
	Sessions  []audience.Story `json:"sessions" doc:"The latest first. One with an empty session is the report of a player that had none."`
	Unreached []string         `json:"unreached" doc:"The nodes that did not answer, and may have more."`
}

// Quality is how a broadcast's viewers have fared.
type Quality struct {
	Groups    []audience.Group `json:"groups"`
	Unreached []string         `json:"unreached" doc:"The nodes that did not answer, whose viewers are left out."`
}

// History returns a holder's. An empty broadcast matches all.
func (c Client) History(ctx context.Context, holder, broadcast string) (history History, err error) {
	err = c.do(ctx, http.MethodGet, "/history?"+filters(holder, broadcast), &history)
	return history, err
}

// WriteTable prints the history for a terminal.
func (h History) WriteTable(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(h.Sessions) == 0 {
		fmt.Fprintln(w, "No node remembers a session that matches.")
	}
	for _, s := range h.Sessions {
		what := fmt.Sprintf("session %s from %s, watched for %v", s.ID, cmp.Or(s.Address, "an unknown address"), wholeSeconds(s.WatchSeconds))
		if s.ID == "" {
			what = "no session"
		}
		fmt.Fprintf(w, "%s %s on %s: %s\n", s.Started.Format(time.DateOnly), s.Broadcast, cmp.Or(s.Device, "an unknown device"), what)
		for _, event := range s.Events {
			fmt.Fprintf(w, "  %s\t%s\t%s\n", event.At.Format("15:04:05Z07:00"), event.Node, describeEvent(event))
		}
		if s.Dropped > 0 {
			fmt.Fprintf(w, "  %d earlier events are left out.\n", s.Dropped)
		}
		if s.Migrations >= len(s.Edges) && s.ID != "" {
			fmt.Fprintf(w, "  An earlier edge has gone, and its events with it. Edges counted %d freezes, and may have missed some around its end.\n", s.Freezes)
		}
	}
	fmt.Fprintln(w, "Ended sessions are missing if their edge has crashed since, or if they had no trouble and it has been stopped.")
	writeUnreached(w, h.Unreached)
	return w.Flush()
}

func writeUnreached(w io.Writer, nodes []string) {
	if len(nodes) > 0 {
		fmt.Fprintf(w, "Warning: %s did not answer, and may have more.\n", shortList(nodes))
	}
}

func describeEvent(e audience.Event) string {
	text := strings.ReplaceAll(string(e.Kind), "-", " ")
	if e.Layer != nil {
		text += fmt.Sprint(" ", *e.Layer)
	}
	if e.Count > 1 {
		text = fmt.Sprintf("%d freezes", e.Count)
	}
	if e.Seconds > 0 {
		text += fmt.Sprintf(", %.1f s", e.Seconds)
	}
	if e.Why != "" {
		text += ": " + e.Why.Explain()
	}
	if e.Reason != "" {
		text += fmt.Sprintf(": %q", e.Reason)
	}
	if e.Loss > 0 {
		text += fmt.Sprintf(" (%.1f%% loss)", 100*e.Loss)
	}
	return text
}
