package frontdoor

import (
	"net/http"
	"regexp"
	"strings"
)

// drawnSSRC matches an SSRC that is too long to have been typed as a constant.
var drawnSSRC = regexp.MustCompile(`(?m)^a=ssrc:(\d{7,}) `)

// sourceOf returns a name that only offers of one live source have, or "" if the offer shows none.
// It stands in for twins=, so a stock sender that publishes again skips no trail.
//
// OBS draws its SSRCs once for an output, and keeps them when that reconnects. In any other sender they may be constants, which a
// second and later encoder would have too. The id of a browser's track is no proof: every page that receives a track gets the same one.
func sourceOf(r *http.Request, offer string) string {
	match := drawnSSRC.FindStringSubmatch(offer)
	if match == nil || !strings.HasPrefix(r.UserAgent(), "Mozilla/5.0 (OBS-Studio/") || !strings.Contains(offer, "\no=rtc ") {
		return ""
	}
	return match[1]
}
