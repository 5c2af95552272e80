package status

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"text/tabwriter"
	"time"
)

// RevocationRequest is the body of a POST to /revocations.
type RevocationRequest struct {
	Holders []string `json:"holders" doc:"Names, tokens, links that hold a token, or fingerprints."`
	Note    string   `json:"note,omitempty"`
	Undo    bool     `json:"undo,omitempty" doc:"Let them back in."`
	Seconds uint32   `json:"seconds,omitempty" maximum:"4294967295" doc:"For how long it lasts. The default is for ever."`
}

// Confirmation answers that.
type Confirmation struct {
	Holders   []string `json:"holders"`   // with fingerprints in place of tokens
	Unreached []string `json:"unreached"` // the nodes that will obey once they reach a voter
	// InFiles has, for each holder of an undo, the nodes that still refuse it because of their --revoked-file.
	InFiles map[string][]string `json:"in_files,omitempty"`
}

// RevocationList is the body of a GET of /revocations.
type RevocationList struct {
	Revoked []Revoked `json:"revoked"`
}

// Revoked is one holder or token that is shut out.
type Revoked struct {
	Holder string    `json:"holder"`
	At     time.Time `json:"at"`
	Until  time.Time `json:"until,omitzero"`
	Note   string    `json:"note,omitempty"`
}

// Revoke makes a change at every node.
func (c Client) Revoke(ctx context.Context, request RevocationRequest) (confirmed Confirmation, err error) {
	err = c.send(ctx, http.MethodPost, "/revocations", request, &confirmed)
	return confirmed, err
}

// Revocations lists those that were made through the admin API.
func (c Client) Revocations(ctx context.Context) (all RevocationList, err error) {
	err = c.do(ctx, http.MethodGet, "/revocations", &all)
	return all, err
}

// WriteTable prints the list for a terminal.
func (l RevocationList) WriteTable(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "HOLDER\tREVOKED\tNOTE")
	for _, revoked := range l.Revoked {
		span := revoked.At.Format(time.RFC3339)
		if !revoked.Until.IsZero() {
			span += " until " + revoked.Until.Format(time.RFC3339)
		}
		fmt.Fprintf(w, "%s\t%s\t%q\n", revoked.Holder, span, revoked.Note)
	}
	return w.Flush()
}
