package node

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

func TestASessionIsLoggedAsMovedOnlyIfItHas(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, log := newCluster(t), filepath.Join(t.TempDir(), "sessions")
		logging := func(config *Config) { config.SessionLog, config.NoMigration = log, true }
		origin, one, two := c.add("origin", "origin", logging), c.add("one", "edge", logging), c.add("two", "edge", logging)
		c.publish(origin, "game", 32*link.Kbit)
		c.watch(origin, "/whep/cup/game?edge=one")
		for _, edge := range []*Node{one, two} {
			time.Sleep(5 * time.Second)
			c.retire(edge)
		}
		ends := map[string]audience.End{}
		for line := range bytes.Lines(testkit.Must(os.ReadFile(log))) {
			var session audience.Session
			testkit.Must(0, json.Unmarshal(line, &session))
			ends[session.Edge] = session.End
		}
		if ends["one"] != audience.Moved || ends["two"] != audience.Closed {
			t.Errorf("the sessions' ends are %v", ends)
		}
	})
}
