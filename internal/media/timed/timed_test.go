package timed_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/timed"
)

var slice = []byte{0x41, 0x9a}

// write returns the messages that a viewer finds in the next frame.
func write(w *timed.Writer, layer media.TrackID, key bool, recent ...timed.Message) []timed.Message {
	return writeAt(w, layer, w.Newest()+1, key, recent...)
}

func writeAt(w *timed.Writer, layer media.TrackID, at media.Position, key bool, recent ...timed.Message) (found []timed.Message) {
	var log timed.Log
	for _, message := range recent {
		log = log.With(timed.Entry{Message: message})
	}
	frame := &media.Frame{Codec: media.H264, Track: layer, Position: at, Key: key, Payloads: [][]byte{slice}}
	w.Write(0, frame, h264.Format{}, log)
	for kind, payload := range h264.SEI(testkit.Must(h264.Format{}.Unpack(nil, frame.Payloads))) {
		if message, ok := timed.Parse(kind, payload); ok {
			found = append(found, message)
		}
	}
	return found
}

func TestEachLayerCarriesEachMessageOnceAndThoseThatAreOwedInItsKeyframes(t *testing.T) {
	a, b, c, d := timed.Message{Serial: 1, Text: "a"}, timed.Message{Serial: 2, Text: "b"}, timed.Message{Serial: 3, Text: "c"}, timed.Message{Serial: 4, Text: ""}
	w := timed.NewWriter(b)
	for i, step := range []struct{ got, want []timed.Message }{
		{write(&w, 0, true, a, b), []timed.Message{a, b}},
		{write(&w, 0, false, a, b), nil},
		{write(&w, 0, false, a, b, c, d), []timed.Message{c, d}},
		{write(&w, 1, true, a, b, c, d), []timed.Message{a, b, c, d}},
		{write(&w, 0, true, a, b, c, d), []timed.Message{a, b, c, d}},
	} {
		if !slices.Equal(step.got, step.want) {
			t.Errorf("frame %d has %v", i, step.got)
		}
	}
}

func TestAFrameWithAMessageIsNotDisposable(t *testing.T) {
	var w timed.Writer
	log := timed.Log{}.With(timed.Entry{Message: timed.Message{Serial: 1, Text: "goal"}})
	for i, want := range []bool{false, true} {
		frame := &media.Frame{Codec: media.H264, Position: media.Position(i + 1), Disposable: true, Payloads: [][]byte{slice}}
		if w.Write(0, frame, h264.Format{}, log); frame.Disposable != want {
			t.Errorf("a frame with %d messages has the mark %v", len(frame.Payloads)-1, frame.Disposable)
		}
	}
}

// A message is posted before every picture. The viewer has one layer up to a keyframe, and the other from there.
func TestAChangeOfLayersLosesNoMessage(t *testing.T) {
	const change, pictures = 20, 40
	for lag := -10; lag <= 10; lag++ {
		var w timed.Writer
		var posted, before, after []timed.Message
		for tick := range pictures {
			posted = append(posted, timed.Message{Serial: uint64(tick + 1), Text: "m"})
			if at := tick - max(-lag, 0); at >= 0 {
				if found := writeAt(&w, 0, media.Position(at), at%change == 0, posted...); at < change {
					before = append(before, found...)
				}
			}
			if at := tick - max(lag, 0); at >= 0 {
				if found := writeAt(&w, 1, media.Position(at), at%change == 0, posted...); at >= change {
					after = append(after, found...)
				}
			}
		}
		var shown []timed.Message
		for _, message := range slices.Concat(before, after) {
			if len(shown) == 0 || message.Serial > shown[len(shown)-1].Serial {
				shown = append(shown, message)
			}
		}
		if !slices.Equal(shown, posted) {
			t.Errorf("with a lag of %d pictures, %d of %d messages were shown", lag, len(shown), len(posted))
		}
	}
}

func TestTextOfEveryLengthFitsOnePayload(t *testing.T) {
	for length := range timed.MaxTextBytes + 1 {
		message := timed.Message{Serial: 1 << 52, Text: strings.Repeat("\x01", length)}
		if unit := message.Unit(); len(unit) > media.MaxPayload || !timed.IsUnit(unit) || !slices.Equal(write(new(timed.Writer), 0, false, message), []timed.Message{message}) {
			t.Fatalf("a text of %d bytes makes % x", length, unit)
		}
	}
}

func TestASendersOwnSEIIsReadWithoutItsEscapes(t *testing.T) {
	var got [][]byte
	for kind, payload := range h264.SEI([]byte("\x00\x00\x00\x01\x06\x04\x03\x00\x00\x03\x01\x88\x01\x07\x80\x00\x00\x01\x06\x05\x09cut\x80\x00\x00\x01\x41\x9a\x00\x00\x01\x06\x05\x01\x01\x80")) {
		got = append(got, append([]byte{byte(kind)}, payload...))
	}
	if !slices.EqualFunc(got, [][]byte{{4, 0, 0, 1}, {0x88, 7}, {5, 1}}, bytes.Equal) {
		t.Errorf("got % x", got)
	}
}

func FuzzSEI(f *testing.F) {
	f.Add(slices.Concat([]byte{0, 0, 1}, timed.Message{Serial: 7, Text: "1:0"}.Unit(), []byte{0, 0, 1}, slice))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for kind, payload := range h264.SEI(frame) {
			if message, _ := timed.Parse(kind, payload); len(payload) > len(frame) || len(message.Text) > len(payload) {
				t.Fatalf("%d bytes hold a payload of %d", len(frame), len(payload))
			}
		}
	})
}

func TestAPostThatBothSidesOfASplitTookIsCarriedUnderOneNumber(t *testing.T) {
	first, repeat, next := timed.Message{Serial: 4, Text: "1:0", Key: 9}, timed.Message{Serial: 7, Text: "1:0", Key: 9}, timed.Message{Serial: 8, Text: "1:0", Key: 10}
	w := timed.NewWriter(first)
	for _, key := range []bool{false, true} {
		if got := write(&w, 0, key, first, repeat); len(got) == 0 || got[len(got)-1].Serial != first.Serial {
			t.Errorf("a frame has %v", got)
		}
	}
	if got := write(&w, 0, false, first, repeat, next); len(got) != 1 || got[0].Serial != next.Serial {
		t.Errorf("another post of the same text gives %v", got)
	}
}
