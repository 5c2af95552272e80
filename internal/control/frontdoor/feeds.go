package frontdoor

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
	"time"
	"unicode"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/gateways"
	"spillway.example/spillway/internal/ops/status"
)

const (
	maxFeedReport = 4 << 10
	// feedReportsPerSecond is twice what the most feeds that the fleet lists would send to one door.
	feedReportsPerSecond = 1024
	// strangersPerSecond bounds the reports that a door passes on without any sign that they are genuine.
	strangersPerSecond = 16
	// A name and a sentence are cut to these numbers of characters.
	maxFeedName, maxFeedDetail = 80, 400
)

var errFeedReport = signal.Refuse(signal.BadRequest, `the body must be like {"gateway":"a:1935","state":"passing"}`)

// routeFeeds takes gateways' reports. The answer to a feed's first names it, and later ones repeat the latest name as ?feed=.
func (d *Door) routeFeeds() {
	if d.config.Feeds == nil {
		return
	}
	pace, strangers := rate.NewLimiter(feedReportsPerSecond, feedReportsPerSecond), rate.NewLimiter(strangersPerSecond, strangersPerSecond)
	d.route("/report/{broadcast}/{stream}", resource{http.MethodPost: func(w http.ResponseWriter, r *http.Request) error {
		holder, denial := d.identifySender(r)
		name := r.URL.Query().Get("feed")
		entry := gateways.Entry{ID: token.Untag(name), Verified: denial == nil}
		// A feed outlasts the secret that its name was made with. Only the origins can then tell that name from a made-up one.
		if denial != nil && !token.IsSessionID(d.config.Tokens.Ring, name) && (entry.ID == "" || !strangers.Allow()) {
			return denial
		} else if entry.ID == "" || len(entry.ID) > maxFeedName {
			entry.ID = token.NewSessionID(d.config.Tokens.Ring)
		}
		if !pace.Allow() {
			return signal.Refuse(signal.RateLimited, "too many feeds are being reported")
		}
		entry.Feed = status.Feed{Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream"), Holder: holder.String(), Heard: time.Now()}
		if err := cmp.Or(checkNames(entry.Feed.Broadcast, entry.Feed.Stream), readFeedReport(w, r, &entry.Feed.FeedReport)); err != nil {
			return err
		}
		if err := gateways.Tell(r.Context(), peers.Peers{Name: d.config.Name, Calls: d.config.Calls, Members: d.config.Members}, entry); err != nil {
			return err
		}
		w.Header().Set("Spillway-Feed", token.Retag(d.config.Tokens.Ring, entry.ID))
		w.WriteHeader(http.StatusNoContent)
		return nil
	}})
}

func readFeedReport(w http.ResponseWriter, r *http.Request, report *status.FeedReport) error {
	body, err := readBody(w, r, maxFeedReport)
	if err != nil {
		return err
	}
	if json.Unmarshal([]byte(body), report) != nil || !report.State.Runs() && report.State != status.FeedRefused && report.State != status.FeedEnded {
		return errFeedReport
	}
	report.Gateway, report.Encoder, report.Detail = printable(report.Gateway, maxFeedName), printable(report.Encoder, maxFeedName), printable(report.Detail, maxFeedDetail)
	report.Reason = signal.Reason(printable(string(report.Reason), maxFeedName))
	return nil
}

// printable returns the start of some text, with nothing that would steer an operator's terminal.
func printable(text string, most int) string {
	runes := []rune(strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, text))
	return string(runes[:min(len(runes), most)])
}

// noteBadToken lists an encoder whose token a gateway has asked about in vain. The gateway has nothing to report that with.
func (d *Door) noteBadToken(r *http.Request, denial error) {
	refusal, feed := signal.AsRefusal(denial), status.Feed{Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream")}
	if d.config.Feeds == nil || token.Bearer(r) == "" || refusal.Reason.RetryAfter() > 0 || checkNames(feed.Broadcast, feed.Stream) != nil {
		return
	}
	feed.Gateway, feed.Reason, feed.Detail = cmp.Or(d.senderAddress(r), "-"), refusal.Reason, printable(refusal.Detail, maxFeedDetail)
	d.config.Feeds.NoteBadToken(time.Now(), feed)
}
