package codec

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/codectest"
	"spillway.example/spillway/internal/media/timed"
)

func TestTimedMessagesReachViewersAndChangeNoPictureInAnyCodec(t *testing.T) {
	for _, clip := range codectest.Clips() {
		format, carrier, recutter, again := FormatOf(clip.Codec), CarrierOf(clip.Codec), NewRecutter(clip.Codec, nil), NewRecutter(clip.Codec, nil)
		var writer timed.Writer
		var reader timed.Reader
		var log timed.Log
		var pictures [][]byte
		for i, picture := range clip.Pictures {
			frame, text := testkit.Must(recutter.Recut(format.Pack(picture, media.MaxPayload))), strings.Repeat("x", timed.MaxTextBytes-20*i)
			sent := bytes.Join(carrier.Coded(frame.Payloads), nil)
			log, frame.Position = log.With(timed.Entry{Message: timed.Message{Serial: uint64(i + 1), Text: text, Key: uint64(i)}}), media.Position(i)*media.Second/30
			writer.Write(0, frame, carrier, log)
			pictures = append(pictures, testkit.Must(format.Unpack(nil, frame.Payloads)))
			if got := reader.Read(carrier.SEI(pictures[i])); !slices.Equal(got, []string{text}) || frame.Disposable {
				t.Fatalf("frame %d of %s has %d messages", i, clip.Name, len(got))
			}
			if !bytes.Equal(bytes.Join(carrier.Coded(frame.Payloads), nil), sent) {
				t.Fatalf("two origins would not know frame %d of %s for the same", i, clip.Name)
			}
			for kind, payload := range carrier.SEI(testkit.Must(format.Unpack(nil, testkit.Must(again.Recut(frame.Payloads)).Payloads))) {
				if timed.IsSEI(kind, payload) {
					t.Fatalf("a recording of %s that is sent again keeps its messages", clip.Name)
				}
			}
		}
		if !slices.Equal(codectest.Hashes(t, clip.Codec, pictures), codectest.Hashes(t, clip.Codec, clip.Pictures)) {
			t.Errorf("the messages have changed the pictures of %s", clip.Name)
		}
	}
}
