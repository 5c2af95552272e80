package frontdoor

import (
	"net/http"
	"regexp"
	"strings"
)

// browsersOffer matches Firefox's signature, and a header extension that Chromium offers for any video.
var browsersOffer = regexp.MustCompile(`(?m)^o=mozilla|^a=extmap:\S+ http://www\.webrtc\.org/experiments/rtp-hdrext/video-content-type`)

// sentByBrowser reports whether a sender is a page's own connection. A browser gives each connection its own encoder.
// Neither sign is enough alone: a page can pass on a device's offer, and a program with a browser's library can share an encoder.
func sentByBrowser(r *http.Request, offer string) bool {
	return strings.HasPrefix(r.UserAgent(), "Mozilla/") && r.Header.Get("Origin") != "" && browsersOffer.MatchString(offer)
}

// isChromium reports whether a request is from that family of browsers. Chrome on iOS, which is WebKit, calls itself CriOS.
func isChromium(r *http.Request) bool { return strings.Contains(r.UserAgent(), "Chrome/") }
