package node

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAnOriginLearnsWhetherASenderWouldBeSeenAtAnother(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		other := c.add("other", "origin")
		own := c.add("own", "origin")
		cutOff := c.add("cut-off", "origin", func(config *Config) { config.CallVia = map[string]string{"other": c.void()} })
		edge := c.add("edge", "edge")
		began := mono.Now()
		c.eventually("the others have a child", func() bool { return own.rivals().HasRival(t.Context(), began) })

		edge.Close()
		c.eventually("no other has one", own.unrivalled.Load)
		if !cutOff.rivals().HasRival(t.Context(), began) {
			t.Error("it speaks for an origin that does not answer")
		}

		other.Close()
		c.eventually("a stopped origin is no rival", func() bool { return !own.rivals().HasRival(t.Context(), began) })
	})
}
