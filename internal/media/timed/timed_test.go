package timed

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264"
)

var slice = []byte{0x41, 0x9a}

// write returns the messages that a viewer finds in the next frame.
func write(w *Writer, layer media.TrackID, key bool, recent ...Message) []Message {
	return writeAt(w, layer, w.newest+1, key, recent...)
}

func writeAt(w *Writer, layer media.TrackID, at media.Position, key bool, recent ...Message) (found []Message) {
	var log Log
	for _, message := range recent {
		log = log.With(Entry{Message: message})
	}
	frame := &media.Frame{Codec: media.H264, Track: layer, Position: at, Key: key, Payloads: [][]byte{slice}}
	w.Write(frame, log, 0)
	for kind, payload := range h264.SEI(testkit.Must(h264.Format{}.Unpack(nil, frame.Payloads))) {
		if message, ok := Parse(kind, payload); ok {
			found = append(found, message)
		}
	}
	return found
}

func TestEachLayerCarriesEachMessageOnceAndTheLatestInItsKeyframes(t *testing.T) {
	a, b, c, d := Message{Serial: 1, Text: "a"}, Message{Serial: 2, Text: "b"}, Message{Serial: 3, Text: "c"}, Message{Serial: 4, Text: ""}
	w := NewWriter(b)
	for i, step := range []struct{ got, want []Message }{
		{write(&w, 0, true, a, b), []Message{b}},
		{write(&w, 0, false, a, b), nil},
		{write(&w, 0, false, a, b, c, d), []Message{c, d}},
		{write(&w, 1, true, a, b, c, d), []Message{c, d}},
		{write(&w, 0, true, a, b, c, d), []Message{d}},
	} {
		if !slices.Equal(step.got, step.want) {
			t.Errorf("frame %d has %v", i, step.got)
		}
	}
}

// A message is posted before every picture. The viewer has one layer up to a keyframe, and the other from there.
func TestAChangeOfLayersLosesNoMessage(t *testing.T) {
	const change, pictures = 20, 40
	for lag := -10; lag <= 10; lag++ {
		var w Writer
		var posted, before, after []Message
		for tick := range pictures {
			posted = append(posted, Message{Serial: uint64(tick + 1), Text: "m"})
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
		var shown []Message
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
	for length := range MaxTextBytes + 1 {
		message := Message{Serial: 1 << 52, Text: strings.Repeat("\x01", length)}
		if unit := message.unit(); len(unit) > media.MaxPayload || !IsUnit(unit) || !slices.Equal(write(new(Writer), 0, false, message), []Message{message}) {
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
	f.Add(slices.Concat([]byte{0, 0, 1}, Message{Serial: 7, Text: "1:0"}.unit(), []byte{0, 0, 1}, slice))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for kind, payload := range h264.SEI(frame) {
			if message, _ := Parse(kind, payload); len(payload) > len(frame) || len(message.Text) > len(payload) {
				t.Fatalf("%d bytes hold a payload of %d", len(frame), len(payload))
			}
		}
	})
}
