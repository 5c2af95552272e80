package node

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

func TestAViewerIsToldOfTheRecordingsThatItsTokenAllows(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge,packager", func(c *Config) { c.Record = t.TempDir() })
		c.publish(n, "cam", 0)
		c.publish(n, "game", 32*link.Kbit)
		time.Sleep(8 * time.Second)
		list := func(broadcast string, scope token.Scope) response {
			scope.Action = token.Watch
			signed := testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), scope, time.Now().Add(time.Hour)))
			return c.do(http.MethodGet, n.self.URL+"/hls/"+broadcast+"/recordings?token="+signed, "")
		}
		for stream, want := range map[string]string{"": `["game","cam"]`, "cam": `["cam"]`} {
			if got := list("cup", token.Scope{Broadcast: "cup", Stream: stream}).body; !strings.Contains(got, want) {
				t.Errorf("a token for %q gets %s", stream, got)
			}
		}
		c.expect(list("cup", token.Scope{Broadcast: "semi"}), 403, signal.Forbidden)
		c.expect(list("semi", token.Scope{Broadcast: "semi"}), 404, signal.NotFound)
		c.expect(list("cup%2F..", token.Scope{Broadcast: token.AnyBroadcast}), 400, signal.BadRequest)
	})
}
