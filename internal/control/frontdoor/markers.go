package frontdoor

import (
	"net/url"

	"spillway.example/spillway/internal/control/signal"
)

// parseMarkers reports whether a sender's query has markers=exact. The key may be repeated, since a publisher adds it to its operator's URL.
func parseMarkers(query url.Values) (exact bool, err error) {
	for _, value := range query["markers"] {
		if value != "exact" {
			return false, signal.Refuse(signal.BadRequest, "markers=%.20q is unknown: write markers=exact, or leave it out", value)
		}
	}
	return query.Has("markers"), nil
}
