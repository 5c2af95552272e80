package node

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAnOriginLearnsWhichOthersMayHaveASender(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		other := c.add("other", "origin,edge")
		sender := c.publish(other, "game", 0)
		own := c.add("own", "origin")
		cutOff := c.add("cut-off", "origin", func(config *Config) { config.CallVia = map[string]string{"other": c.void()} })
		game := media.StreamID{Broadcast: "cup", Stream: "game"}
		suspects := func(n *Node, last ...string) []string {
			if found := n.seekSenders(t.Context(), []media.StreamID{game}, suspicions{game: {origins: last}})[game]; found.heard {
				return found.origins
			}
			return nil // and the turns would end
		}
		c.eventually("the sender's origin alone is suspected", func() bool { return slices.Equal(suspects(own), []string{"other"}) })

		sender.Close()
		c.eventually("none is", func() bool { return len(suspects(own, "other")) == 0 })
		if !slices.Contains(suspects(cutOff), "other") {
			t.Error("it speaks for an origin that does not answer")
		}
		if !slices.Contains(suspects(own, "forgotten"), "forgotten") {
			t.Error("it speaks for an origin that gossip has forgotten")
		}

		other.Close()
		c.eventually("a stopped origin has no sender", func() bool { return len(suspects(own, "other")) == 0 })
	})
}
