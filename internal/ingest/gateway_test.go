package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

// world is a gateway without sockets, in virtual time. Its doors judge tokens, and have no origin for any offer.
// The door "dead" never answers, and "stale" has another secret.
type world struct {
	*Gateway
	mu      sync.Mutex
	origins string
	twins   string                // the first name that an offer has given
	offers  map[string]url.Values // the latest, by stream and label
}

func newWorld(t *testing.T, config Config) *world {
	mono.Restart()
	w := &world{Gateway: newGateway(config, tools{noH264: errors.New("it has no ffmpeg"), cores: new(cores)}, slog.New(slog.DiscardHandler)), origins: "1", offers: map[string]url.Values{}}
	w.doors.client = &http.Client{Transport: w}
	t.Cleanup(w.Close)
	return w
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "dead" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	answer := httptest.NewRecorder()
	switch {
	case r.URL.Host == "stale":
		signal.Refuse(signal.Unavailable, "cannot check").Write(answer)
	case !strings.HasPrefix(r.URL.Path, "/whip/"):
		signal.Refuse(signal.NotFound, "no such path").Write(answer)
	case r.Header.Get("Authorization") != "Bearer good":
		signal.Refuse(signal.Unauthorized, "no").Write(answer)
	case strings.HasSuffix(r.URL.Path, ".fr"):
		signal.Refuse(signal.Forbidden, "no").Write(answer)
	case r.Method == http.MethodPost:
		w.offers[r.URL.Path+" "+r.URL.Query().Get("label")] = r.URL.Query()
		switch path.Base(r.URL.Path) {
		case "burst":
			signal.Refuse(signal.TooLarge, "too fast").Write(answer)
		case "proxied":
			http.NotFound(answer, r)
		default:
			signal.Refuse(signal.Unavailable, "no origin").Write(answer)
		}
	default:
		answer.Header().Set("Spillway-Origins", w.origins)
	}
	response := answer.Result()
	response.Request = r
	return response, nil
}

// takeOffers returns the offers since it was last called.
func (w *world) takeOffers() (offers []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for key, query := range w.offers {
		if w.twins = cmp.Or(w.twins, query.Get("twins")); query.Get("twins") == w.twins && w.twins != "" {
			query.Set("twins", "both")
		}
		query.Del("waited") // which the publisher adds to an offer that it repeats
		offers = append(offers, strings.Fields(key)[0]+"?"+regexp.MustCompile(`[A-Z2-7]{26}-`).ReplaceAllString(query.Encode(), ""))
	}
	clear(w.offers)
	return slices.Sorted(slices.Values(offers))
}

// caller is an encoder that sends Opus in real time.
type caller struct {
	address     string
	tracks      []feed.Track
	edit        func(*feed.Packet) // may change or hold up each packet
	sent        time.Duration
	interrupted chan struct{}
	ended       chan *signal.Refusal
}

func (w *world) call(address string, options ...func(*caller)) *caller {
	c := &caller{address: address, tracks: []feed.Track{{Codec: feed.Opus}}, edit: func(*feed.Packet) {}, interrupted: make(chan struct{}), ended: make(chan *signal.Refusal, 1)}
	for _, option := range options {
		option(c)
	}
	w.running.Go(func() { w.serve("", func(context.Context) (feed.Call, error) { return c, nil }) })
	return c
}

func stallsAt(at time.Duration) func(*caller) {
	return func(c *caller) {
		c.edit = func(p *feed.Packet) {
			if p.DTS > at {
				<-c.interrupted
			}
		}
	}
}

func edits(edit func(*feed.Packet)) func(*caller) { return func(c *caller) { c.edit = edit } }

func (c *caller) Address() string                              { return c.address }
func (c *caller) Accept() (feed.Source, error)                 { return c, nil }
func (c *caller) Interrupt()                                   { close(c.interrupted) }
func (c *caller) End(_ context.Context, cause *signal.Refusal) { c.ended <- cause }
func (c *caller) Tracks() []feed.Track                         { return c.tracks }

func (c *caller) Read() (feed.Packet, error) {
	const length = 20 * time.Millisecond
	packet := feed.Packet{Track: int(c.sent/length) % len(c.tracks), PTS: c.sent, DTS: c.sent, Data: []byte{0xfc, 0xff, 0xfe}}
	c.sent += length
	c.edit(&packet)
	select {
	case <-c.interrupted:
		return feed.Packet{}, io.ErrClosedPipe
	case <-time.After(length):
		return packet, nil
	}
}

