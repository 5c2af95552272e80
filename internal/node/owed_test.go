package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/packager/recording"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/senders"
)

func TestAnOrderOutlastsTheDrainAndTheDiskOfTheOnlyOrigin(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("edge", "edge")
		answerOf[status.Recording](c, origin, "PUT /broadcasts/cup/recording", `{"record": false}`)
		c.retire(origin)
		origin = c.add("origin", "origin")
		time.Sleep(5 * time.Second)
		if got := answerOf[status.Recording](c, origin, "GET /broadcasts/cup/recording", ""); got.Record == nil {
			t.Error("the order has gone")
		}
	})
}

func TestANodeIsNotDrainedWhileNobodyHasTakenWhatItKeeps(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin", func(config *Config) { config.CallVia = map[string]string{"deaf": c.void()} })
		c.add("deaf", "edge")
		answerOf[status.Recording](c, origin, "PUT /broadcasts/cup/recording", `{"record": false}`)
		if <-origin.Drain(); origin.report().Drained {
			t.Error("it is drained, and has the only copy of an order")
		}
		config := localConfig("edge", "edge") // without an origin, it never becomes ready
		config.Join = []string{origin.fleet.Addr()}
		c.nodes = append(c.nodes, c.start(config))
		if time.Sleep(10 * time.Second); !origin.report().Drained {
			t.Error("it is not drained, although another node has come")
		}
	})
}

// The stream's end reaches the packager a moment after its origin has closed.
func TestTheDrainOfALoneNodeEndsTheRecordingOfTheStreamThatItHasEnded(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, dir := newCluster(t), t.TempDir()
		n := c.add("lone", "origin,edge,packager", func(config *Config) { config.Record = dir })
		c.send(n, senders.Config{Keyframes: senders.Keyframes{Every: time.Second}})
		time.Sleep(5 * time.Second)
		<-n.Drain()
		if live, _ := n.packager.Live(); len(live) > 0 {
			t.Errorf("its packager still takes %v for live", live)
		}
		n.Close()
		if holes := testkit.Must(recording.Read(dir, media.StreamID{Broadcast: "cup", Stream: "game"})).Holes(); holes != nil {
			t.Errorf("the holes are %v", holes)
		}
	})
}

func TestAStrandedSpoolIsReportedAndHoldsUpADrainUntilItIsEmptied(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, state := newCluster(t), t.TempDir()
		spool := filepath.Join(state, "spool-0badbad0")
		testkit.Must(0, os.MkdirAll(filepath.Join(spool, "cup/game"), 0o750))
		c.write(filepath.Join(spool, "cup/game/opus-00000001-1.m4s"), "frames")
		c.add("origin", "origin,edge")
		n := c.add("packager", "packager", func(config *Config) { config.Record, config.StateDir = t.TempDir(), state })
		<-n.Drain()
		if report := n.report(); report.Drained || !report.RecordingFails || !slices.ContainsFunc(report.Warnings, func(w string) bool { return strings.Contains(w, spool) }) {
			t.Errorf("it reports %+v", report)
		}
		testkit.Must(0, os.RemoveAll(spool))
		if time.Sleep(10 * time.Second); !n.report().Drained || n.report().RecordingFails {
			t.Errorf("without the spool, it reports %+v", n.report())
		}
	})
}
