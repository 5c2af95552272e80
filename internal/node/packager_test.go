package node

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func (c *cluster) send(door *Node, config senders.Config) *senders.Sender {
	c.Helper()
	config.Stream, config.FrameRate, config.Audio, config.Layers = "game", 15, 32*link.Kbit, []senders.Layer{{Rate: 100 * link.Kbit}}
	options := senders.Options{Doors: []string{door.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup"), Wait: true}
	sender := testkit.Must(senders.Start(c.Context(), options, config))
	c.Cleanup(sender.Close)
	time.Sleep(time.Second)
	return sender
}

func (c *cluster) getHLS(n *Node, name string) response {
	c.Helper()
	return c.do(http.MethodGet, n.self.URL+"/hls/cup/game/"+name, "")
}

// addressOf reads a packager's index, and returns the address of one of its playlists, with a token.
func (c *cluster) addressOf(n *Node, playlist string) string {
	c.Helper()
	query := "token=" + c.token(token.Watch, "cup")
	index := c.expect(c.getHLS(n, "index.m3u8?"+query), 200, "").body
	if err := hlstest.IndexBreach(index); err != nil {
		c.Error(err)
	}
	return hlstest.Address(index, playlist) + "&" + query
}

// hlsViewer follows the video part by part, with blocking reloads.
type hlsViewer struct {
	*cluster
	judge   *hlstest.Judge
	decoder hlstest.Decoder
	played  map[string]bool
	address string
	reload  string
	latest  hlstest.Playlist
}

func (c *cluster) newHLSViewer() *hlsViewer {
	return &hlsViewer{cluster: c, judge: hlstest.NewJudge(c), played: map[string]bool{}}
}

// follow asks the packagers in turn, as a balancer would, and returns the longest wait for a playlist.
func (v *hlsViewer) follow(d time.Duration, packagers ...*Node) (longest time.Duration) {
	v.Helper()
	if v.address == "" {
		v.address = v.addressOf(packagers[0], "video0.m3u8")
	}
	for turn, until := 0, time.Now().Add(d); time.Now().Before(until); turn++ {
		n, other, askedAt := packagers[turn%len(packagers)], packagers[(turn+1)%len(packagers)], time.Now()
		v.latest = hlstest.Parse(v.expect(v.getHLS(n, v.address+v.reload), 200, "").body)
		longest = max(longest, time.Since(askedAt))
		v.judge.CheckHistory(n.plan.Name, v.latest)
		v.judge.Check(n.plan.Name, v.latest, func(uri string) []byte { return []byte(v.expect(v.getHLS(n, uri), 200, "").body) })
		for _, segment := range v.latest.Segments {
			for _, part := range segment.Parts {
				if !v.played[part.URI] && (len(v.decoder.Frames) > 0 || part.Independent) {
					v.decoder.Play(v, []byte(v.expect(v.getHLS(other, part.URI), 200, "").body))
				}
				v.played[part.URI] = true
			}
		}
		number, part := v.latest.Next()
		v.reload = fmt.Sprintf("&_HLS_msn=%d&_HLS_part=%d", number, part)
	}
	return longest
}

func TestAnHLSViewerCanAskAnyPackagerThroughEveryChangeOfSender(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, primary := c.add("standby", "origin"), c.add("primary", "origin")
		c.add("relay", "relay")
		early := c.add("early", "packager")
		sender := c.send(door, senders.Config{Origin: "primary", Priority: new(2), Standbys: []senders.Standby{{Origin: "standby", Priority: 1}}})
		time.Sleep(20 * time.Second) // the standby may have gone on air first
		v := c.newHLSViewer()
		v.follow(3*time.Second, early)
		before := v.latest.Segments[len(v.latest.Segments)-1].Discontinuity

		primary.Close()
		if wait := v.follow(10*time.Second, early); wait > 5*time.Second {
			t.Errorf("the takeover stopped the playlist for %v", wait)
		}
		c.nodes = slices.DeleteFunc(c.nodes, func(n *Node) bool { return n == primary })
		late := c.add("late", "edge,packager")
		v.follow(12*time.Second, early)
		if wait := v.follow(10*time.Second, early, late); wait > 600*time.Millisecond {
			t.Errorf("a part took %v", wait)
		}
		newest := v.decoder.Frames[len(v.decoder.Frames)-1]
		if age := time.Since(newest.Sent); age > 300*time.Millisecond || v.judge.Shared < 20 || v.latest.Segments[0].Discontinuity <= before {
			t.Errorf("the newest frame is %v old, %d files were compared, and the playlist is %+v", age, v.judge.Shared, v.latest)
		}

		audio := c.addressOf(late, "opus.m3u8")
		sender.Close()
		c.eventually("the playlist ends", func() bool {
			time.Sleep(15 * time.Second)
			return hlstest.Parse(c.getHLS(late, audio).body).Ended
		})
	})
}

