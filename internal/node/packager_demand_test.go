package node

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func TestPackagersOfAFleetWithManyStreamsTakeOnlyWhatIsPlayedOrRecorded(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, relay := c.add("origin", "origin"), c.add("relay", "relay")
		a := c.add("a", "packager")
		b := c.add("b", "packager", func(c *Config) { c.Record, c.RecordOnly = dir, []string{"*-3", "other"} })
		for i := range tree.SmallFleet {
			name := fmt.Sprint("match-", i)
			options := senders.Options{Doors: []string{origin.self.URL}, Broadcast: name, Token: c.token(token.Publish, name), Wait: true}
			c.Cleanup(testkit.Must(senders.Start(c.Context(), options, senders.Config{Stream: "game", FrameRate: 2, Layers: []senders.Layer{{Rate: 10 * link.Kbit}}})).Close)
		}
		c.send(origin, senders.Config{})
		commentary := testkit.Must(origin.trees[0].Publish(media.StreamID{Broadcast: "cup", Stream: "es"}, signal.Rank{}))
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
				at := media.Ticks(mono.Now().Sub(mono.Start))
				commentary.Deliver(&media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Alone: true, Position: at, Payloads: [][]byte{{0xf8}}}, mono.Now())
				commentary.Poll(election.Sending{})
			}
		}()
		carries := func(when, want string) {
			var names []string
			for _, id := range relay.Carried() {
				names = append(names, id.String())
			}
			if slices.Sort(names); strings.Join(names, " ") != want {
				t.Errorf("%s, the relay carries %v", when, names)
			}
		}
		query := "?token=" + c.token(token.Watch, "cup")
		for _, idle := range []time.Duration{5 * time.Second, 85 * time.Second} {
			time.Sleep(idle)
			carries("with no player", "match-3/game")
			if index := c.expect(c.getHLS(a, "index.m3u8"+query), 200, "").body; !strings.Contains(index, `LANGUAGE="es"`) {
				t.Errorf("the first index lacks the commentary:\n%s", index)
			}
			v := c.newHLSViewer()
			v.follow(6*time.Second, a)
			carries("with a player", "cup/es cup/game match-3/game")
			if wait := v.follow(2*time.Second, b); wait > 600*time.Millisecond {
				t.Errorf("a part took %v at the other packager", wait)
			}
		}
		c.expect(c.do("GET", a.self.URL+"/hls/cup/camera/index.m3u8"+query, ""), 409, signal.NotLive)
		if recorded := testkit.Must(filepath.Glob(dir + "/*/game")); !slices.Equal(recorded, []string{dir + "/match-3/game"}) {
			t.Errorf("the recordings are %v", recorded)
		}
	})
}
