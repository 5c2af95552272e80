package node

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/packager"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
)

func TestAViewerIsToldOfTheRecordingsThatItsTokenAllows(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge,packager", func(c *Config) { c.Record = t.TempDir() })
		c.publish(n, "cam", 0)
		c.publish(n, "game", 32*link.Kbit)
		time.Sleep(8 * time.Second)
		list := func(broadcast string, scope token.Scope) response {
			scope.Action = token.Watch
			signed := testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), scope, time.Now().Add(time.Hour)))
			return c.do(http.MethodGet, n.self.URL+"/hls/"+broadcast+"/recordings?token="+signed, "")
		}
		for stream, want := range map[string]string{"": `["game","cam"]`, "cam": `["cam"]`} {
			if got := list("cup", token.Scope{Broadcast: "cup", Stream: stream}).body; !strings.Contains(got, want) {
				t.Errorf("a token for %q gets %s", stream, got)
			}
		}
		c.expect(list("cup", token.Scope{Broadcast: "semi"}), 403, signal.Forbidden)
		c.expect(list("semi", token.Scope{Broadcast: "semi"}), 404, signal.NotFound)
		c.expect(list("cup%2F..", token.Scope{Broadcast: token.AnyBroadcast}), 400, signal.BadRequest)
	})
}

func TestAReplayKeepsItsPlaceAsOldSegmentsAreDeleted(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, dir := newCluster(t), t.TempDir()
		n := c.add("all", "origin,edge,packager", func(c *Config) { c.Record, c.RecordFor = dir, time.Minute })
		c.publish(n, "game", 0)
		queries, numbers := []string{"", "&from=" + time.Now().Add(5*time.Second).UTC().Format(time.RFC3339)}, map[string]int{}
		var names []string
		time.Sleep(5 * time.Second)
		for range 19 {
			time.Sleep(5 * time.Second)
			for _, query := range queries {
				playlist := c.expect(c.getHLS(n, "recorded-video0.m3u8?token="+c.token(token.Watch, "cup")+query), 200, "").body
				first := testkit.Must(strconv.Atoi(regexp.MustCompile(`MEDIA-SEQUENCE:(\d+)`).FindStringSubmatch(playlist)[1]))
				names = regexp.MustCompile(`.*\.m4s`).FindAllString(playlist, -1)
				for i, name := range names {
					if number, known := numbers[name]; !known { // the disk's clock is the real one
						testkit.Must(0, os.Chtimes(filepath.Join(dir, "cup", "game", path.Base(name)), time.Now(), time.Now()))
					} else if number != first+i {
						t.Fatalf("%s had the number %d, and now has %d", name, number, first+i)
					}
					numbers[name] = first + i
				}
			}
		}
		if len(names) < 30 || len(names) > 38 {
			t.Errorf("after 100 s, %d segments of 2 s are left", len(names))
		}
	})
}

func TestPackagersAtOneAddressReplayTheFullestRecordingAndDoNotMixTheirs(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		early := c.add("early", "origin,edge,packager", func(c *Config) { c.Record = t.TempDir() })
		c.publish(early, "game", 0)
		time.Sleep(30 * time.Second)
		// The first packager stands for the cache, which asks it when the other answers 404.
		late := c.add("late", "packager", func(c *Config) { c.Record, c.HLSURL = t.TempDir(), early.self.URL })
		time.Sleep(10 * time.Second)
		query := "?token=" + c.token(token.Watch, "cup")
		var list struct{ Seconds map[string]int }
		testkit.Must(0, json.Unmarshal([]byte(c.do(http.MethodGet, late.self.URL+"/hls/cup/recordings"+query, "").body), &list))
		if list.Seconds["game"] < 30 {
			t.Errorf("the list says %v", list)
		}
		playlistIn := func(index response) string {
			return regexp.MustCompile(`recorded-video0.*`).FindString(c.expect(index, 200, "").body)
		}
		fullest := playlistIn(c.getHLS(late, "recording.m3u8"+query))
		if segments := strings.Count(c.expect(c.getHLS(early, fullest), 200, "").body, ".m4s"); segments < 15 {
			t.Errorf("the replay has %d segments", segments)
		}
		c.expect(c.getHLS(late, fullest), 404, signal.NotFound)
		own := playlistIn(c.getHLS(late, "recording.m3u8"+query+"&recorder=late"))
		c.expect(c.getHLS(late, own), 200, "")
		c.expect(c.getHLS(early, own), 404, signal.NotFound)
	})
}

func TestARecordingIsNotDeniedWhileItsOnlyPackagerIsAway(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		stays := c.add("stays", "origin,edge,packager")
		leaves := c.add("leaves", "packager", func(c *Config) { c.Record = t.TempDir() })
		c.publish(stays, "game", 0)
		time.Sleep(10 * time.Second)
		leaves.Close()
		time.Sleep(30 * time.Second)
		query := "?token=" + c.token(token.Watch, "cup")
		c.expect(c.do(http.MethodGet, stays.self.URL+"/hls/cup/recordings"+query, ""), 503, signal.Unavailable)
		c.expect(c.getHLS(stays, "recording.m3u8"+query), 503, signal.Unavailable)
		c.expect(c.do(http.MethodGet, stays.self.URL+"/hls/semi/recordings?token="+c.token(token.Watch, "semi"), ""), 404, signal.NotFound)
	})
}