// want checks what the caller is told within a time. Nothing means that it is still sending.
func (c *caller) want(t *testing.T, within time.Duration, text string) {
	t.Helper()
	got := ""
	select {
	case cause := <-c.ended:
		got = cause.Error()
	case <-time.After(within):
	}
	if !strings.Contains(got, text) || (got == "") != (text == "") {
		t.Errorf("%s was told %q within %v, not %q", c.address, got, within, text)
	}
}

func TestOneDoorsConsentAdmitsAnEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, Config{Doors: []string{"http://dead", "http://stale", "http://door"}, MaxFeeds: 9})
		w.call("cup/game?token=good").want(t, 3*time.Second, "")
		w.call("cup/game?token=bad").want(t, 3*time.Second, "unauthorized")
	})
	synctest.Test(t, func(t *testing.T) {
		newWorld(t, Config{Doors: []string{"http://dead"}, MaxFeeds: 9}).call("cup/game?token=good").want(t, 3*time.Second, "unavailable")
	})
}

func TestBadFeedsEndAndHarmNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 2})
		good := w.call("cup/game?token=good", edits(func(p *feed.Packet) { p.DTS %= 10 * time.Second }))
		const other = "cup/other?token=good"
		w.call(other, stallsAt(time.Second)).want(t, 6100*time.Millisecond, "no audio or video has come")
		w.call(other, edits(func(*feed.Packet) { panic("in a library") })).want(t, time.Second, "cannot read this feed")
		w.call(other, func(c *caller) {
			c.edit = func(p *feed.Packet) { c.tracks = []feed.Track{{Codec: feed.Opus, Language: p.DTS.String()}} }
		}).want(t, time.Second, "keeps starting again")
		w.call(other, edits(func(p *feed.Packet) { p.Data = make([]byte, 1200) })).want(t, time.Second, "lower the audio bitrate")
		w.call(other, func(c *caller) { c.tracks[0].Codec = "G.711" }).want(t, time.Second, "set the encoder to AAC")
		w.call("cup/game?token=good").want(t, 2*time.Second, "another encoder is sending")
		w.call("cup/game?token=good&priority=5").want(t, time.Minute, "")
		w.call(other).want(t, time.Second, "--max-feeds")
		good.want(t, time.Second, "")
		w.Close()
		good.want(t, time.Second, "stopping")
	})
}

func TestIdleCallersCannotLockAnEncoderOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, gone := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 1}), make(chan bool, 2*maxCallers)
		old := w.call("cup/game?token=good", stallsAt(time.Second))
		old.want(t, time.Second, "")
		for range 2 * maxCallers {
			go w.serve("", func(ctx context.Context) (feed.Call, error) {
				<-ctx.Done()
				gone <- true
				return nil, ctx.Err()
			})
		}
		if synctest.Wait(); len(gone) != maxCallers {
			t.Errorf("%d idle callers are kept", 2*maxCallers-len(gone))
		}
		restarted := w.call("cup/game?token=good")
		old.want(t, 600*time.Millisecond, "replaced")
		if restarted.want(t, handshakeTimeout, ""); len(gone) != 2*maxCallers {
			t.Errorf("%d idle callers have outlasted their time", 2*maxCallers-len(gone))
		}
	})
}

func TestEachStreamGetsAStandbyOnceTheFleetHasASecondOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 1, Priority: 2, Trail: "1s"})
		c := w.call("cup/game?token=good&languages=,,fr", func(c *caller) {
			c.tracks = append(c.tracks, feed.Track{ID: 1, Codec: feed.Opus, Language: "spa"}, feed.Track{ID: 2, Codec: feed.Opus}, feed.Track{ID: 3, Codec: "DTS"})
		})
		const primary, standby = "?apart-from=second&label=first&markers=exact&priority=2&trail=1s&twins=both", "?apart-from=first&label=second&markers=exact&priority=2&trail=1s&twins=both"
		for _, want := range [][]string{
			{"/whip/cup/game.es" + primary, "/whip/cup/game" + primary},
			{"/whip/cup/game.es" + primary, "/whip/cup/game.es" + standby, "/whip/cup/game" + primary, "/whip/cup/game" + standby},
		} {
			c.want(t, time.Minute, "") // although two of its commentaries are refused
			if got := w.takeOffers(); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				t.Errorf("the offers went to %q", got)
			}
			w.mu.Lock()
			w.origins = "2"
			w.mu.Unlock()
		}
	})
}

