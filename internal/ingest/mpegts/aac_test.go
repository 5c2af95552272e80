package mpegts

import (
	"bytes"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
)

func TestEveryPacketOfAACCarriesALayoutThatWasSentOnce(t *testing.T) {
	const quad = "\xa0\x98\x80\x80\x04\x22" // as ffmpeg's ADTS muxer has it, up to the comment
	frame := func(layout byte, payload string) []byte {
		length := byte(7 + len(payload))
		return append([]byte{0xff, 0xf1, 0x4c, layout << 6, length >> 3, length<<5 | 0x1f, 0xfc}, payload...)
	}
	sent := [][]byte{frame(0, quad+"\x04Lavc\x21"), frame(0, "\x22"), frame(2, "\x23"), frame(0, quad[:2]), {0xff}, frame(0, "")}
	var stream bytes.Buffer
	writer := NewAudioWriter(&stream, feed.AAC)
	for i, data := range sent {
		at := time.Duration(i) * time.Second
		testkit.Must(0, writer.Write(feed.Packet{PTS: at, DTS: at, Data: data}))
	}
	reader := NewReader(&stream)
	for i, want := range [][]byte{sent[0], frame(0, quad+"\x00\x22"), sent[2], sent[3], sent[4]} {
		if got := testkit.Must(reader.Read()).Data; !bytes.Equal(got, want) {
			t.Errorf("packet %d is %x, want %x", i, got, want)
		}
	}
}
