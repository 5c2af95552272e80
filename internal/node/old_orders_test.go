package node

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/packager/recording"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/senders"
)

// copyOrders returns a state directory with only the orders that another has now.
func (c *cluster) copyOrders(state string) string {
	dir := c.TempDir()
	c.write(filepath.Join(dir, "orders.log"), string(testkit.Must(os.ReadFile(filepath.Join(state, "orders.log")))))
	return dir
}

func filesIn(dir string) (files []string) {
	testkit.Must(0, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, fmt.Sprint(path, " ", testkit.Must(entry.Info()).Size()))
		}
		return err
	}))
	return files
}

func TestAPackagerOnAnOldOrEmptyDiskRecordsWhatTheLatestOrderSays(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ record, empty bool }{
		"stopped, old": {false, false}, "stopped, empty": {false, true}, "started, old": {true, false}, "started, empty": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, dir, state := newCluster(t), t.TempDir(), t.TempDir()
				origin := c.add("origin", "origin,edge")
				c.add("silent", "origin")
				flags := func(config *Config) {
					if config.Record, config.StateDir = dir, state; test.record {
						config.RecordOnly = []string{"none"}
					}
				}
				n := c.add("packager", "packager", flags)
				order := func(record bool) {
					answerOf[status.Recording](c, origin, "PUT /broadcasts/cup/recording", fmt.Sprintf(`{"record": %v}`, record))
					time.Sleep(8 * time.Second)
				}
				c.send(origin, senders.Config{Keyframes: senders.Keyframes{Every: 400 * time.Millisecond}})
				order(!test.record)
				old := c.copyOrders(state)
				order(test.record)
				c.retire(n)
				if state = old; test.empty {
					state = t.TempDir()
				}
				if test.record {
					dir = t.TempDir()
				}
				// One of the nodes that it asks keeps it waiting.
				before, began := filesIn(dir), time.Now()
				n = c.add("packager", "packager", flags, func(config *Config) { config.CallVia = map[string]string{"silent": c.void()} })
				time.Sleep(10 * time.Second)
				c.retire(n)
				if stats := n.packager.Stats().Recording; !test.record && (!slices.Equal(filesIn(dir), before) || stats.Stored+stats.Holes > 0) {
					t.Errorf("after the stop it has %+v, and %d files have become %d", stats, len(before), len(filesIn(dir)))
				} else if test.record {
					whole := testkit.Must(recording.Read(dir, media.StreamID{Broadcast: "cup", Stream: "game"}))
					if whole.Between(time.Time{}, began.Add(time.Second/2)).Empty() {
						t.Error("its recording lacks the first half second after its start")
					}
				}
			})
		})
	}
}

// A sender must be steady for longer than the other nodes take to offer their orders, before it displaces one that is on air.
func TestAnOriginOnAnOldDiskPutsNoStandbyOnAirThatIsNoLongerChosen(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const onAir = " /broadcasts/cup/streams/game/on-air"
		c, state := newCluster(t), t.TempDir()
		flags := func(config *Config) { config.StateDir = state }
		edge, one := c.add("edge", "origin,edge"), c.add("one", "origin", flags)
		c.encode(edge, "?origin=edge&priority=2", 1, 0)
		standby := c.encode(edge, "?origin=one&priority=1", 2, 0)
		time.Sleep(8 * time.Second)
		answerOf[status.Choice](c, one, "PUT"+onAir, `{"priority": 1}`)
		time.Sleep(4 * time.Second)
		state = c.copyOrders(state)
		answerOf[status.Choice](c, one, "DELETE"+onAir, "")
		time.Sleep(10 * time.Second)
		standby.Close()
		c.retire(one)
		w := &sceneWatcher{cluster: c, viewer: c.watch(edge, "/whep/cup/game")}
		c.add("one", "origin", flags)
		c.encode(edge, "?origin=one&priority=1", 2, 0)
		if got := w.encodersFor(20*time.Second, 200*time.Millisecond); !slices.Equal(got, []byte{1}) {
			t.Errorf("the encoders are %v", got)
		}
	})
}
