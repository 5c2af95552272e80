package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/internal/packager/recording"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// encode publishes pictures that say which encoder has made them, and when they were taken. Their sizes follow the scene, and they leave late by the trail.
func (c *cluster) encode(door *Node, query string, encoder byte, trail time.Duration) *client.Publisher {
	return c.encodeLate(door, query, encoder, trail, trail)
}

func (c *cluster) encodeLate(door *Node, query string, encoder byte, trail, late time.Duration) *client.Publisher {
	p := testkit.Must(client.Publish(c.Context(), door.self.URL+"/whip/cup/game"+query, client.PublishOptions{Token: c.token(token.Publish, "cup"), Codec: "VP8", Trail: &trail}))
	c.Cleanup(p.Close)
	go func() {
		for n := 0; c.Context().Err() == nil; n++ {
			time.Sleep(50 * time.Millisecond)
			data := []byte{byte(min(n%40, 1)), 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0, encoder}
			takenAt := uint64(time.Now().Add(-late).UnixMilli())
			motion := rand.New(rand.NewPCG(takenAt/150, 0)).IntN(400)
			_ = p.WriteVideo(client.Picture{Data: append(binary.BigEndian.AppendUint64(data, takenAt), make([]byte, motion*int(encoder))...)})
		}
	}()
	return p
}

// sceneWatcher reads such pictures, and fails its test if one is not later than the last, or a gap is too long.
type sceneWatcher struct {
	*cluster
	viewer  *client.Viewer
	takenAt uint64
}

// encodersFor returns the encoders whose pictures it gets for some time, in order.
func (w *sceneWatcher) encodersFor(d, longestGap time.Duration) (encoders []byte) {
	w.Helper()
	for until := time.Now().Add(d); time.Now().Before(until); {
		ctx, cancel := context.WithTimeout(w.Context(), longestGap)
		frame, err := w.viewer.Next(ctx)
		if cancel(); err != nil {
			w.Fatalf("after the encoders %v: %v", encoders, err)
		}
		at := binary.BigEndian.Uint64(frame.Data[11:])
		if at <= w.takenAt {
			w.Fatalf("encoder %d goes back by %d ms", frame.Data[10], w.takenAt-at)
		}
		w.takenAt, encoders = at, slices.Compact(append(encoders, frame.Data[10]))
	}
	return encoders
}

func TestAStandbyGoesOnAirAndBackWithNoRepeatedPicture(t *testing.T) {
	t.Parallel()
	const onAir = " /broadcasts/cup/streams/game/on-air"
	for name, test := range map[string]struct {
		primary, standby string
		priority         int
	}{
		"at two origins":           {"?origin=one&priority=2", "?origin=two&priority=1", 1},
		"at one":                   {"?origin=one&priority=2", "?origin=one&priority=1", 1},
		"behind one with no order": {"?origin=one", "?origin=two&priority=-1", -1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				edge := c.add("edge", "origin,edge")
				one := c.add("one", "origin")
				c.add("two", "origin")
				c.encode(edge, test.primary, 1, 0)
				time.Sleep(3 * time.Second)
				standby := c.encode(edge, test.standby, 2, 800*time.Millisecond)
				w := &sceneWatcher{cluster: c, viewer: c.watch(edge, "/whep/cup/game")}
				want := func(step string, d, longestGap time.Duration, encoders ...byte) {
					t.Helper()
					if got := w.encodersFor(d, longestGap); !slices.Equal(got, encoders) {
						t.Fatalf("%s, the encoders are %v", step, got)
					}
				}
				const change = 1600 * time.Millisecond // the trail, and what any change of sender holds back
				want("at first", 8*time.Second, 200*time.Millisecond, 1)
				c.expect(c.api(edge, "PUT"+onAir, `{"priority": 7}`), http.StatusConflict, signal.NotLive)
				choose := func() { answerOf[status.Choice](c, edge, "PUT"+onAir, fmt.Sprintf(`{"priority": %d}`, test.priority)) }
				choose()
				want("after the order", 4*time.Second, change, 1, 2)
				want("later", 20*time.Second, 200*time.Millisecond, 2)
				if chosen := answerOf[status.Choice](c, one, "GET"+onAir, "").Priority; chosen == nil || *chosen != test.priority {
					t.Errorf("the choice is %v", chosen)
				}
				answerOf[status.Choice](c, one, "DELETE"+onAir, "")
				want("once it is withdrawn", 10*time.Second, change, 2, 1)
				choose()
				want("after the second", 10*time.Second, change, 1, 2)
				standby.Close()
				want("once the standby has gone", 5*time.Second, 3*time.Second, 1)
			})
		})
	}
}

func TestAnOriginThatHasLostItsDiskLeavesTheChosenSenderOnAir(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		edge, one := c.add("edge", "origin,edge"), c.add("one", "origin")
		primary := c.encode(edge, "?origin=one&priority=2", 1, 0)
		c.encode(edge, "?origin=edge&priority=1", 2, 0)
		time.Sleep(8 * time.Second)
		answerOf[status.Choice](c, one, "PUT /broadcasts/cup/streams/game/on-air", `{"priority": 1}`)
		time.Sleep(4 * time.Second)
		primary.Close()
		c.retire(one)
		c.add("one", "origin")
		c.encode(edge, "?origin=one&priority=2", 1, 0)
		w := &sceneWatcher{cluster: c, viewer: c.watch(edge, "/whep/cup/game")}
		if got := w.encodersFor(20*time.Second, 200*time.Millisecond); !slices.Equal(got, []byte{2}) {
			t.Errorf("the encoders are %v", got)
		}
	})
}

