package node

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/origin/permit"
	"spillway.example/spillway/internal/sim/virtual"
)

// disguise gives the Go client's offers a browser's headers, a browser's line, or both.
type disguise struct {
	headers  bool
	old, new string
}

func (d disguise) RoundTrip(r *http.Request) (*http.Response, error) {
	if r = r.Clone(r.Context()); r.Method == http.MethodPost {
		offer := strings.Replace(string(testkit.Must(io.ReadAll(r.Body))), d.old, d.new, 1)
		r.Body, r.ContentLength = io.NopCloser(strings.NewReader(offer)), int64(len(offer))
	}
	if d.headers {
		r.Header.Set("User-Agent", "Mozilla/5.0")
		r.Header.Set("Origin", "https://studio.example")
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestOfLoneSendersOnlyABrowserIsAskedWhileTheOnlyVoterIsSilent(t *testing.T) {
	t.Parallel()
	const chromium = "a=extmap:14 http://www.webrtc.org/experiments/rtp-hdrext/video-content-type\r\na=rtpmap"
	for name, sender := range map[string]struct {
		disguise
		asked bool
	}{
		"chromium":        {disguise{true, "a=rtpmap", chromium}, true},
		"firefox":         {disguise{true, "\no=", "\no=mozilla"}, true},
		"library":         {disguise{false, "a=rtpmap", chromium}, false},
		"device-via-page": {disguise{headers: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, config := newCluster(t), localConfig("origin", "origin,edge")
				config.Voters = []string{"192.0.2.1:7946"} // no simulated machine has that address
				c.revocations.CaughtUp = true
				origin := c.start(config)
				time.Sleep(permit.ClaimLapse)
				if c.isAskedAt(origin, "game?", client.PublishOptions{HTTPClient: &http.Client{Transport: sender}}) != sender.asked {
					t.Errorf("it is asked: %v", !sender.asked)
				}
			})
		})
	}
}
