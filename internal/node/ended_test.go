package node

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

// oneOffer lets a client's first offer through, and counts them all.
type oneOffer struct{ offers atomic.Int32 }

func (o *oneOffer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && o.offers.Add(1) > 1 {
		return nil, errors.New("no door answers")
	}
	return http.DefaultTransport.RoundTrip(request)
}

// A door on the other side of a partition would take the next offer for a failover.
func TestAViewerThatIsEndedLearnsWhyFromItsEdgeAndAsksNoDoor(t *testing.T) {
	t.Parallel()
	for _, reason := range []signal.Reason{signal.ByOperator, signal.TooManyScreens} {
		t.Run(string(reason), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				f, web := newMigratingFleet(t), new(oneOffer)
				ann := f.sell(jwt.MapClaims{"sub": "ann", "screens": 1})
				viewer := f.watchOn(ann, f.origin, "/whep/cup/game", web)
				if f.play(viewer, time.Second); reason == signal.ByOperator {
					f.expect(f.api(f.origin, "DELETE /sessions/"+answerOf[status.Sessions](f.cluster, f.origin, "GET /sessions", "").Sessions[0].ID, ""), http.StatusNoContent, "")
				} else {
					f.watchOn(ann, f.origin, "/whep/cup/game", nil)
				}
				if f.awaitEnd(viewer, reason); web.offers.Load() != 1 {
					t.Errorf("it has made %d offers", web.offers.Load())
				}
			})
		})
	}
}