func TestAPackagerThatIsSlowToMeasureItsRecordingIsWaitedFor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		slow := c.add("slow", "origin")
		asked := testkit.Must(packager.New(packager.Config{
			Name: "asked", Calls: c.add("asked", "edge").calls, Packagers: func() []fleet.Member { return []fleet.Member{{Name: "asked"}, {Name: "slow"}} },
			Missed: func() []fleet.Member { return nil },
		}))
		takes := make(chan time.Duration, 1)
		rpc.Method[struct{}, []frontdoor.Recording]("hls-recordings").Handle(slow.calls, func(context.Context, struct{}) ([]frontdoor.Recording, error) {
			time.Sleep(<-takes)
			return []frontdoor.Recording{{Stream: "game", Length: time.Hour}}, nil
		})
		time.Sleep(5 * time.Second)
		list := func(delay time.Duration) ([]frontdoor.Recording, time.Duration) {
			takes <- delay
			askedAt := time.Now()
			recordings := testkit.Must(asked.Recorded(t.Context(), "cup"))
			return recordings, time.Since(askedAt)
		}
		if got, _ := list(3 * time.Second); len(got) != 1 {
			t.Errorf("the list has %v", got)
		}
		list(20 * time.Second)
		if _, took := list(20 * time.Second); took > 1500*time.Millisecond {
			t.Errorf("a packager that hangs holds up the second request for %v", took)
		}
		time.Sleep(20 * time.Second)
	})
}

func TestADeletedRecordingStaysDeniedOnceItsPackagerHasLeft(t *testing.T) {
	t.Parallel()
	for name, keptFor := range map[string]time.Duration{"expired": time.Minute, "removed": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, dir := newCluster(t), t.TempDir()
				stays := c.add("stays", "origin,edge,packager")
				leaves := c.add("leaves", "packager", func(c *Config) { c.Record, c.RecordFor = dir, keptFor })
				sender := c.publish(stays, "game", 0)
				time.Sleep(10 * time.Second)
				sender.Close()
				time.Sleep(3 * time.Minute)
				testkit.Must(0, os.RemoveAll(filepath.Join(dir, "cup")))
				replay := "recording.m3u8?token=" + c.token(token.Watch, "cup")
				if keptFor == 0 { // only a request shows the other packager that the folder has gone
					c.expect(c.getHLS(stays, replay), 404, signal.NotFound)
				}
				leaves.Close()
				time.Sleep(30 * time.Second)
				c.expect(c.getHLS(stays, replay), 404, signal.NotFound)
			})
		})
	}
}

func TestAPackagerThatStartedLaterDoesNotDenyAnAbsentOnesRecording(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin,edge")
		leaves := c.add("leaves", "packager", func(c *Config) { c.Record = t.TempDir() })
		c.publish(origin, "game", 0)
		time.Sleep(15 * time.Second)
		replay := "recording.m3u8?token=" + c.token(token.Watch, "cup")
		c.expect(c.getHLS(leaves, replay), 200, "")
		leaves.Close()
		c.nodes = c.nodes[:1]
		later := c.add("later", "packager")
		time.Sleep(30 * time.Second)
		if got := c.getHLS(later, replay); got.status != http.StatusServiceUnavailable {
			t.Errorf("the later packager answers %d", got.status)
		}
	})
}

func TestAPackagerThatStartedAfterABroadcastDeniesOnlyWhatAnAbsentRecorderLacks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		records, meets bool
		cup, semi      int
	}{"met": {true, true, 503, 404}, "never met": {true, false, 503, 503}, "no recorder": {false, false, 404, 404}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin := c.add("origin", "origin,edge")
				leaves := c.add("leaves", "packager", func(c *Config) {
					if test.records {
						c.Record = t.TempDir()
					}
				})
				sender := c.publish(origin, "game", 0)
				time.Sleep(10 * time.Second)
				sender.Close()
				time.Sleep(2 * time.Minute)
				var later *Node
				if test.meets {
					later = c.add("later", "packager")
					time.Sleep(2 * time.Second)
				}
				leaves.fleet.SetDrained()
				time.Sleep(2 * time.Second)
				leaves.Close()
				time.Sleep(30 * time.Second)
				if !test.meets {
					c.nodes = c.nodes[:1]
					later = c.add("later", "packager")
				}
				for broadcast, want := range map[string]int{"cup": test.cup, "semi": test.semi} {
					if got := c.do(http.MethodGet, later.self.URL+"/hls/"+broadcast+"/recordings?token="+c.token(token.Watch, broadcast), ""); got.status != want {
						t.Errorf("%s gets %d, and not %d", broadcast, got.status, want)
					}
				}
			})
		})
	}
}
