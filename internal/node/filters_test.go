package node

import (
	"net/http"
	"testing"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAFilterThatWouldBePassedOverIsRefused(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("solo", "origin,edge")
		for _, path := range []string{
			"/api/v1/sessions?holder=%zz", "/api/v1/sessions?holder=", "/api/v1/sessions?holder", "/api/v1/sessions?holder=%20", "/api/v1/sessions?broadcast=",
			"/api/v1/sessions?holder=&broadcast=cup", "/api/v1/sessions?holder=ann;x", "/api/v1/sessions?holder=&holder=ann", "/api/v1/sessions?holder=bob&holder=ann",
			"/api/v1/history?holder=", "/api/v1/history?holder=ann&broadcast=%", "/api/v1/usage?broadcast=", "/api/v1/usage?broadcast=%zz",
			"/api/v1/streams?broadcast=", "/api/v1/senders?broadcast=", "/sessions?broadcast=cup&holder=%zz", "/sessions?broadcast=cup&holder=",
		} {
			if r := c.do(http.MethodGet, n.adminURL()+path, ""); r.reason != signal.BadRequest {
				t.Errorf("%s gets %d %s", path, r.status, r.body)
			}
		}
		for _, query := range []string{"", "after=", "holder=ann&broadcast="} {
			c.expect(c.api(n, "GET /sessions?"+query, ""), http.StatusOK, "")
		}
	})
}
