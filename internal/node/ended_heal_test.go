package node

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAViewerThatGotRoundItsEndInASplitIsEndedAtTheHeal(t *testing.T) {
	t.Parallel()
	for name, public := range map[string]bool{"public": true, "with a token": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, wire, paths := newCluster(t), dial.DefaultWire, valves{}
				access := func(config *Config) { config.Public = public }
				near, far := c.add("near", "origin,edge", access, paths.to(c, "far")), c.add("far", "edge", access, paths.to(c, "near"))
				c.publish(near, "game", 0)
				shown := watchTokenOf(c.secret)
				bystander := c.watchOn(shown, far, "/whep/cup/game?edge=far", nil)
				c.play(bystander, 5*time.Second)
				cut := func(drops bool) { paths["near>far"].drops, paths["far>near"].drops = drops, drops }
				cut(true)
				dial.DefaultWire = func(loop *dial.Loop, receiver dial.Receiver) dial.Wire { return wire(loop, reportless{receiver}) }
				viewer := c.watchOn(shown, near, "/whep/cup/game", &otherSide{door: far.self.URL})
				c.play(viewer, time.Second)
				c.expect(c.api(near, "DELETE /sessions/"+answerOf[status.Sessions](c, near, "GET /sessions", "").Sessions[0].ID, ""), http.StatusNoContent, "")
				if c.play(viewer, 10*time.Second); viewer.Stats().Edge != "far" {
					t.Fatal("the viewer has not got round its end")
				}
				cut(false)
				healed := time.Now()
				if took := c.awaitEnd(viewer, signal.ByOperator).Sub(healed); took > 5*time.Second {
					t.Errorf("it has played for %v after the heal", took)
				}
				c.play(bystander, 5*time.Second)
				testkit.Must(bystander.Next(c.Context()))
			})
		})
	}
}
