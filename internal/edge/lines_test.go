package edge

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media"
)

func TestAMoverIsHeldOnlyOnVideoThatItHasNotPlayed(t *testing.T) {
	e := edgeWith(4, overload.Decision{Movers: overload.Room{Viewers: 5, Limit: signal.Bitrate}})
	for name, frame := range map[string]*media.Frame{
		"cam":     {Codec: media.H264, Key: true, Position: 1, Payloads: [][]byte{{1}}},
		"game.es": {Track: media.Audio, Codec: media.Opus, Key: true, Alone: true, Position: 1, Payloads: [][]byte{{1}}},
	} {
		id := media.StreamID{Broadcast: game.Broadcast, Stream: name}
		e.Begin(id)
		e.Frame(mono.Now(), id, frame)
	}
	seen, heard := signal.Subscription{Stream: "game", After: new(uint32(1))}, media.Sighting{Name: 1}
	for name, c := range map[string]struct {
		streams []signal.Subscription
		held    []int
	}{
		"a camera that it has not played":  {[]signal.Subscription{seen, {Stream: "cam"}}, []int{1}},
		"a camera that it has only heard":  {[]signal.Subscription{seen, {Stream: "cam", Heard: heard}}, nil},
		"a commentary that it has heard":   {[]signal.Subscription{seen, {Stream: "game.es", Heard: heard}}, nil},
		"a commentary that it cannot name": {[]signal.Subscription{seen, {Stream: "game.es"}}, nil},
		"nothing played":                   {[]signal.Subscription{{Stream: "game"}, {Stream: "cam"}}, nil},
	} {
		offer := signal.WatchRequest{Broadcast: game.Broadcast, Moved: true, Open: true, Streams: c.streams}
		if held := e.linesToHold(offer); !slices.Equal(held, c.held) {
			t.Errorf("with %s, the lines %v are held", name, held)
		}
	}
}
