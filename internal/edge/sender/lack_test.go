package sender

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/media"
)

func TestSoundThatAViewerDoesNotTakeKeepsItAtNoEdge(t *testing.T) {
	t.Parallel()
	r := newEdge()
	r.Begin(game)
	r.Frame(mono.Start, game, &media.Frame{Codec: media.H264, Key: true, Position: media.Second, Payloads: [][]byte{{1}}})
	v := &Sender{shared: &r.shared, streams: []stream{{id: game}}}
	now := r.Publication(v.streams[0].id).LiveAt()
	if v.streams[0].served = now; !v.getsSome(now) {
		t.Error("one whose picture moves gets nothing")
	}
	if v.streams[0].served = now.Add(-source.ArrivesWithin); v.getsSome(now) {
		t.Error("one that is sent nothing gets something")
	}
	if v.streams[0].sound = new(sound); !v.getsSome(now) {
		t.Error("one that takes the sound gets nothing")
	}
}

func TestAStreamOfSoundAloneKeepsNoMuteViewerAtAnEdge(t *testing.T) {
	t.Parallel()
	r, talk := newEdge(), media.StreamID{Broadcast: "cup", Stream: "talk"}
	now := mono.Start
	r.Begin(talk)
	r.Frame(now, talk, &media.Frame{Track: media.Audio, Codec: media.Opus, Alone: true, Position: media.Second})
	v := &Sender{shared: &r.shared, streams: []stream{{id: talk, frames: cache.NewCursor(now, &r.Store, talk, nil)}}}
	if v.Follow(); v.getsSome(now) {
		t.Error("one without a line for the sound gets something")
	}
	if v.streams[0].sound = new(sound); !v.getsSome(now) {
		t.Error("one that takes the sound gets nothing")
	}
}

func TestAHandOverForALackAsksTheHeirForThatStream(t *testing.T) {
	t.Parallel()
	r := newEdge()
	r.Attach(lacking("cam"))
	v := &Sender{shared: &r.shared, streams: []stream{{id: media.StreamID{Broadcast: "cup", Stream: "cam"}}}}
	if lags := v.Lags(mono.Start, true); lags[0] != 0 {
		t.Errorf("the heir is asked to keep up with %v", lags)
	}
}
