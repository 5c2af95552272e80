package webhook

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestHowLongAnAnswerPausesTheEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			status     int
			retryAfter string
			pause      time.Duration
		}{
			{500, "", 0}, {429, "120", 2 * time.Minute}, {503, time.Now().Add(time.Minute).UTC().Format(http.TimeFormat), time.Minute},
			{429, "soon", 0}, {429, "-5", 0}, {429, "99999999999999999999", longestPause}, {410, "", longestPause},
		} {
			if got := pauseAfter(&http.Response{StatusCode: c.status, Header: http.Header{"Retry-After": {c.retryAfter}}}); got != c.pause {
				t.Errorf("%+v: got %v", c, got)
			}
		}
	})
}
