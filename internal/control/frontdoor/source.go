package frontdoor

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
)

var (
	trackID   = regexp.MustCompile(`(?m)^a=msid:\S+ (\{?[0-9a-f-]{36}\}?)\r?$`)
	firstSSRC = regexp.MustCompile(`(?m)^a=ssrc:(\d+) `)
)

// sourceOf returns a name that only offers of one live source have, or "" if the offer shows none.
// It stands in for twins=, so a stock sender that publishes again skips no trail.
//
// A browser draws the id of each MediaStreamTrack, and a page cannot set it. OBS draws its SSRCs once for an output, and keeps
// them when that reconnects. In any other sender both may be constants, which a second and later encoder would have too.
func sourceOf(r *http.Request, offer string) string {
	var ids []string
	switch {
	case sentByBrowser(r, offer):
		for _, match := range trackID.FindAllStringSubmatch(offer, -1) {
			ids = append(ids, match[1])
		}
	case strings.HasPrefix(r.UserAgent(), "Mozilla/5.0 (OBS-Studio/") && strings.Contains(offer, "\no=rtc "):
		if match := firstSSRC.FindStringSubmatch(offer); match != nil && len(match[1]) > 6 { // a short one was not drawn
			ids = match[1:]
		}
	}
	slices.Sort(ids)
	return strings.Join(ids, ",")
}