func TestAnOriginThatIgnoresAChoiceDoesNotMakeTheSendersTakeTurns(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		edge, one := c.add("edge", "origin,edge"), c.add("one", "origin")
		c.encode(edge, "?origin=one&priority=2", 1, 0)
		c.encode(edge, "?origin=edge&priority=1", 2, 0)
		time.Sleep(8 * time.Second)
		answerOf[status.Choice](c, one, "PUT /broadcasts/cup/streams/game/on-air", `{"priority": 1}`)
		one.origin.Choose(nil) // as one of release 0.7.1 that comes later
		w := &sceneWatcher{cluster: c, viewer: c.watch(edge, "/whep/cup/game")}
		if got := w.encodersFor(80*time.Second, 2*time.Second); len(got) > 5 {
			t.Errorf("the encoders are %v", got)
		}
	})
}

func TestACheckMeasuresATrailThatWasStatedTooShort(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, edge := c.add("one", "origin"), c.add("edge", "origin,edge")
		c.encode(edge, "?origin=one&priority=2", 1, 0)
		time.Sleep(3 * time.Second)
		c.encodeLate(edge, "?origin=edge&priority=1", 2, 500*time.Millisecond, 1800*time.Millisecond)
		time.Sleep(3 * time.Second)
		verdict := testkit.Must(status.Client{URL: one.adminURL()}.Check(t.Context(), 0, 20*time.Second))
		var text strings.Builder
		testkit.Must(0, verdict.WriteTable(&text))
		if verdict.Passes || len(verdict.Trails) != 1 || verdict.Trails[0].LagMS == nil || *verdict.Trails[0].LagMS < 1750 || *verdict.Trails[0].LagMS > 1850 {
			t.Errorf("the check says:\n%s", &text)
		}
		c.wantLines(text.String(), "would repeat pictures Give it trail=2100ms.", "FAIL, the fleet: it has fewer than two ready edges")
	})
}

func TestARecordingStartsAndStopsWhileItsStreamIsLive(t *testing.T) {
	t.Parallel()
	for name, others := range map[string]int{"of few": 0, "of many": 12} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, dir, state := newCluster(t), t.TempDir(), t.TempDir()
				origin := c.add("origin", "origin,edge")
				flags := func(config *Config) {
					config.Record, config.RecordOnly, config.StateDir, config.Public = dir, []string{"none"}, state, true
				}
				n := c.add("packager", "packager", flags)
				for i := range others {
					options := senders.Options{Doors: []string{origin.self.URL}, Broadcast: "other", Token: c.token(token.Publish, "other"), Wait: true}
					t.Cleanup(testkit.Must(senders.Start(t.Context(), options, senders.Config{Stream: fmt.Sprint("cam", i), FrameRate: 5, Layers: []senders.Layer{{Rate: 50 * link.Kbit}}})).Close)
				}
				c.send(origin, senders.Config{Keyframes: senders.Keyframes{Every: 1700 * time.Millisecond}})
				order := func(record bool, thenWait time.Duration) {
					t.Helper()
					if got := answerOf[status.Recording](c, origin, "PUT /broadcasts/cup/recording", fmt.Sprintf(`{"record": %v}`, record)); record != slices.Equal(got.Recorders, []string{"packager"}) {
						t.Errorf("the recorders are %q", got.Recorders)
					}
					time.Sleep(thenWait)
				}
				wantRecorded := func(want time.Duration, runs int) {
					t.Helper()
					var decoder hlstest.Decoder
					for _, segment := range hlstest.Parse(c.expect(c.getHLS(n, "recorded-video0.m3u8?stills=0"), 200, "").body).Segments {
						if !segment.Gap {
							decoder.Play(t, []byte(c.expect(c.getHLS(n, segment.URI), 200, "").body))
						}
					}
					got, holes := time.Duration(len(decoder.Frames))*time.Second/15, testkit.Must(recording.Read(dir, media.StreamID{Broadcast: "cup", Stream: "game"})).Holes()
					if stats := n.packager.Stats().Recording; (got-want).Abs() > time.Duration(runs)*4*time.Second || len(holes) > 0 || stats.Dropped+stats.LostFrames+stats.Holes > 0 {
						t.Errorf("%v of %v were recorded, with the holes %v and %+v", got, want, holes, stats)
					}
				}
				time.Sleep(20300 * time.Millisecond)
				c.expect(c.getHLS(n, "recording.m3u8"), 404, signal.NotFound)
				order(true, 20*time.Second)
				order(false, 30*time.Second)
				wantRecorded(20*time.Second, 1)
				order(true, 20*time.Second)
				order(false, 3*time.Second)
				order(true, 20*time.Second)
				order(false, 30*time.Second)
				wantRecorded(60*time.Second, 3)
				order(true, 0)
				c.retire(n)
				n = c.add("packager", "packager", flags)
				if time.Sleep(10 * time.Second); n.packager.Stats().Recording.Stored == 0 {
					t.Error("the order has not outlasted a restart")
				}
			})
		})
	}
}
