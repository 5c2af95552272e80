package node

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestARevocationOutlastsEveryDiskThatHadIt(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, "the revoked holder is admitted") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		voter := c.add("voter", "origin,edge", func(c *Config) { c.StateDir = t.TempDir() })
		c.eventually("the fleet knows that it is new", func() bool { return voter.verifier().Doubt() == nil })
		testkit.Must(status.Client{URL: voter.adminURL()}.Revoke(c.Context(), status.RevocationRequest{Holders: []string{"eve"}}))
		config := voter.plan.Config
		config.StateDir = t.TempDir()
		voter.Close()
		voter = c.start(config)
		time.Sleep(10 * time.Second)
		if _, _, err := voter.verifier().CheckViewer(c.tokenFor("eve", token.Watch), token.Ticket{}, "cup", time.Now()); err == nil {
			t.Error("the revoked holder is admitted")
		}
	})
}

// readSeal is a key for tickets' seals, as whoever has the secret can read it at a link port.
type readSeal struct{ id, key string }

func (r readSeal) Current() (id, key string)  { return r.id, r.key }
func (r readSeal) Find(string) (string, bool) { return "", false }

func TestASealThatWasReadBeforeARotationOpensNoFailoverSeat(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, "the forged ticket has a seat") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, _ := c.fillTwoEdges()
		id, key := door.seals.Current()
		thief := token.Verifier{Ring: testkit.Must(secret.Parse(c.secret)), Seals: readSeal{id, key}}
		c.rotateSecret()
		fingerprint, _ := offer.SoleFingerprint(viewerOffer)
		forged := testkit.Must(thief.SignTicket(token.Ticket{Broadcast: "cup", Edge: "gone", Client: token.ClientID(fingerprint)}, token.Ticket{}, time.Now()))
		if c.move(door, forged).status == http.StatusCreated {
			t.Error("the forged ticket has a seat")
		}
	})
}
