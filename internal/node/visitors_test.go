package node

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// The visitors of e2e/field's TestSessionsLeaveNothingBehind, who have to bear with a busy machine there.
func TestNoVisitorIsRefusedHoweverThoseBeforeHaveLeft(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const seats = 900
		c := newCluster(t)
		origin, edge := c.add("origin", "origin"), c.add("edge", "edge", func(c *Config) { c.Seats = seats })
		c.publish(origin, "game", 0)
		call := dial.Call{
			Signaller: dial.Signaller{Token: c.token(token.Watch, "cup")}, URL: edge.self.URL + "/whep/cup/game",
			Lines: []dial.Line{{Formats: []dial.Format{{Name: "H264", Parameters: "packetization-mode=1;profile-level-id=42e01f", PayloadType: 96}}}},
		}
		visit := func(leave func(*dial.Conn)) error {
			granted, err := dial.Ask(c.Context(), call)
			if err != nil || leave == nil {
				return err
			}
			conn, err := granted.Connect(c.Context(), ample)
			if err == nil {
				leave(conn)
			}
			return err
		}
		for round := range 2 {
			var visitors errgroup.Group
			for i := range seats {
				visitors.Go(func() error { return visit([]func(*dial.Conn){(*dial.Conn).Close, (*dial.Conn).Abandon, nil}[i%3]) })
				time.Sleep(5 * time.Millisecond)
			}
			if err := visitors.Wait(); err != nil {
				t.Fatalf("round %d: %v", round, err)
			}
			time.Sleep(ample)
			c.eventually("all have gone", func() bool { return edge.edge.Load().Viewers == 0 && edge.endpoint.Stats().Sessions == 0 })
		}
	})
}
