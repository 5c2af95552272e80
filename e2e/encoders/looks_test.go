//go:build e2e

package encoders

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"
)

// Every door is slow to answer for a hung origin, so asking one after another multiplies the time until the loop publishes again.
func TestGStreamerAsksAllDoorsAtOnceAboutAHungOrigin(t *testing.T) {
	t.Parallel()
	met := make(chan struct{})
	hung := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		select {
		case met <- struct{}{}:
		case <-met:
		case <-time.After(2 * time.Second):
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write([]byte(`{"state":"ended"}`))
	}))
	defer hung.Close()
	cmd := exec.Command("/usr/bin/python3", "-B", "-c", `
import sys, whip
session = whip.Session(whip.Gst.ElementFactory.make("webrtcbin"), sys.argv[1])
session.locations = [sys.argv[1] + "/first", sys.argv[1] + "/second"]
session.follow()`, hung.URL)
	cmd.Dir, cmd.Env = "../../examples/gstreamer", append(os.Environ(), "WHIP_TOKEN=none")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("no two doors were asked together: %v\n%s", err, output)
	}
}