func TestTheGatewayJoinsSlicesAndCountsAPictureThatLacksOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pieces []feed.Packet
		for _, picture := range film(100, 10, func(i int) bool { return i == 0 }) {
			cut, first, last := bytes.LastIndex(picture.Data, []byte{0, 0, 1}), picture, picture
			first.Data, last.Data = picture.Data[:cut], picture.Data[cut:]
			pieces = append(pieces, first, last)
		}
		pieces = slices.Delete(pieces, 31, 32)
		w := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 1})
		w.call("cup/game?token=good", func(c *caller) {
			c.tracks = []feed.Track{{Video: true, Codec: feed.H264}}
			c.edit = func(p *feed.Packet) { *p, pieces = pieces[0], pieces[1:] }
		}).want(t, 3*time.Second, "")
		if want := `losses_total{priority="0",stream="cup/game"} 1`; !strings.Contains(get(w.monitor(), "/metrics").Body.String(), want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	})
}

// Each new session has a new label. Only video that begins late needs one, and that is a twin of the first.
func TestATrackThatBeginsLateOrJumpsRestartsNoOther(t *testing.T) {
	audio, commentary, video := feed.Track{Codec: feed.Opus}, feed.Track{ID: 1, Codec: feed.Opus}, feed.Track{ID: 2, Video: true, Codec: feed.H264}
	for name, c := range map[string]struct {
		before, after []feed.Track
		jump          time.Duration
		sessions      int
	}{
		"a jump":            {[]feed.Track{video, audio}, []feed.Track{video, audio}, time.Minute, 1},
		"late audio":        {[]feed.Track{video}, []feed.Track{video, audio}, 0, 1},
		"audio that ends":   {[]feed.Track{video, audio}, []feed.Track{video}, 0, 1},
		"a late commentary": {[]feed.Track{video, audio}, []feed.Track{video, audio, commentary}, 0, 2},
		"late video":        {[]feed.Track{audio}, []feed.Track{video, audio}, 0, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, pictures := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 1}), film(500, 10, func(int) bool { return true })
			w.call("cup/game?token=good", func(encoder *caller) {
				encoder.tracks = c.before
				encoder.edit = func(p *feed.Packet) {
					if p.Track = encoder.tracks[p.Track].ID; p.Track == video.ID {
						p.Data, pictures = pictures[0].Data, pictures[1:]
					}
					if p.DTS > 3*time.Second {
						encoder.tracks, p.DTS, p.PTS = c.after, p.DTS+c.jump, p.PTS+c.jump
					}
				}
			}).want(t, 8*time.Second, "")
			offers := w.takeOffers()
			if len(offers) != c.sessions || slices.ContainsFunc(offers, func(offer string) bool { return !strings.Contains(offer, "twins=both") }) {
				t.Errorf("with %s, the offers went to %q", name, offers)
			}
		})
	}
}

// delayed is a caller whose packets arrive, and are held back for a long latency.
type delayed struct{ *caller }

func (d delayed) Accept() (feed.Source, error) { return d, nil }
func (delayed) Silence() time.Duration         { return 0 }

func TestAnEncoderKeepsItsPlaceWhileItsPacketsAreInTheBuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 2})
		holder := &caller{address: "cup/game?token=good", tracks: []feed.Track{{Codec: feed.Opus}}, interrupted: make(chan struct{}), ended: make(chan *signal.Refusal, 1)}
		stallsAt(-1)(holder)
		w.running.Go(func() { w.serve("", func(context.Context) (feed.Call, error) { return delayed{holder}, nil }) })
		holder.want(t, time.Second, "")
		w.call(holder.address).want(t, 2*time.Second, "another encoder is sending")
	})
}

func TestASessionThatBrokeALimitIsOpenedAgainWhileTheOtherLives(t *testing.T) {
	requireStandbyToAskOn(t, "burst")
}

func TestASessionThatAProxyRefusedIsOpenedAgainWhileTheOtherLives(t *testing.T) {
	requireStandbyToAskOn(t, "proxied")
}

func requireStandbyToAskOn(t *testing.T, stream string) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, Config{Doors: []string{"http://door"}})
		out := &output{destination: destination{address: testkit.Must(parseAddress("cup/"+stream+"?token=good", w.defaults)), doors: w.doors, log: w.log, open: new(atomic.Int64)}}
		out.set(first, new(publish.Publisher))
		go out.publish(t.Context(), second, func() {})
		time.Sleep(10 * time.Second)
		w.takeOffers()
		if time.Sleep(5 * time.Second); len(w.takeOffers()) == 0 {
			t.Error("it has been given up")
		}
	})
}

func TestALargeOpusPacketEndsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 2})
		w.call("cup/split?token=good", edits(func(p *feed.Packet) { p.Data = append([]byte{0xf5}, make([]byte, 1400)...) })).want(t, time.Minute, "")
		w.call("cup/dropped?token=good", edits(func(p *feed.Packet) {
			if p.DTS == time.Second {
				p.Data = make([]byte, 1200)
			}
		})).want(t, time.Minute, "")
	})
}
