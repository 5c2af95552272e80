package packager

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/internal/packager/recording"
)

func TestAPackagerThatStandsStillQueuesOnlySoMuchAndCountsTheRest(t *testing.T) {
	p := &Packager{recorder: testkit.Must(recording.Open(t.TempDir(), slog.New(slog.DiscardHandler)))}
	defer p.recorder.Close()
	id, frame := media.StreamID{Broadcast: "cup", Stream: "game"}, &media.Frame{Payloads: [][]byte{make([]byte, 1<<20)}}
	for range 1000 {
		p.Frame(0, id, frame)
	}
	if stats := p.recorder.Stats(); p.inbox.Len() > maxInboxBytes>>20 || p.inbox.Len()+int(stats.LostFrames) != 1000 || stats.Loss == "" {
		t.Errorf("%d frames wait, and the recorder says %+v", p.inbox.Len(), stats)
	}
	p.room.release(frame)
	if next := p.room.admit(id, frame); next == nil || !next.AfterLoss || frame.AfterLoss {
		t.Error("the next frame does not tell of the loss, or the shared one was changed")
	}
}

func TestARequestGivesUpOnADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := make(chan int)
		defer close(mended)
		if _, err := fromDisk(newArchive(slog.New(slog.DiscardHandler)), "key", func() (int, error) { return <-mended, nil }); err == nil {
			t.Error("it got an answer")
		}
	})
}

func TestAStreamThatCannotBeRecordedIsNamed(t *testing.T) {
	p := &Packager{recorder: testkit.Must(recording.Open(t.TempDir(), slog.New(slog.DiscardHandler))), streams: map[media.StreamID]*stream{}}
	defer p.recorder.Close()
	p.add(media.StreamID{Broadcast: "cup", Stream: "game"}, &media.Frame{Codec: media.VP8, Key: true}, time.Now())
	if warnings := p.RecordingWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "cup/game is not being recorded") {
		t.Errorf("the warnings are %q", warnings)
	}
}

type fedTree struct{ Tree }

func (fedTree) Ready() bool                                       { return true }
func (fedTree) Listed() []wire.Listing                            { return nil }
func (fedTree) RequestKeyframe(media.StreamID, media.TrackID)     {}
func (fedTree) Fetch([]media.StreamID, func(media.StreamID) bool) {}

// joinLive returns the playlist that a player gets at some age of a stream whose keyframes are 10 s apart, and whose timeline is a minute ahead.
func joinLive(t *testing.T, began time.Time, age time.Duration, query string, header http.Header) (playlist hlstest.Playlist) {
	t.Helper()
	watchLive(t, began, age, 0, header, func(get func(string) *httptest.ResponseRecorder) {
		playlist = hlstest.Parse(get(regexp.MustCompile(`video0.*`).FindString(get("index.m3u8" + query).Body.String())).Body.String())
	})
	return playlist
}

// watchLive runs a player from some age of that stream on. Its sender pauses for a time once the player has had its index.
func watchLive(t *testing.T, began time.Time, age, pause time.Duration, header http.Header, player func(get func(address string) *httptest.ResponseRecorder)) {
	t.Helper()
	p := &Packager{tree: fedTree{}, streams: map[media.StreamID]*stream{}, keys: keys{ring: testkit.Must(secret.Parse(secret.Generate()))}}
	id, start := media.StreamID{Broadcast: "cup", Stream: "game"}, media.Position(began.Unix()+60)*media.Second
	sender := hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 25, Group: 10 * time.Second, Height: 90}
	get := func(address string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/"+address, nil)
		r.Header = header
		testkit.Must(0, p.ServePlaylist(w, r, frontdoor.PlaylistRequest{Stream: id, Name: r.URL.Path[1:], Query: r.URL.Query()}))
		if err := cmp.Or(hlstest.IndexBreach(w.Body.String()), hlstest.Parse(w.Body.String()).Breach()); err != nil {
			t.Error(err)
		}
		return w
	}
	synctest.Test(t, func(*testing.T) {
		go func() {
			time.Sleep(age)
			player(get)
		}()
		sentFrom := time.Now()
		for _, frame := range sender.Frames(start, start+media.Ticks(age+2*maxWait)) {
			elapsed := (frame.Position - start).Duration()
			time.Sleep(time.Until(sentFrom.Add(elapsed)))
			if paused := elapsed - age - firstSegmentTakes; paused < 0 || paused >= pause {
				p.add(id, frame, began.Add(elapsed))
			}
		}
	})
}

func TestALiveIndexCorrectsTheDatesOfATimelineThatIsAhead(t *testing.T) {
	began := time.Unix(1_800_000_000, 0)
	for query, want := range map[string]time.Duration{"": 0, "?continuous=1": time.Minute} {
		if ahead := joinLive(t, began, 17*time.Second, query, nil).Segments[0].Time.Sub(began); ahead != want {
			t.Errorf("with %q, the dates are %v ahead", query, ahead)
		}
	}
}

