package node

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/virtual"
)

// senderOffer belongs to a sender that never connects.
var senderOffer = dial.NewLocal(testkit.Must(transport.NewIdentity())).Offer([]dial.Line{{
	Send: true, Formats: []dial.Format{{Name: "H264", Parameters: "packetization-mode=1;profile-level-id=42e01f", PayloadType: 96}},
}})

// expectSendersAdmitted makes each offer once, just after a viewer was refused, so that no retry can hide a refusal.
// Then a whole sender must get on air.
func (c *cluster) expectSendersAdmitted(n *Node, viewersHear signal.Reason) {
	c.Helper()
	for i := range 5 {
		c.eventually("a viewer is refused", func() bool { return c.offer(n, "/whep/cup/game").reason == viewersHear })
		c.expect(c.do(http.MethodPost, fmt.Sprint(n.self.URL, "/whip/cup/cam", i), senderOffer,
			"Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Publish, "cup")), http.StatusCreated, "")
	}
	c.publish(n, "late", 0)
}

func TestSendersAreAdmittedWhileEverySeatIsTaken(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Seats = 1 })
		c.publish(n, "game", 0)
		c.watch(n, "/whep/cup/game")
		c.expectSendersAdmitted(n, signal.Full)
	})
}

// fillJoinQueue has more keep asking than the queue serves in a second, so each place that comes free is taken at once.
// They are failing over, since a newcomer would get its turn among other newcomers more often than not.
func (c *cluster) fillJoinQueue(n *Node) {
	const turn = 20 * time.Millisecond
	var rush sync.WaitGroup
	c.Cleanup(rush.Wait)
	ctx := c.Context()
	for range n.machine.Host.Cores() * int(time.Second/turn) {
		rush.Go(func() {
			for ctx.Err() == nil {
				if _, done, err := n.joins.Offer(true); err == nil {
					time.Sleep(turn)
					done()
				} else {
					time.Sleep(rand.N(turn)) // or all would ask at the same instants, and none in between
				}
			}
		})
	}
}

func TestSendersAreAdmittedWhileTheQueueOfJoinsIsFull(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		c.publish(n, "game", 0)
		c.fillJoinQueue(n)
		c.expectSendersAdmitted(n, signal.Busy)
	})
}

func TestADoorWhoseOwnQueueIsFullDoesNotCallTheFleetFull(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		busy, idle := c.add("busy", "origin,edge"), c.add("idle", "edge")
		c.publish(busy, "game", 0)
		c.watch(idle, "/whep/cup/game?edge=idle")
		c.eventually("the busy door knows of the room", func() bool { return busy.edgesFleet().Totals.In(busy.plan.Zone).ShareOfRoom() > 0 })
		c.fillJoinQueue(busy)
		for range 10 {
			c.eventually("its queue is full", func() bool { return busy.joins.Credits.Grant(mono.Now()).Scarce })
			c.expect(c.offer(busy, "/whep/cup/game"), http.StatusCreated, "")
		}
	})
}
