package status

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// Verdict says whether a fleet is ready for an event.
type Verdict struct {
	Passes   bool      `json:"passes"`
	Findings []Finding `json:"findings" doc:"Those that fail it come first."`
	Trails   []Trail   `json:"trails"`
}

// Finding is one thing that is wrong.
type Finding struct {
	Fails    bool     `json:"fails" doc:"Otherwise it is only advice."`
	Subjects []string `json:"subjects" doc:"The nodes or streams that have it."`
	Problem  string   `json:"problem"`
	Remedy   string   `json:"remedy"`
}

// Trail is a measurement of a standby against the sender on air.
type Trail struct {
	Broadcast string `json:"broadcast"`
	Stream    string `json:"stream"`
	Priority  int    `json:"priority"`
	LagMS     *int64 `json:"lag_ms" doc:"How much later it is, or sooner if negative. It is null if their frames do not show that clearly."`
}

// Check judges the fleet for an event of so many viewers, after measuring its standbys for some time.
func (c Client) Check(ctx context.Context, viewers int, measure time.Duration) (verdict Verdict, err error) {
	c.longer = measure
	err = c.do(ctx, http.MethodGet, fmt.Sprintf("/check?viewers=%d&measure=%.0f", viewers, measure.Seconds()), &verdict)
	return verdict, err
}

// WriteTable prints the verdict for a terminal.
func (v Verdict) WriteTable(out io.Writer) error {
	var text strings.Builder
	for _, f := range v.Findings {
		fmt.Fprintf(&text, "%s, %s: %s\n  %s\n", map[bool]string{true: "FAIL", false: "Advice"}[f.Fails], shortList(f.Subjects), f.Problem, f.Remedy)
	}
	for _, t := range v.Trails {
		if t.LagMS != nil {
			fmt.Fprintf(&text, "Measured, %s/%s: the standby of priority %d is %d ms %s than the sender on air\n",
				t.Broadcast, t.Stream, t.Priority, max(*t.LagMS, -*t.LagMS), map[bool]string{true: "later", false: "sooner"}[*t.LagMS >= 0])
		}
	}
	if v.Passes {
		text.WriteString("The fleet passes.\n")
	}
	_, err := io.WriteString(out, text.String())
	return err
}
