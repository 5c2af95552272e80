package frontdoor

import (
	"context"
	"encoding/json"
	"net/http"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/audience"
)

// A player reports its freezes and its failures to start. A fault makes a whole crowd report, and joins matter more, so most are then refused unread.

const (
	reportCall rpc.Method[sessionReport, struct{}] = "player-report"

	// reportsPerSecond is what a door takes, and what an edge takes from all doors.
	reportsPerSecond = 50
)

type sessionReport struct {
	Session string
	Report  audience.Report
}

// Reports is where a node keeps what players report.
type Reports interface {
	TakeReport(session string, report audience.Report) error
	TakeLoneReport(who audience.Identity, report audience.Report) error
}

var errTooManyReports = signal.Refuse(signal.RateLimited, "too many players are reporting")

func (d *Door) routeReports() {
	if d.config.Reports == nil {
		return
	}
	doors, edges := rate.NewLimiter(reportsPerSecond, 2*reportsPerSecond), rate.NewLimiter(reportsPerSecond, 2*reportsPerSecond)
	reportCall.Handle(d.config.Calls, func(_ context.Context, r sessionReport) (struct{}, error) {
		if !edges.Allow() {
			return struct{}{}, errTooManyReports
		}
		return struct{}{}, d.config.Reports.TakeReport(r.Session, r.Report)
	})
	take := func(keep func(*http.Request, audience.Report) error) resource {
		return resource{http.MethodPost: func(w http.ResponseWriter, r *http.Request) error {
			if !doors.Allow() {
				return errTooManyReports
			}
			report, err := readReport(w, r)
			if err == nil {
				err = keep(r, report)
			}
			if err == nil {
				w.WriteHeader(http.StatusNoContent)
			}
			return err
		}}
	}
	d.route("/session/{node}/{session}/report", take(func(r *http.Request, report audience.Report) error {
		_, err := callHolder(d, r, reportCall, sessionReport{r.PathValue("session"), report})
		return err
	}))
	d.route("/report/{broadcast}", take(d.keepLoneReport))
}

// readReport takes any Content-Type, since with text/plain a page needs no preflight.
func readReport(w http.ResponseWriter, r *http.Request) (report audience.Report, _ error) {
	body, err := readBody(w, r, audience.MaxReportBytes)
	if err != nil {
		return report, err
	}
	if json.Unmarshal([]byte(body), &report) != nil {
		return report, signal.Refuse(signal.BadRequest, `the body must be like {"events":[{"kind":"freeze","ago_ms":9000,"lasted_ms":1200,"reason":"..."}]}`)
	}
	return report, report.Check()
}

func (d *Door) keepLoneReport(r *http.Request, report audience.Report) error {
	if err := signal.CheckName("broadcast", r.PathValue("broadcast")); err != nil {
		return err
	}
	caller, err := d.identify(r, r.URL.Query())
	if err != nil {
		return err
	}
	return d.config.Reports.TakeLoneReport(audience.Identity{Broadcast: r.PathValue("broadcast"), Holder: caller.holder, Device: audience.DeviceOf(r.UserAgent())}, report)
}