func TestOnlyChromiumsOwnPlayerStaysBehindForAKeyframe(t *testing.T) {
	began := time.Unix(1_800_000_000, 0)
	count := func(header http.Header) int { return len(joinLive(t, began, 17*time.Second, "", header).Segments) }
	for _, header := range []http.Header{{"Sec-Fetch-Dest": {"video"}}, {"Sec-Fetch-Dest": {"empty"}}, {"Sec-Fetch-Dest": {"empty"}, "Sec-Ch-Ua-Mobile": {"?0"}}} {
		if got, newest := count(header), count(nil); got != newest {
			t.Errorf("with %v, a player gets %d segments of %d", header, got, newest)
		}
	}
	for age := time.Second; age < 25*time.Second; age += 1300 * time.Millisecond {
		segments := joinLive(t, began, age, "", http.Header{"Sec-Fetch-Dest": {"video"}, "Sec-Ch-Ua-Mobile": {"?0"}}).Segments
		if first := segments[len(segments)-3]; first.Time.Sub(began)%(10*time.Second) != 0 || !strings.Contains(first.URI, "+opus-") {
			t.Errorf("after %v, Chromium would begin with %+v", age, first)
		}
	}
}

func TestChromiumsOwnPlayerGetsThreeWholeSegmentsOfANewStream(t *testing.T) {
	header := http.Header{"Sec-Fetch-Dest": {"video"}, "Sec-Ch-Ua-Mobile": {"?0"}}
	if segments := joinLive(t, time.Unix(1_800_000_000, 0), time.Second, "", header).Segments; len(segments) < 3 || segments[2].URI == "" {
		t.Errorf("its first playlist has %+v", segments)
	}
}

func TestAudioOfWhichFFmpegMakesNoAACCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, id := slog.New(slog.DiscardHandler), media.StreamID{Broadcast: "cup", Stream: "game"}
		p := &Packager{tree: fedTree{}, config: Config{FFmpeg: "/dev/null/ffmpeg", Log: log}, streams: map[media.StreamID]*stream{}, encoders: map[media.StreamID]*encoder{}}
		p.recorder = testkit.Must(recording.Open(t.TempDir(), log))
		defer p.recorder.Close()
		defer p.stopEncoder(id)
		start, sender := media.Position(time.Now().Unix())*media.Second, hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 5, Group: time.Second, Height: 90}
		burst := media.Ticks(maxUnanswered) + 2*media.Second // the sender catches up at first
		for _, frame := range sender.Frames(start, start+2*burst) {
			if time.Sleep(time.Until(hls.Time(frame.Position - burst))); frame.Position <= start+burst && p.recorder.Stats().LostFrames > 0 {
				t.Fatal("audio that has only just come counts as lost")
			}
			p.add(id, frame, time.Now())
			synctest.Wait()
		}
		if stats := p.recorder.Stats(); stats.LostFrames < 50 || !strings.Contains(stats.Loss, "no AAC") {
			t.Errorf("the recorder says %+v", stats)
		}
	})
}

func TestAReloadOfTheMuxedPlaylistThatABrowserHasWaitsForANewerOne(t *testing.T) {
	header := http.Header{"Sec-Fetch-Dest": {"video"}, "Sec-Ch-Ua-Mobile": {"?0"}}
	watchLive(t, time.Unix(1_800_000_000, 0), 9*time.Second, 0, header, func(get func(string) *httptest.ResponseRecorder) {
		address := regexp.MustCompile(`video0.*`).FindString(get("index.m3u8").Body.String())
		began, first := time.Now(), get(address)
		if get(address); time.Since(began) > 0 {
			t.Error("a first request has waited")
		}
		header.Set("If-None-Match", first.Header().Get("ETag"))
		header.Set("Range", "bytes=0-99")
		had, got := hlstest.Parse(first.Body.String()).Segments, hlstest.Parse(get(address).Body.String()).Segments
		if len(got) != len(had)+1 {
			t.Errorf("a reload has brought %d segments after %d", len(got), len(had))
		}
	})
}

// The browser's copy may be another packager's, whose AAC has other names, and a proxy that compresses it weakens its tag.
func TestAReloadOfTheMuxedPlaylistWaitsThroughAPauseOfTheSender(t *testing.T) {
	for _, retag := range []*strings.Replacer{strings.NewReplacer(), strings.NewReplacer("-", "-other")} {
		for _, weak := range []string{"", "W/"} {
			header := http.Header{"Sec-Fetch-Dest": {"video"}, "Sec-Ch-Ua-Mobile": {"?0"}}
			watchLive(t, time.Unix(1_800_000_000, 0), 9*time.Second, 7*time.Second, header, func(get func(string) *httptest.ResponseRecorder) {
				pause := time.After(firstSegmentTakes)
				address := regexp.MustCompile(`video0.*`).FindString(get("index.m3u8").Body.String())
				<-pause
				first := get(address)
				header.Set("If-None-Match", weak+retag.Replace(first.Header().Get("ETag")))
				had, got := hlstest.Parse(first.Body.String()).Segments, hlstest.Parse(get(address).Body.String()).Segments
				if len(got) == 0 || got[len(got)-1].Number <= had[len(had)-1].Number {
					t.Errorf("a reload with the tag %s has brought no new segment", header.Get("If-None-Match"))
				}
			})
		}
	}
}

