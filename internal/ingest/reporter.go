package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
)

const (
	// A feed is first reported once it has outlasted the checks of its first keyframe, and then every reportInterval.
	firstReport, reportInterval = time.Second, 2 * time.Second
	// lastReports is how often a feed's end is offered to the doors.
	lastReports = 3
)

// reporter tells the fleet of one encoder's connection, with that encoder's token. A report that fails costs the feed nothing.
type reporter struct {
	doors  doors
	of     *encoder
	report status.FeedReport

	name      string // the fleet's, once it has had a report
	door      int    // the one that answered last
	bytes     int64  // at the latest report
	countedAt time.Time
}

// run reports until the feed ends, and then the cause. A gateway that is stopping tries only once.
func (r *reporter) run(gateway context.Context) {
	r.countedAt = time.Now()
	for wait := firstReport; ; wait = reportInterval {
		select {
		case <-time.After(wait):
			r.measure()
			r.send()
		case cause := <-r.of.ended:
			r.conclude(cause)
			for try := 1; (r.name != "" || r.report.State == status.FeedRefused) && !r.send() && try < lastReports && gateway.Err() == nil; try++ {
				time.Sleep(firstReport)
			}
			return
		}
	}
}

func (r *reporter) measure() {
	note, bytes := r.of.notes.sum(), r.of.counts.bytes.Load()
	r.report.State, r.report.Detail, r.report.Losses = status.FeedPassing, note.text, int(r.of.counts.losses.Load())
	if note.impaired {
		r.report.State = status.FeedImpaired
	} else if note.converting {
		r.report.State = status.FeedConverting
	}
	r.report.Bitrate = int(8 * float64(bytes-r.bytes) / time.Since(r.countedAt).Seconds())
	r.bytes, r.countedAt = bytes, time.Now()
}

// conclude leaves an encoder that has gone to the stream's own alerts and webhooks.
func (r *reporter) conclude(cause error) {
	refusal := refusalOf(cause)
	if errors.Is(cause, io.EOF) || errors.Is(cause, errStopping) || errors.Is(cause, errReplaced) || refusal.Reason == signal.Unavailable {
		r.report.State, r.report.Detail = status.FeedEnded, ""
		return
	}
	r.report.State, r.report.Reason, r.report.Detail = status.FeedRefused, refusal.Reason, refusal.Detail
}

// send tries the doors in turn for one reportInterval, and reports whether one has taken the report. The next goes to the door after one that hangs.
func (r *reporter) send() bool {
	ctx, cancel := context.WithTimeout(context.Background(), reportInterval)
	defer cancel()
	body, _ := json.Marshal(r.report) // it has only text and numbers
	for range r.doors.urls {
		var err error
		if r.name, err = r.doors.signaller(r.of.token).ReportFeed(ctx, r.doors.urls[r.door]+"/report/"+r.of.stream.String(), r.name, body); err == nil {
			return true
		}
		if r.door = (r.door + 1) % len(r.doors.urls); ctx.Err() != nil {
			break
		}
	}
	return false
}