func TestASenderThatComesBackIsInHLSAtOnce(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("relay", "relay")
		a, b := c.add("a", "packager"), c.add("b", "packager")
		sender, v := c.send(origin, senders.Config{}), c.newHLSViewer()
		for _, down := range []time.Duration{0, 300 * time.Millisecond, 1700 * time.Millisecond, 4 * time.Second} {
			v.follow(5*time.Second, a, b)
			sender.Restart(down, true)
			if wait := v.follow(down+3*time.Second, a, b); wait > down+1200*time.Millisecond {
				t.Errorf("a break of %v stopped the playlist for %v", down, wait)
			}
		}
		if last := v.latest.Segments[len(v.latest.Segments)-1]; last.Discontinuity != 5 {
			t.Errorf("the fifth publication has the discontinuity number %d", last.Discontinuity)
		}
	})
}

func TestAPackagerThatIsCutOffSaysSoAndThenAgreesWithTheOthers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		path := newTap(origin.self.Link)
		whole, lossy := c.add("whole", "packager"), c.add("lossy", "packager", func(config *Config) { config.Via = map[string]string{"origin": path.address} })
		c.send(origin, senders.Config{Keyframes: senders.Keyframes{Every: 700 * time.Millisecond}})
		v := c.newHLSViewer()
		for _, cut := range []time.Duration{1500 * time.Millisecond, 5 * time.Second, 13 * time.Second} {
			v.follow(3*time.Second, whole, lossy)
			path.cut = true
			v.follow(cut, whole)
			c.expect(c.getHLS(lossy, v.address), 503, signal.Unfed)
			path.cut = false
			v.follow(12*time.Second, whole)
		}
		v.follow(3*time.Second, whole, lossy)
	})
}

func TestAPlayerCannotCrossASplitWithoutStartingAgain(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, primary := c.add("standby", "origin"), c.add("primary", "origin")
		toStandby, toPrimary := newTap(door.self.Link), newTap(primary.self.Link)
		near := c.add("near", "packager", func(config *Config) { config.Via = map[string]string{"standby": toStandby.address} })
		far := c.add("far", "packager", func(config *Config) { config.Via = map[string]string{"primary": toPrimary.address} })
		c.send(door, senders.Config{Origin: "primary", Priority: new(2), Standbys: []senders.Standby{{Origin: "standby", Priority: 1}}})
		time.Sleep(20 * time.Second) // the standby may have gone on air first
		v := c.newHLSViewer()
		v.follow(3*time.Second, near, far)
		toStandby.cut, toPrimary.cut = true, true
		v.follow(12*time.Second, near)
		c.expect(c.getHLS(far, v.address), 404, signal.NotFound)
		again := c.newHLSViewer()
		again.follow(3*time.Second, far)
		c.expect(c.getHLS(near, again.address), 404, signal.NotFound)
	})
}

func TestADrainedPackagerDoesNotHoldUpAChangeOfSender(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		stays, leaves := c.add("stays", "packager"), c.add("leaves", "packager")
		sender, v := c.send(origin, senders.Config{}), c.newHLSViewer()
		v.follow(5*time.Second, leaves, stays)
		<-leaves.Drain()
		c.expect(c.getHLS(leaves, v.address), 503, signal.Draining)
		v.follow(2*time.Second, stays)
		leaves.Close()
		sender.Restart(0, true)
		v.follow(6*time.Second, stays)
	})
}

