package cache

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

const cheap, dear = media.H264, media.VP8

var bothCodecs = media.CodecsOf(cheap, dear)

// twoLadders returns a show whose layers are named as in "c1 d1 d2": by the cheap or the dear codec, and by size.
func twoLadders(t *testing.T, names string) *show {
	s := newShow(t)
	for slot, name := range strings.Fields(names) {
		s.layers = append(s.layers, &layerPlan{slot: media.TrackID(slot), period: 50, codec: map[byte]media.Codec{'c': cheap, 'd': dear}[name[0]], size: int(name[1] - '0')})
	}
	s.codecs, s.told = bothCodecs, uint8(len(s.layers)/2)
	return s
}

func nameOf(f *media.Frame) string {
	return fmt.Sprintf("%c%d", map[media.Codec]byte{cheap: 'c', dear: 'd'}[f.Codec], map[uint16]int{180: 1, 360: 2, 720: 3, 1440: 4}[f.Height])
}

// follow plays frames, and before each has the watcher aim at a rank of its own ladder, as its sender would.
func (w *watcher) follow(frames, rank int) {
	for range frames {
		w.Follow()
		w.Continue(w.show.now, Recent{})
		if w.ReviewLadder(w.show.now); len(w.Layers()) > 0 {
			w.Aim(w.Layers()[min(rank, len(w.Layers())-1)])
		}
		w.show.run(1, w)
	}
}

func (s *show) joinWith(d Decoder) *watcher {
	w := s.join(nil)
	w.SetDecoder(d)
	return w
}

func (w *watcher) requireOn(name string) {
	w.show.t.Helper()
	if len(w.frames) == 0 || nameOf(w.last()) != name || instant(w.last()) < w.show.frame-20 {
		w.show.t.Fatalf("not live on %s after %d frames", name, len(w.frames))
	}
}

func TestAViewersLadderHasTheCheapestLayersThatItDecodes(t *testing.T) {
	browser, program := Decoder{Codecs: bothCodecs, Switches: true}, Decoder{Codecs: bothCodecs}
	slowBrowser, slowProgram := browser, program
	slowBrowser.Smooth[cheap], slowProgram.Smooth[cheap] = 640*360, 640*360
	for _, c := range []struct {
		layers  string
		decoder Decoder
		want    string
	}{
		{"d1 d2 d3 c1 c2 c3", browser, "c1 c2 c3"},
		{"d1 d2 d3 c1 c2 c3", program, "c1 c2 c3"},
		{"d1 d2 d3 c1 c2 c3", Decoder{Codecs: media.CodecsOf(dear), Switches: true}, "d1 d2 d3"},
		{"d1 d2 d3 c1 c2 c3", slowBrowser, "c1 c2 d3"},
		{"d1 d2 d3 c1 c2 c3", slowProgram, "d1 d2 d3"},
		{"d1 d2 d3 c1 c2 c3", Decoder{Codecs: media.CodecsOf(cheap), Smooth: slowBrowser.Smooth}, "c1 c2 c3"},
		{"d1 d2 d3 c3", browser, "d1 d2 c3"},
		{"d1 d2 d3 c1", browser, "c1 d2 d3"},
		{"d1 d2 d3 c1", program, "d1 d2 d3"},
		{"d1 d3 c2 c4", browser, "d1 c2 c4"},
		{"d2 d2 d2 c2", browser, "d2 d2 c2"},
	} {
		s := twoLadders(t, c.layers)
		s.run(1)
		var got []string
		for _, layer := range s.joinWith(c.decoder).Layers() {
			got = append(got, nameOf(layer.key.Load().Frame))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("of %s, %+v gets %s, want %s", c.layers, c.decoder, got, c.want)
		}
	}
}

func TestAViewerIsNotRefusedOrSentAnotherCodecWhileItsOwnIsLate(t *testing.T) {
	for late, only := range map[media.Codec]Decoder{dear: {Codecs: media.CodecsOf(dear)}, cheap: {Codecs: bothCodecs}} {
		s := twoLadders(t, "d1 d2 c1 c2")
		for _, l := range s.layers {
			if l.codec == late {
				l.late = 15
			}
		}
		w := s.joinWith(only)
		if w.follow(10, 1); w.LacksCodec() || len(w.frames) > 0 {
			t.Errorf("it took %d frames before any of %v had come", len(w.frames), late)
		}
		if w.follow(100, 1); w.frames[0].Codec != late || w.last().Codec != late {
			t.Errorf("it began with %v and ended with %v", w.frames[0].Codec, w.last().Codec)
		}
	}
}

func TestAnotherCodecStandsInForOneThatStops(t *testing.T) {
	const afterwards = "c2"
	for _, switches := range []bool{true, false} {
		s := twoLadders(t, "d1 d2 c1 c2")
		w := s.joinWith(Decoder{Codecs: bothCodecs, Switches: switches})
		w.follow(120, 1)
		w.requireOn("c2")
		s.layers[2].stopped, s.layers[3].stopped = true, true
		if w.follow(90, 1); switches {
			w.requireOn("d2")
		} else if w.last().Codec != cheap {
			t.Errorf("a viewer that keeps to one codec is sent %v", w.last().Codec)
		}
		for _, l := range s.layers[2:] {
			l.stopped, l.previousSent = false, nil
		}
		w.follow(150, 1)
		w.requireOn(afterwards)
		// Its next edge keeps that choice, whether or not this one has failed.
		for _, handedOver := range []bool{true, false} {
			decoder := w.Decoder()
			w.Cursor = new(MigratedCursor(s.now, &s.Store, game, w.Place(nil), handedOver))
			w.SetDecoder(decoder)
			w.follow(150, 1)
			w.requireOn(afterwards)
		}
	}
}

func TestChangesOfCodecKeepEveryPromise(t *testing.T) {
	for seed := range testkit.Seeds(uint64(100)) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := twoLadders(t, "d1 d2 d3 c1 c2 c3")
		at, late := random.IntN(50), random.IntN(15)
		for _, l := range s.layers[3:] {
			l.at, l.late = at, late
		}
		decoder := Decoder{Codecs: bothCodecs, Switches: true}
		decoder.Smooth[cheap] = 640 * 360
		w := s.joinWith(decoder)
		for range 20 {
			if random.IntN(3) == 0 {
				s.now = s.now.Add(time.Millisecond)
				w.Cursor = new(MigratedCursor(s.now, &s.Store, game, w.Place(nil), random.IntN(2) == 0))
				w.SetDecoder(decoder)
			}
			rank := random.IntN(3)
			w.follow(150, rank)
			w.requireOn([]string{"c1", "c2", "d3"}[rank])
		}
	}
}

// An edge of release 0.7.1 would take up the frames before Last for repairs, and index an array of four with their codec.
func TestOnlyANewerHeirGoesOnBehindAFrameOfAV1(t *testing.T) {
	s := newShow(t, &layerPlan{period: 1000, codec: media.AV1})
	w := s.joinWith(Decoder{Codecs: media.CodecsOf(media.AV1)})
	for range 2 {
		w.follow(20, 0)
		for range 2 { // the second time, it is handed on before its heir has sent anything
			place, decoder := w.Place(nil), w.Decoder()
			if place.Last != nil {
				t.Fatalf("release 0.7.1 is told of the frame %+v", *place.Last)
			}
			w.Cursor = new(MigratedCursor(s.now, &s.Store, game, place, true))
			w.SetDecoder(decoder)
		}
	}
	if w.follow(20, 0); len(w.frames) != 60 {
		t.Errorf("the viewer got %d of 60 frames", len(w.frames))
	}
}
