package egress

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

func TestATurnedFrameSaysSoWithinTheLongestHeader(t *testing.T) {
	const delayID, turnID = 5, 13
	for _, c := range []struct{ key, named, hinted, turned, delayed bool }{
		{true, false, false, true, true}, {true, true, false, true, false}, {false, true, false, true, true}, {false, true, true, true, false}, {true, true, true, false, false},
	} {
		track := NewVideoTrack(offer.Line{Formats: []offer.Format{{Codec: media.H264, PayloadType: 96, RTXPayloadType: 97}}, TransportCC: 3, PlayoutDelay: delayID, Orientation: turnID})
		track.AskForDelay(100*time.Millisecond, time.Second)
		if track.named = c.named; c.hinted {
			track.Hint(2)
		}
		var h header
		h.set(&track, &sentFrame{Frame: &media.Frame{Codec: media.H264, Key: c.key, Turns: 3}, first: track.seq + 1}, false)
		var read rtp.Header
		testkit.Must(read.Unmarshal(h.bytes[:h.size]))
		if h.size > longestHeader || bytes.Equal(read.GetExtension(turnID), []byte{3}) != c.turned || (read.GetExtension(delayID) != nil) != c.delayed {
			t.Errorf("%+v gives %d bytes: %+v", c, h.size, read)
		}
	}
}
