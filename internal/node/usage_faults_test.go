package node

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/ops/usage"
	"spillway.example/spillway/internal/sim/virtual"
)

// readUsageTwice has one origin alone count some viewers, and reads the usage there. It reads again at the other, once the first has stopped.
func readUsageTwice(t *testing.T, split bool) {
	c := newCluster(t)
	two := c.add("two", "origin")
	one := c.add("one", "origin", func(config *Config) {
		if split {
			config.CallVia = map[string]string{"two": c.void()}
		}
	})
	sessionsAt := func(n *Node) (sessions int64) {
		for _, u := range answerOf[struct{ Usage []status.Usage }](c, n, "GET /usage", "").Usage {
			sessions += u.Sessions
		}
		return sessions
	}
	one.usage.Merge(usage.Entry{Broadcast: "cup", Node: "an-edge", Epoch: 1, UsedAt: time.Now().Unix(), Sessions: 3})
	first := sessionsAt(one)
	one.Close()
	if second := sessionsAt(two); first != 3 {
		testkit.Unexpected(t, "the first reading has %d sessions", first)
	} else if second < first {
		t.Errorf("the usage has fallen from %d sessions to %d", first, second)
	}
}

func TestUsageThatHasBeenReadOutlastsTheNodeThatGaveIt(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) { readUsageTwice(t, false) })
}

func TestUsageDoesNotFallAcrossASplit(t *testing.T) {
	t.Parallel()
	if !testkit.ExpectFailure(t, `the usage has fallen from 3 sessions to 0`) {
		virtual.Test(t, func(t *testing.T) { readUsageTwice(t, true) })
	}
}
