package sender

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
)

// emptyRepairs notes the numbers that RTX packets without a payload name.
type emptyRepairs struct {
	nowhere
	named []uint16
}

func (e *emptyRepairs) WriteRTP(packets []gcm.Packet) {
	for _, p := range packets {
		if len(p.Payload) == 2 {
			e.named = append(e.named, binary.BigEndian.Uint16(p.Payload))
		}
	}
}

func TestOnlyADisposableFrameIsSkippedAndOnlyForTestedClients(t *testing.T) {
	browser := func(_ *signal.WatchRequest, v *offer.Viewer) { v.Video[0].PlayoutDelay = 5 }
	chromium := func(r *signal.WatchRequest, v *offer.Viewer) { r.Chromium, v.Video[0].PlayoutDelay = true, 5 }
	for name, c := range map[string]struct {
		client  func(*signal.WatchRequest, *offer.Viewer)
		lost    media.Frame
		skipped bool
	}{
		"Chromium":           {chromium, media.Frame{Disposable: true}, true},
		"Firefox":            {func(_ *signal.WatchRequest, v *offer.Viewer) { v.Firefox = true }, media.Frame{Disposable: true}, true},
		"another browser":    {browser, media.Frame{Disposable: true}, false},
		"a page's own proxy": {func(r *signal.WatchRequest, _ *offer.Viewer) { r.Chromium = true }, media.Frame{Disposable: true}, false},
		"H.265":              {chromium, media.Frame{Disposable: true, Codec: media.H265}, false},
		"a middle frame":     {chromium, media.Frame{Middle: true}, false},
		"a reference":        {chromium, media.Frame{}, false},
	} {
		e, wanted, offered, out := newEdge(), request("game"), *trialOffer, new(emptyRepairs)
		offered.Video = slices.Clone(offered.Video)
		offered.Video[0].Newer = []offer.Format{{Codec: media.H265, PayloadType: 49, RTXPayloadType: 50}}
		c.client(&wanted, &offered)
		v := newSender(e, wanted, &offered)
		v.shard, v.link = new(Shard), fastLink()
		e.Begin(game)
		var first uint16
		for n := range 60 {
			now, f := mono.Start.Add(time.Second+time.Duration(n)*20*ms), media.Frame{Key: n == 0}
			if n == 1 {
				f, first = c.lost, uint16(v.streams[0].video.Numbers().Next)
			}
			f.Codec, f.Position, f.Payloads = cmp.Or(c.lost.Codec, media.VP8), media.Ticks(now.Sub(0)), [][]byte{{1, 1, 1}, {2, 2, 2}, {3, 3, 3}}
			e.Frame(now, game, &f)
			v.Follow()
			if v.gather(now); n%5 == 2 && n < 20 { // none of its repairs arrives
				v.repair(now, &v.streams[0], binary.BigEndian.AppendUint32(nil, uint32(first+1)<<16))
			}
			v.send(now, out)
		}
		var want []uint16
		if c.skipped {
			want = slices.Repeat([]uint16{first + 2, first + 1, first}, skipRounds)
		}
		if !slices.Equal(out.named, want) {
			t.Errorf("%s got empty repairs for %v, want %v", name, out.named, want)
		}
	}
}