func TestHLSViewersCauseNoKeyframeRequestAndThePackagerKeepsP3(t *testing.T) {
	t.Parallel()
	for _, onlyAsked := range []bool{false, true} {
		t.Run(fmt.Sprint("only when asked: ", onlyAsked), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin, other := c.add("origin", "origin,packager"), c.add("other", "packager")
				c.send(origin, senders.Config{Keyframes: senders.Keyframes{OnlyAsked: onlyAsked}})
				began := time.Now()
				for range 20 {
					v := c.newHLSViewer()
					if v.follow(time.Second, origin, other); len(v.decoder.Frames) == 0 {
						t.Fatal("a new viewer found no keyframe")
					}
				}
				requests, allowed := int(origin.report().Senders[0].RequestsPassed), int(time.Since(began)/(2*time.Second))
				if onlyAsked && (requests > allowed || requests < allowed*2/3) || !onlyAsked && requests > 1 { // the origin tests each sender once
					t.Errorf("the sender got %d requests in %v", requests, time.Since(began))
				}
			})
		})
	}
}

func TestPlaylistsNeedATokenAndSegmentsASignature(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		revoked := filepath.Join(t.TempDir(), "revoked")
		c.write(revoked, "")
		door := c.add("origin", "origin,edge", func(config *Config) { config.RevokedFile = revoked })
		n := c.add("packager", "packager", func(config *Config) { config.RevokedFile, config.HLSURL = revoked, "https://cdn.example.com/" })
		c.send(door, senders.Config{})
		sign := func(broadcast, stream string, life time.Duration) string {
			scope := token.Scope{Action: token.Watch, Broadcast: broadcast, Stream: stream}
			return "?token=" + testkit.Must(token.SignFor(testkit.Must(secret.Load(c.secretFile)), "ann", scope, time.Now().Add(life)))
		}
		ann := sign("cup", "game", time.Hour)
		if index := c.expect(c.getHLS(n, "index.m3u8"+ann), 200, ""); !strings.Contains(index.body, "\n"+hlstest.Address(index.body, "video0.m3u8")+"&"+ann[1:]+"\n") {
			t.Errorf("the index does not pass the token on:\n%s", index.body)
		}
		for _, name := range []string{"index.m3u8", "video0.m3u8", "recording.m3u8", "access"} {
			c.expect(c.getHLS(n, name), 401, signal.Unauthorized)
			c.expect(c.getHLS(n, name+sign("cup", "", -time.Second)), 401, signal.Unauthorized)
			c.expect(c.getHLS(n, name+sign("league", "", time.Hour)), 403, signal.Forbidden)
			c.expect(c.getHLS(n, name+sign("cup", "cam", time.Hour)), 403, signal.Forbidden)
		}
		video := hlstest.Address(c.getHLS(n, "index.m3u8"+ann).body, "video0.m3u8") + "&" + ann[1:]
		c.expect(c.getHLS(n, "video0.m3u8"+ann), 400, signal.BadRequest)
		c.expect(c.getHLS(n, "video0.m3u8"+ann+"&lineage=guess"), 404, signal.NotFound)
		for _, query := range []string{"&_HLS_msn=x", "&_HLS_part=1", "&_HLS_msn=1&_HLS_part=-1", "&_HLS_msn=99999999999", "&a=%zz", "&audio=mp3"} {
			c.expect(c.getHLS(n, video+query), 400, signal.BadRequest)
		}
		c.expect(c.do(http.MethodGet, n.self.URL+"/hls/cup/cam/index.m3u8"+sign("cup", "", time.Hour), ""), 409, signal.NotLive)
		c.expect(c.getHLS(n, "recording.m3u8"+ann), 404, signal.NotFound)
		c.expect(c.getHLS(door, "index.m3u8"+ann), 404, signal.NotFound)
		c.expect(c.getHLS(door, "access"+ann), 204, "")

		playlist := c.expect(c.getHLS(n, video), 200, "")
		hint := hlstest.Parse(playlist.body).Hint
		if part := c.expect(c.getHLS(n, hint), 200, ""); strings.Contains(playlist.body, "token") || !strings.Contains(part.header.Get("Cache-Control"), "immutable") {
			t.Errorf("viewers cannot share the playlist or its parts: %v\n%s", part.header, playlist.body)
		}
		signature, _, _ := strings.Cut(hint, "/")
		c.expect(c.getHLS(n, signature+"/"+filepath.Base(hlstest.Parse(playlist.body).Segments[0].URI)), 403, signal.Forbidden)
		c.expect(c.do(http.MethodGet, n.self.URL+"/hls/cup/cam/"+hint, ""), 403, signal.Forbidden)

		if listing := c.do(http.MethodGet, door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+c.token(token.Watch, "cup")); !strings.Contains(listing.body, `"hls":["https://cdn.example.com"]`) {
			t.Errorf("the door does not name the CDN: %s", listing.body)
		}
		if slices.ContainsFunc(door.hints(), func(c placement.Candidate) bool { return c.Name == "packager" }) {
			t.Error("the door would seat viewers at the packager")
		}

		c.write(revoked, "ann\n")
		time.Sleep(3 * time.Second)
		for n, name := range map[*Node]string{n: "video0.m3u8", door: "access"} {
			if refusal := c.expect(c.getHLS(n, name+ann), 403, signal.Revoked); refusal.header.Get("Cache-Control") != "no-store" {
				t.Error("a cache may keep a refusal")
			}
		}
	})
}