func TestChromiumsOwnPlayerGetsAnotherAddressAtItsNextJoin(t *testing.T) {
	header := http.Header{"Sec-Fetch-Dest": {"video"}, "Sec-Ch-Ua-Mobile": {"?0"}}
	watchLive(t, time.Unix(1_800_000_000, 0), 7*time.Second, 0, header, func(get func(string) *httptest.ResponseRecorder) {
		first := get("index.m3u8").Body.String()
		time.Sleep(time.Second)
		if address := regexp.MustCompile(`video0.*`); address.FindString(get("index.m3u8").Body.String()) == address.FindString(first) {
			t.Error("its browser may have a copy of that playlist, and would then keep no other")
		}
	})
}

func TestAACThatAnEncoderSkipsIsAHoleOnlyWhereTheSenderHadAudio(t *testing.T) {
	for _, senderPauses := range []bool{false, true} {
		log, id, dir := slog.New(slog.DiscardHandler), media.StreamID{Broadcast: "cup", Stream: "game"}, t.TempDir()
		e := &encoder{name: "test", publication: 1, input: make(chan feed.Packet, encoderQueue)}
		p := &Packager{tree: fedTree{}, config: Config{FFmpeg: "unused"}, streams: map[media.StreamID]*stream{}, encoders: map[media.StreamID]*encoder{id: e}}
		p.recorder = testkit.Must(recording.Open(dir, log))
		const start = 1_800_000_000 * media.Second
		skipped := func(at media.Position) bool { return at >= start+3*media.Second && at < start+5*media.Second }
		aac, sender := cmaf.AACInit.Silence(start, start+9*media.Second), hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 5, Group: time.Second, Height: 90}
		for _, frame := range sender.Frames(start, start+8*media.Second) {
			if !senderPauses || !skipped(frame.Position) {
				p.add(id, frame, hls.Time(frame.Position))
			}
			for ; aac[0].End() < frame.Position; aac = aac[1:] {
				if held := aac[0].Position + 3*aac[0].Length; !skipped(aac[0].Position) && !skipped(held) {
					p.takeAAC(id, e, aac[0])
				}
			}
		}
		p.end(id, true)
		p.recorder.Close()
		holes, lost := testkit.Must(recording.Read(dir, id)).Holes(), p.recorder.Stats().LostFrames
		if senderPauses && len(holes)+int(lost) > 0 || !senderPauses && (len(holes) != 1 || holes[0].To.Sub(holes[0].From).Round(time.Second) != 2*time.Second || lost < 90) {
			t.Errorf("if the sender pauses (%v), %d frames are lost, and the holes are %v", senderPauses, lost, holes)
		}
	}
}

func TestAReplayHasStillsOnlyForBrowsersAndForPlayersThatAsk(t *testing.T) {
	log, id, dir := slog.New(slog.DiscardHandler), media.StreamID{Broadcast: "cup", Stream: "game"}, t.TempDir()
	p := &Packager{tree: fedTree{}, streams: map[media.StreamID]*stream{}, keys: keys{ring: testkit.Must(secret.Parse(secret.Generate()))}, archive: newArchive(log)}
	p.config.Name, p.recorder = "p1", testkit.Must(recording.Open(dir, log))
	const start = 1_800_000_000 * media.Second
	sender := hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: 5, Group: time.Second, Height: 90}
	for _, frame := range sender.Frames(start, start+20*media.Second) {
		if frame.Track == media.Audio || frame.Position < start+5*media.Second {
			p.add(id, frame, hls.Time(frame.Position))
		}
	}
	p.end(id, true)
	p.recorder.Close()
	for _, player := range []struct {
		agent, query string
		stills       bool
	}{{"Lavf/62.3.100", "", false}, {"Mozilla/5.0 (X11; Linux x86_64)", "", true}, {"a cache", "&stills=1", true}} {
		get := func(address string) string {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/"+address, nil)
			r.Header.Set("User-Agent", player.agent)
			testkit.Must(0, p.ServePlaylist(w, r, frontdoor.PlaylistRequest{Stream: id, Name: r.URL.Path[1:], Query: r.URL.Query()}))
			return w.Body.String()
		}
		text := get(regexp.MustCompile(`recorded-video0.*`).FindString(get("recording.m3u8?recorder=p1" + player.query)))
		if strings.Contains(text, "/still-") != player.stills || strings.Contains(text, "#EXT-X-GAP") == player.stills {
			t.Errorf("%+v gets\n%s", player, text)
		}
	}
}
