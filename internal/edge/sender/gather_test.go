package sender

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
)

// nowhere is a writer that keeps nothing.
type nowhere struct{}

func (*nowhere) WriteRTP([]gcm.Packet) {}

func TestNoPictureStallsOnALinkTooNarrowForTheLowestLayers(t *testing.T) {
	const frameTime = 20 * time.Millisecond
	e, now, names := newEdge(), mono.Start, []string{"game", "cam1", "cam2"}
	offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer(slices.Repeat([]dial.Line{h264Line}, len(names)))))
	v := newSender(e, request(names...), offered)
	v.shard, v.link = new(Shard), bwe.NewLink(now, 1, true)
	for i := range v.streams {
		e.Begin(v.streams[i].id)
	}
	payloads := slices.Repeat([][]byte{make([]byte, 1000)}, 5) // each stream alone fills the opening pace
	for n := range 500 {
		now = now.Add(frameTime)
		for i := range v.streams {
			e.Frame(now, v.streams[i].id, &media.Frame{Codec: media.H264, Key: n%100 == 0, Position: media.Ticks(now.Sub(mono.Start)), Payloads: payloads})
		}
		v.Follow()
		v.gather(now)
		sent := v.shard.batch.Send(new(nowhere), &v.account)
		v.link.Sent(now, sent.First, 0, sent.Bytes) // never measured, so the pace stays
		for i, s := range v.streams {
			if stalled := now.Sub(max(s.served, mono.Start)); stalled > time.Second {
				t.Fatalf("%s has had no frame for %v", names[i], stalled)
			}
		}
	}
}

func TestAViewerWhoHasLeftKeepsNoFrameAlive(t *testing.T) {
	e, shard, now := newEdge(), new(Shard), mono.Start
	offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line})))
	v := newSender(e, request("game"), offered)
	v.shard, v.link = shard, bwe.NewLink(now, 1, true)
	id, key := v.streams[0].id, &media.Frame{Codec: media.H264, Key: true, Payloads: [][]byte{{1}}}
	frame := weak.Make(key)
	e.Begin(id)
	e.Frame(now, id, key)
	v.Follow()
	v.gather(now)
	sent := shard.batch.Send(new(nowhere), &v.account)
	v.Close()
	e.End(id)
	runtime.GC()
	if sent.Fresh != 1 || frame.Value() != nil {
		t.Errorf("%d packets were sent; their frame is kept: %v", sent.Fresh, frame.Value() != nil)
	}
	runtime.KeepAlive(shard)
}
