package wire

import (
	"bytes"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

var (
	heard = Heard{
		Stream: media.StreamID{Broadcast: "cup", Stream: "game"}, Epoch: Epoch{Number: 1 << 41, Origin: "origin-1", Publication: 7, Ordinal: 3},
		Position: 1 << 47, Age: 20 * time.Millisecond,
	}
	load     = Load{Name: "edge-1", Zone: "west", Load: signal.Load{Seats: 5000, Viewers: 12, Closed: true}, Age: time.Second}
	examples = []Message{
		&Hello{Name: "edge-1", Zone: "west", Tier: 3, Clock: 1 << 50, Unfed: true, Parent: "relay-1", ParentTier: 2},
		&Goodbye{Refusal: "no room"},
		&Beat{
			Echo: 1 << 50, Held: time.Millisecond, FedAge: Forever, Complete: true, Publications: 1, Loads: []Load{load},
			Offers: []Offer{{Heard: heard, StartAge: time.Hour, OriginAge: time.Second, Oldest: 1, Seed: 2, End: 1 << 33, Ended: true}},
		},
		&Report{Clock: 5, RTT: time.Millisecond, Active: true, KeyframeRequests: []KeyframeRequest{{7, 2, 99}}, Heard: []Heard{heard}, Loads: []Load{load}},
		&Request{Publication: 7, Ranges: []Range{{1, 2}, {10, 60}}},
		&Beat{
			Children: 3, Audiences: []affinity.Audience{{Stream: heard.Stream, Size: 1500}}, Asks: []media.StreamID{heard.Stream}, Selective: true, Partial: true, Unlisted: true, Arbitrate: true, Directory: 9, Served: []Served{{Stream: heard.Stream, Bare: true}},
			Changes: []Change{{Listing{heard.Stream, true, false, true, Tracks{HasAudio: true, NoVideo: true, AudioOnly: false}}, 4, 9}}, Offers: []Offer{{Heard: heard, Bare: true, Tracks: Tracks{AudioOnly: true}}},
		},
		&Report{Arbiter: true, Audiences: []affinity.Audience{{Stream: heard.Stream, Size: 30}}, Directory: 4, Demand: Demand{Scope: AllOffers, Resumes: []Resume{{7, 9}}, Wants: []media.StreamID{heard.Stream}}, Selective: true, OnAir: []OnAir{{Heard: heard, Bare: true, Available: true}}},
		&Report{RTT: 90 * time.Millisecond, Late: 80 * time.Millisecond},
		&Report{SaveFor: 650 * time.Millisecond},
		&Beat{Saves: true},
		&Report{Uncounted: true, Totals: signal.Totals{{Zone: "west", Edges: 6, Occupied: 5, Short: 1, Room: 400, MoverRoom: 900, Welcomes: 30}}},
		&Beat{Totals: signal.Totals{{Zone: "east"}, {Zone: "west", Edges: 300}}},
	}
)

func encode(message Message) (datagrams [][]byte) {
	new(Encoder).Encode(message, func(data []byte) { datagrams = append(datagrams, bytes.Clone(data)) })
	return datagrams
}

func TestRoundTrip(t *testing.T) {
	for _, want := range examples {
		if got, err := Parse(encode(want)[0]); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestLongListsAreSplit(t *testing.T) {
	name := strings.Repeat("n", MaxName)
	long := Heard{Stream: media.StreamID{Broadcast: name, Stream: name}, Epoch: Epoch{Origin: name}}
	beat := &Beat{Echo: 42}
	for range 50 {
		beat.Offers, beat.Loads = append(beat.Offers, Offer{Heard: long}, Offer{Heard: heard}), append(beat.Loads, load)
	}
	joined := &Beat{Echo: 42}
	for _, datagram := range encode(beat) {
		message, err := Parse(datagram)
		part, ok := message.(*Beat)
		if err != nil || !ok || part.Echo != beat.Echo {
			t.Fatalf("a part of %d bytes reads as %+v, %v", len(datagram), message, err)
		}
		joined.Offers, joined.Loads = append(joined.Offers, part.Offers...), append(joined.Loads, part.Loads...)
	}
	if !reflect.DeepEqual(joined, beat) {
		t.Error("the parts do not add up to the whole")
	}
}

func TestChunksOfAFrameAreOfOneSize(t *testing.T) {
	frame := &media.Frame{Track: 2, Codec: media.H264, Position: 1 << 58, Key: true, Preamble: true, Width: math.MaxUint16, Height: math.MaxUint16, Layers: media.MaxLayers}
	for _, size := range []int{30, media.MaxPayload - 1, media.MaxPayload, media.MaxPayload} {
		frame.Payloads = append(frame.Payloads, bytes.Repeat([]byte{byte(size)}, size))
	}
	chunks := Cut(MaxPublicationID-1, 1<<48-2, frame)
	got := chunks[0].Frame()
	for i := range chunks {
		encoded := chunks[i].Encoded()
		message, err := Parse(encoded)
		if err != nil || !reflect.DeepEqual(message, &chunks[i]) {
			t.Fatalf("chunk %d of %d bytes: %v", i, len(encoded), err)
		}
		if padded := len(encoded) == len(chunks[3].Encoded()); padded != (i > 0) {
			t.Errorf("chunk %d has %d bytes", i, len(encoded))
		}
		got.Payloads = append(got.Payloads, chunks[i].Payload)
	}
	if !reflect.DeepEqual(got, frame) {
		t.Error("the chunks do not make up the frame")
	}
}

func TestADisposableFrameKeepsItsMark(t *testing.T) {
	for _, disposable := range []bool{false, true} {
		frame := &media.Frame{Track: 2, Position: 1 << 58, Deaf: true, Skew: media.MaxSkew, Slip: media.MaxSkew, Disposable: disposable, Payloads: [][]byte{make([]byte, media.MaxPayload)}}
		message, err := Parse(Cut(MaxPublicationID-1, 1<<48-2, frame)[0].Encoded())
		if err != nil || message.(*Chunk).Frame().Disposable != disposable {
			t.Errorf("a frame with the mark %v reads as %+v, %v", disposable, message, err)
		}
	}
}

// FuzzParse checks that whatever is read can be written, and then reads the same.
func FuzzParse(f *testing.F) {
	for _, message := range examples {
		f.Add(encode(message)[0])
	}
	f.Add(Cut(1, 1, &media.Frame{Payloads: [][]byte{{1, 2, 3}}})[0].Encoded())
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Parse(data)
		if _, chunk := first.(*Chunk); err != nil || chunk { // a chunk is passed on as it came
			return
		}
		written := encode(first)[0]
		second, err := Parse(written)
		if err != nil || !bytes.Equal(encode(second)[0], written) {
			t.Fatalf("%+v became %+v, %v", first, second, err)
		}
	})
}
