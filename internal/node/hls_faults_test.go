package node

import (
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
