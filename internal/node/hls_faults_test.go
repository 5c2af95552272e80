package node

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/senders"
)

func TestAPackagerThatIsCutOffDoesNotEndALiveEventsReplay(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		path := newTap(origin.self.Link)
		n := c.add("packager", "packager", func(config *Config) {
			config.Via, config.Record = map[string]string{"origin": path.address}, t.TempDir()
		})
		sender := c.send(origin, senders.Config{})
		grows := func() bool {
			return !strings.Contains(c.expect(c.getHLS(n, "recorded-video0.m3u8?token="+c.token(token.Watch, "cup")), 200, "").body, hls.EndTag)
		}
		time.Sleep(6 * time.Second)
		for second := range 110 {
			path.cut = second < 90
			if time.Sleep(time.Second); !grows() {
				t.Fatalf("the replay has ended %d s after the cut", second)
			}
		}
		sender.Close()
		time.Sleep(3 * time.Second)
		path.cut = true
		if time.Sleep(25 * time.Second); grows() {
			t.Error("the replay has not ended, although the packager saw its sender leave")
		}
	})
}

func TestAPlaylistKeepsItsAddressesThroughARotationOfTheSecret(t *testing.T) {
	t.Parallel()
	for _, public := range []bool{false, true} {
		t.Run(map[bool]string{true: "public", false: "with tokens"}[public], func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				n := c.add("all", "origin,edge,packager", func(config *Config) { config.Public = public })
				sender, v := c.send(n, senders.Config{}), c.newHLSViewer()
				old, next := strings.TrimSpace(string(testkit.Must(os.ReadFile(c.secretFile))))+"\n", secret.Generate()+"\n"
				for _, secrets := range []string{old + next, next + old} {
					c.write(c.secretFile, secrets)
					v.follow(5*time.Second, n)
				}
				sender.Close()
				c.write(c.secretFile, next)
				time.Sleep(5 * time.Second)
				if listed := v.latest.Segments[1].URI; !public {
					c.expect(c.getHLS(n, listed), 403, signal.Forbidden)
				} else if c.expect(c.getHLS(n, listed), 200, ""); !strings.Contains(c.getHLS(n, v.address).body, listed) {
					t.Error("the addresses have changed with the removal of the old secret")
				}
			})
		})
	}
}

func TestARecorderCountsWhatItMissesAtTheEndOrStartOfAPublication(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"changes", "ends", "begins"} {
		for _, cut := range []time.Duration{0, 7 * time.Second, 14 * time.Second} {
			t.Run(fmt.Sprint(event, " in a cut of ", cut), func(t *testing.T) {
				virtual.Test(t, func(t *testing.T) {
					c := newCluster(t)
					origin := c.add("origin", "origin")
					c.add("edge", "edge") // no sender goes on air at an origin that nobody hears
					path := newTap(origin.self.Link)
					n := c.add("packager", "packager", func(config *Config) {
						config.Via, config.Record = map[string]string{"origin": path.address}, t.TempDir()
					})
					var sender *senders.Sender
					if event != "begins" {
						sender = c.send(origin, senders.Config{})
					}
					time.Sleep(5 * time.Second)
					path.cut = cut > 0
					if time.Sleep(cut / 2); event != "ends" {
						c.send(origin, senders.Config{Keyframes: senders.Keyframes{Every: time.Second}})
					}
					if sender != nil {
						sender.Close()
					}
					time.Sleep(cut / 2)
					path.cut = false
					time.Sleep(15 * time.Second)
					if stats := n.packager.Stats().Recording; (stats.LostFrames > 0) != (cut > 0) {
						t.Errorf("the recorder says %+v", stats)
					}
				})
			})
		}
	}
}

func TestATakeoverIsNoLossOfTheRecorders(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, primary := c.add("standby", "origin"), c.add("primary", "origin")
		n := c.add("packager", "packager", func(config *Config) { config.Record = t.TempDir() })
		c.send(door, senders.Config{Origin: "primary", Priority: new(2), Standbys: []senders.Standby{{Origin: "standby", Priority: 1}}})
		time.Sleep(10 * time.Second)
		primary.Close()
		time.Sleep(20 * time.Second)
		if stats := n.packager.Stats(); stats.Recording.LostFrames > 0 || stats.Streams != 1 {
			t.Errorf("with %d streams, the recorder says %+v", stats.Streams, stats.Recording)
		}
	})
}

func TestAPackagerThatRestartsDuringABreakDoesNotEndTheReplay(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, dir := newCluster(t), t.TempDir()
		records := func(config *Config) { config.Record = dir }
		origin, n := c.add("origin", "origin"), c.add("first", "packager", records)
		sender := c.send(origin, senders.Config{})
		time.Sleep(10 * time.Second)
		sender.Close()
		leftAt := time.Now()
		n.Close()
		c.nodes = c.nodes[:1]
		n = c.add("second", "packager", records)
		for time.Since(leftAt) < time.Minute && !strings.Contains(c.getHLS(n, "recorded-video0.m3u8?token="+c.token(token.Watch, "cup")).body, hls.EndTag) {
			time.Sleep(time.Second / 2)
		}
		if took := time.Since(leftAt); took < 20*time.Second || took > 40*time.Second {
			t.Errorf("the replay was open for %v after its sender had left", took)
		}
	})
}

func TestARecorderCountsAStreamThatCameAndWentDuringACut(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("edge", "edge")
		path := newTap(origin.self.Link)
		n := c.add("packager", "packager", func(config *Config) {
			config.Via, config.Record = map[string]string{"origin": path.address}, t.TempDir()
		})
		path.cut = true
		sender := c.send(origin, senders.Config{})
		time.Sleep(10 * time.Second)
		sender.Close()
		time.Sleep(5 * time.Second)
		path.cut = false
		time.Sleep(15 * time.Second)
		if stats := n.packager.Stats().Recording; stats.LostFrames+stats.Stored == 0 {
			t.Error("the stream is neither stored nor counted")
		}
	})
}
