package node

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/transport"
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

// otherSide sends all of a client's offers but the first to one door.
type otherSide struct {
	offers atomic.Int32
	door   string
}

func (o *otherSide) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && o.offers.Add(1) > 1 {
		request = request.Clone(request.Context())
		request.URL.Host = strings.TrimPrefix(o.door, "http://")
	}
	return http.DefaultTransport.RoundTrip(request)
}

// reportless is a client whose link loses all sender reports.
type reportless struct{ dial.Receiver }

func (r reportless) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if transport.Classify(datagram) != transport.KindRTCP {
		r.Receiver.Receive(now, from, datagram)
	}
}

// endInASplit ends a viewer at one of two nodes that cannot call each other. If it asks again, it asks the other.
func endInASplit(t *testing.T, losesReports bool) {
	c, wire := newCluster(t), dial.DefaultWire
	cutFrom := func(name string) func(*Config) {
		return func(config *Config) { config.CallVia, config.Public = map[string]string{name: c.void()}, true }
	}
	near, far := c.add("near", "origin,edge", cutFrom("far")), c.add("far", "edge", cutFrom("near"))
	if c.publish(near, "game", 0); losesReports {
		dial.DefaultWire = func(loop *dial.Loop, receiver dial.Receiver) dial.Wire { return wire(loop, reportless{receiver}) }
	}
	viewer := c.watchOn("", near, "/whep/cup/game", &otherSide{door: far.self.URL})
	c.play(viewer, time.Second)
	c.expect(c.api(near, "DELETE /sessions/"+answerOf[status.Sessions](c, near, "GET /sessions", "").Sessions[0].ID, ""), http.StatusNoContent, "")
	time.Sleep(5 * time.Second)
	if sessions := answerOf[status.Sessions](c, far, "GET /sessions", "").Sessions; len(sessions) > 0 {
		t.Fatal("the viewer plays on at the other side")
	}
	c.awaitEnd(viewer, signal.ByOperator)
}

func TestAViewerThatIsEndedInASplitStaysSo(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) { endInASplit(t, false) })
}

func TestAViewerThatIsEndedInASplitStaysSoThoughItLosesItsEdgesLastWord(t *testing.T) {
	t.Parallel()
	if !testkit.ExpectFailure(t, "the viewer plays on at the other side") {
		virtual.Test(t, func(t *testing.T) { endInASplit(t, true) })
	}
}