func TestARecordingCanBeRewoundAndReplayed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, dir := newCluster(t), t.TempDir()
		n := c.add("solo", "origin,edge,packager", func(config *Config) { config.Record, config.Public = dir, true })
		c.write(filepath.Join(dir, "cup"), "a file where the broadcast's folder belongs")
		sender, v := c.send(n, senders.Config{}), c.newHLSViewer()
		alerted := func() bool {
			return strings.Contains(c.do(http.MethodGet, n.adminURL()+"/metrics", "").body, "\nspillway_recording_failing 1")
		}
		v.follow(3*time.Second, n)
		if wait := v.follow(5*time.Second, n); wait > 600*time.Millisecond || !alerted() || !n.report().RecordingFails || !strings.Contains(fmt.Sprint(n.report().Warnings), "cannot be written") {
			t.Errorf("while the disk failed, a viewer waited for %v, and the warnings were %q", wait, n.report().Warnings)
		}
		if err := os.Remove(filepath.Join(dir, "cup")); err != nil {
			t.Fatal(err)
		}
		v.follow(45*time.Second, n)
		replay := func(ended bool) (decoder hlstest.Decoder) {
			playlist := hlstest.Parse(c.expect(c.getHLS(n, "recorded-video0.m3u8"), 200, "").body)
			for _, segment := range playlist.Segments {
				decoder.Play(t, []byte(c.expect(c.getHLS(n, segment.URI), 200, "").body))
			}
			if index := c.expect(c.getHLS(n, "recording.m3u8"), 200, ""); playlist.Ended != ended || !strings.Contains(index.body, "recorded-opus.m3u8") {
				t.Fatalf("the playlist has ended: %v; the index is\n%s", playlist.Ended, index.body)
			}
			return decoder
		}
		if rewound := replay(false); rewound.Frames[0] != v.decoder.Frames[0] || alerted() {
			t.Errorf("the recording begins with %+v, and the stream with %+v", rewound.Frames[0], v.decoder.Frames[0])
		}
		sender.Close()
		time.Sleep(70 * time.Second)
		if replayed := replay(true); len(replayed.Frames) < len(v.decoder.Frames) {
			t.Errorf("the replay has %d frames, and a live viewer had %d", len(replayed.Frames), len(v.decoder.Frames))
		}
		c.expect(c.getHLS(n, "index.m3u8"), 409, signal.NotLive)
		c.expect(c.getHLS(n, "recording.m3u8?from=noon"), 400, signal.BadRequest)
		c.expect(c.getHLS(n, "recording.m3u8?from=2100-01-01T00:00:00Z"), 404, signal.NotFound)
	})
}

// In a fleet of many streams, an edge gets only those that its viewers watch.
func TestAPackagerThatRecordsGetsTheStreamsThatNobodyWatches(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const streams = 12
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("relay", "relay")
		record := func(c *Config) { c.Record = t.TempDir() }
		packagers := []*Node{c.add("alone", "packager", record), c.add("shared", "edge,packager", record)}
		options := senders.Options{Doors: []string{origin.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup"), Wait: true}
		for i := range streams {
			config := senders.Config{Stream: fmt.Sprint("cam", i), FrameRate: 5, Layers: []senders.Layer{{Rate: 50 * link.Kbit}}}
			t.Cleanup(testkit.Must(senders.Start(t.Context(), options, config)).Close)
		}
		time.Sleep(5 * time.Second)
		for _, n := range packagers {
			if got := n.packager.Stats().Streams; got != streams {
				t.Errorf("%s has %d of %d streams", n.plan.Name, got, streams)
			}
		}
		if !slices.ContainsFunc(origin.hints(), func(c placement.Candidate) bool { return c.Name == "shared" }) {
			t.Error("the doors do not hear of the edge that is also a packager")
		}
	})
}
