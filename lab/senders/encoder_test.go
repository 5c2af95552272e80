package senders

import (
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/lab/internal/oneline"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/synth"
)

func parse(t *testing.T, line string) Config {
	config := Config{Stream: "game"}
	if err := oneline.Decode(line, &config); err != nil {
		t.Fatal(err)
	}
	return config
}

func encodersOf(t testing.TB, config Config) []*encoder {
	s, err := newSender(Options{Endpoint: "unused"}, config)
	if err != nil {
		t.Fatal(err)
	}
	return s.cameras[0].encoders
}

// frame is what a receiver finds in one frame's payloads.
type frame struct {
	synth.Truth
	sets  bool
	sizes []int
}

func encodeUntil(t *testing.T, e *encoder, end time.Duration) (frames []frame) {
	var r synth.Reader
	for e.captured() < end {
		payloads, _ := e.encode(1, time.Now())
		var f frame
		for _, payload := range payloads {
			r.Add(payload)
			f.sizes = append(f.sizes, len(payload))
		}
		var err error
		f.sets = r.HasParameterSets()
		if f.Truth, err = r.Finish(); err != nil || slices.Max(f.sizes) > e.config.PacketSize-publish.Overhead {
			t.Fatalf("frame %d, cut into %v: %v", f.Frame, f.sizes, err)
		}
		frames = append(frames, f)
	}
	return frames
}

func numbers(frames []frame, chosen func(frame) bool) (numbers []uint32) {
	for _, f := range frames {
		if chosen(f) {
			numbers = append(numbers, f.Frame)
		}
	}
	return numbers
}

func TestLayersKeepTheirRatesAndDifferInSize(t *testing.T) {
	thin := parse(t, "frame_rate: 10, layers: [{rate: 64kbit}, {rate: 16kbit}, {rate: 32kbit}]")
	for _, config := range append(Tidewater()[:2], thin) {
		var heights [3]int
		for _, e := range encodersOf(t, config) {
			bytes := 0
			for _, f := range encodeUntil(t, e, 20*time.Second) {
				bytes += f.Length
			}
			if rate := link.Rate(bytes * 8 / 20); rate < e.layer.Rate*95/100 || rate > e.layer.Rate*105/100 {
				t.Errorf("%s sent %v for %v", config.Stream, rate, e.layer.Rate)
			}
			heights[e.rank] = e.layer.Height
		}
		if heights[0] >= heights[1] || heights[1] >= heights[2] {
			t.Errorf("%s has the heights %v", config.Stream, heights)
		}
	}
}

func TestTemporalLevelsHaveTheirShareOfTheBytes(t *testing.T) {
	for setting, share := range map[string]int{"": 0, "middle: 0.25,": 25} {
		for _, e := range encodersOf(t, parse(t, setting+" disposable: 0.3, layers: [{rate: 300kbit}, {rate: 2Mbit}]")) {
			var all, disposable, middle int
			var held synth.Held
			for _, f := range encodeUntil(t, e, 20*time.Second) {
				if f.Disposable != (f.Frame%2 == 1) || f.Middle != (share > 0 && f.Frame%4 == 2) || !held.Decodes(f.Truth) {
					t.Fatalf("%+v follows %+v", f.Truth, held)
				}
				held.Take(f.Truth)
				if all += f.Length; f.Disposable {
					disposable += f.Length
				} else if f.Middle {
					middle += f.Length
				}
			}
			if rate := link.Rate(all * 8 / 20); rate < e.layer.Rate*95/100 || rate > e.layer.Rate*105/100 || disposable < all*28/100 || disposable > all*32/100 ||
				middle < all*(share-2)/100 || middle > all*(share+2)/100 {
				t.Errorf("a layer of %v sent %v, with %d%% of it disposable and %d%% middle", e.layer.Rate, rate, 100*disposable/all, 100*middle/all)
			}
		}
	}
}

func TestKeyframesAndParameterSets(t *testing.T) {
	for line, want := range map[string]struct{ keys, sets []uint32 }{
		"layers: [{rate: 99kbit}]": {[]uint32{0, 20, 33, 40}, []uint32{0, 20, 33, 40}},
		"layers: [{rate: 99kbit, phase: 200ms}], keyframes: {phase: 500ms}": {[]uint32{0, 7, 27, 33, 47}, []uint32{0, 7, 27, 33, 47}},
		"layers: [{rate: 99kbit}], keyframes: {only_asked: true}":           {[]uint32{0, 33}, []uint32{0, 33}},
		"layers: [{rate: 99kbit}], parameter_sets: once":                    {[]uint32{0, 20, 33, 40}, []uint32{0}},
		"layers: [{rate: 99kbit}], parameter_sets: sdp":                     {[]uint32{0, 20, 33, 40}, nil},
	} {
		e := encodersOf(t, parse(t, "frame_rate: 10, "+line))[0]
		frames := encodeUntil(t, e, 3*time.Second)
		e.keyAt = 3250 * time.Millisecond
		frames = append(frames, encodeUntil(t, e, 5*time.Second)...)
		keys, sets := numbers(frames, func(f frame) bool { return f.Key }), numbers(frames, func(f frame) bool { return f.sets })
		if !slices.Equal(keys, want.keys) || !slices.Equal(sets, want.sets) {
			t.Errorf("%s: keyframes %v and parameter sets %v, want %v", line, keys, sets, want)
		}
	}
}

func TestCuts(t *testing.T) {
	unit := append([]byte{0x65}, make([]byte, 2501)...)
	for even, want := range map[bool][]int{true: {9, 835, 836, 836}, false: {9, 1002, 1002, 503}} {
		c := cutter{limit: 1002, even: even}
		var got []int
		for _, payload := range c.cut([][]byte{{0x67, 1}, {0x68, 1}, unit}) {
			got = append(got, len(payload))
		}
		if !slices.Equal(got, want) {
			t.Errorf("even %v: cut into %v, want %v", even, got, want)
		}
	}
}

func TestImpossibleSendersAreRefused(t *testing.T) {
	for line, want := range map[string]string{
		"":                        "number of layers",
		"layers: [{rate: 1kbit}]": "a layer's rate",
		"layers: [{rate: 1Mbit}], frame_rate: .nan":                   "frame_rate",
		"layers: [{rate: 1Mbit}], cut: obs":                           "cut",
		"layers: [{rate: 1Mbit}], slices: 99":                         "slices",
		"layers: [{rate: 1Mbit, height: 100}]":                        "height",
		"layers: [{rate: 6Mbit, height: 90}]":                         "does not fit",
		"layers: [{rate: 1Mbit}, {rate: 2Mbit}], parameter_sets: sdp": "one layer",
	} {
		if err := parse(t, line).Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", line, err, want)
		}
	}
}

// BenchmarkTidewaterSecond codes and cuts one second of all twelve layers.
func BenchmarkTidewaterSecond(b *testing.B) {
	var encoders []*encoder
	for _, config := range Tidewater() {
		encoders = append(encoders, encodersOf(b, config)...)
	}
	for end := time.Second; b.Loop(); end += time.Second {
		for _, e := range encoders {
			for e.captured() < end {
				e.encode(1, time.Time{})
			}
		}
	}
}
