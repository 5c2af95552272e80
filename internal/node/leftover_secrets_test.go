package node

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestADoorThatMissesTheLastStepOfARotationRefusesTheRemovedSecret(t *testing.T) {
	t.Parallel()
	for name, wasOff := range map[string]bool{"off": true, "running": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, stale := newCluster(t), newCluster(t)
				both := c.secret + "\n" + stale.secret
				c.write(c.secretFile, both)
				stale.write(stale.secretFile, both)
				voter := c.add("voter", "origin,edge")
				c.publishHere(voter, "game")
				config := localConfig("door", "door")
				if config.Join = []string{voter.fleet.Addr()}; wasOff {
					c.write(c.secretFile, c.secret)
					time.Sleep(4 * time.Second)
				}
				door := stale.start(config)
				offer := func(secrets string) response {
					return c.do(http.MethodPost, door.self.URL+"/whep/cup/game", viewerOffer, "Content-Type", "application/sdp", "Authorization", "Bearer "+watchTokenOf(secrets))
				}
				warns := func() bool {
					return slices.ContainsFunc(door.report().Warnings, func(w string) bool { return strings.Contains(w, "most voters lack") })
				}
				if time.Sleep(4 * time.Second); !wasOff {
					if c.expect(offer(stale.secret), http.StatusCreated, ""); warns() {
						t.Error("it warns before the last step")
					}
					c.write(c.secretFile, c.secret)
					time.Sleep(4 * time.Second)
				}
				c.expect(offer(stale.secret), http.StatusUnauthorized, signal.Unauthorized)
				if c.expect(offer(c.secret), http.StatusCreated, ""); !warns() {
					t.Error("it does not warn")
				}
				c.write(c.secretFile, both) // the operator takes the step back
				time.Sleep(4 * time.Second)
				c.expect(offer(stale.secret), http.StatusCreated, "")
			})
		})
	}
}

func watchTokenOf(secrets string) string {
	return testkit.Must(token.Sign(testkit.Must(secret.Parse(secrets)), token.Scope{Action: token.Watch, Broadcast: "cup"}, time.Now().Add(time.Hour)))
}
