package sender

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/gcm"
)

// payloadSizes notes those of one SSRC's packets, by their numbers.
type payloadSizes struct {
	nowhere
	ssrc  uint32
	sizes map[uint16]int
}

func (p *payloadSizes) WriteRTP(packets []gcm.Packet) {
	for _, sent := range packets {
		var packet rtp.Packet
		if packet.Unmarshal(sent.AppendPlain(nil)) == nil && packet.SSRC == p.ssrc {
			p.sizes[packet.SequenceNumber] = len(packet.Payload)
		}
	}
}

func TestANumberThatAViewerHasAskedForBeforeItsTimeCarriesNoPicture(t *testing.T) {
	e := newEdge()
	v := newSender(e, request("game"), trialOffer)
	v.shard, v.link = new(Shard), fastLink()
	video := &v.streams[0].video
	out, first := &payloadSizes{ssrc: video.SSRC, sizes: map[uint16]int{}}, uint16(video.Numbers().Next)
	e.Begin(game)
	for n := range 4 {
		now := mono.Start.Add(time.Second + time.Duration(n)*20*ms)
		if n >= 2 { // before its time, and then again once it has been spent
			v.repair(now, &v.streams[0], binary.BigEndian.AppendUint32(nil, uint32(first+4)<<16))
		}
		e.Frame(now, game, &media.Frame{Key: n == 0, Codec: media.VP8, Position: media.Ticks(now.Sub(0)), Payloads: [][]byte{{1, 1, 1}, {2, 2, 2}}})
		v.Follow()
		v.gather(now)
		v.send(now, out)
	}
	var got []int
	for i := range len(out.sizes) {
		got = append(got, out.sizes[first+uint16(i)])
	}
	if want := []int{3, 3, 3, 3, 0, 3, 3, 3, 3}; !slices.Equal(got, want) {
		t.Errorf("the payloads have %v bytes, want %v", got, want)
	}
	if frames, _ := video.Latest(4); len(frames) != 2 {
		t.Errorf("a backup would number %d frames back from the last, across the padding", len(frames))
	}
}
