package offer

import (
	"reflect"
	"strings"
	"testing"

	"spillway.example/spillway/internal/media"
)

func TestSenderInputs(t *testing.T) {
	const all = NACK | PLI | FIR | TransportCC
	ffmpeg := Input{Format: Format{Codec: media.H264, PayloadType: 106, RTXPayloadType: 105, Feedback: NACK}, SSRCs: []SSRCPair{{3173328941, 3173328942}}, ReducedSize: true}
	withSets := ffmpeg
	withSets.ParameterSets = [][]byte{{0x67, 0x64}, {0x68}}
	chromium := func(codec media.Codec, pt uint8) Input {
		return Input{
			Format:     Format{Codec: codec, PayloadType: pt, RTXPayloadType: pt + 1, Feedback: all},
			Extensions: Extensions{4, 10, 11, 3, 13}, RIDs: []string{"l", "m", "h"}, ReducedSize: true,
		}
	}
	tests := []struct {
		name   string
		edits  []string
		want   Input
		answer []string
	}{
		{"ffmpeg-sender", nil, ffmpeg, []string{"m=video 9 UDP/TLS/RTP/SAVPF 106 105\r\n", "a=recvonly", "!a=extmap", "!nack pli"}},
		{"ffmpeg-sender", []string{"42001f", "640028; sprop-parameter-sets=Z2Q=,aA"}, withSets, []string{"profile-level-id=640028\r\n"}},
		{"ffmpeg-sender", []string{"mode=1", "mode=0", "sendonly", "sendrecv"}, ffmpeg, []string{"packetization-mode=0"}},
		{"ffmpeg-sender", []string{`\z`, "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\na=mid:2\n"}, ffmpeg, []string{"m=application 0 "}},
		{"chromium-simulcast-sender", nil, chromium(media.VP8, 96), []string{"a=rid:m recv\r\n", "a=simulcast:recv l;m;h\r\n", "SAVPF 96 97 102 103\r\n"}},
		{"chromium-simulcast-sender-h264", []string{"l;m;h", "l,x;~m;h"}, chromium(media.H264, 108), []string{"a=extmap:11 ", "a=rtcp-fb:108 transport-cc"}},
		{"gstreamer-webrtcbin-sender", nil, Input{
			Format: Format{Codec: media.VP8, PayloadType: 96, RTXPayloadType: 97, Feedback: all &^ TransportCC},
			SSRCs:  []SSRCPair{{3385243317, 1129020158}}, ReducedSize: true,
		}, []string{"a=group:BUNDLE video0 audio1", "m=audio 9 ", "!transport-cc"}},
		{"obs-style-sender", nil, Input{
			Format:     Format{Codec: media.H264, PayloadType: 96, Feedback: NACK | PLI},
			Extensions: Extensions{MID: 1, RID: 2}, RIDs: []string{"0", "1"}, SSRCs: []SSRCPair{{SSRC: 1002}},
		}, []string{"a=simulcast:recv 0;1", "!rtx"}},
	}
	for _, test := range tests {
		s, err := ParseSender(sample(t, test.name, test.edits...))
		if err != nil {
			t.Fatalf("%s %q: %v", test.name, test.edits, err)
		}
		wantLines(t, s.Answer(local), test.answer...)
		s.Video.h264 = h264Parameters{}
		if !reflect.DeepEqual(*s.Video, test.want) || s.Audio.Codec != media.Opus {
			t.Errorf("%s %q: got %+v and %+v, want %+v", test.name, test.edits, s.Video, s.Audio, test.want)
		}
	}
}

func TestASilentAudioLineStaysInTheBundle(t *testing.T) {
	s, err := ParseSender(sample(t, "ffmpeg-sender", `mid:0\na=sendonly`, "mid:0\na=inactive"))
	if err != nil || s.Audio != nil {
		t.Fatalf("got %+v, %v", s, err)
	}
	wantLines(t, s.Answer(local), "a=group:BUNDLE 0 1", "a=inactive")
}

func TestOnlyFFmpegIsBrittle(t *testing.T) {
	for want, edits := range map[bool][]string{true: nil, false: {"o=FFmpeg", "o=-"}} {
		if s, err := ParseSender(sample(t, "ffmpeg-sender", edits...)); err != nil || s.Remote.Brittle != want {
			t.Errorf("with %q: got %+v, %v", edits, s, err)
		}
	}
}

func TestOnePayloadTypeForBothLinesNeedsTheSoundsSSRC(t *testing.T) {
	same := []string{`\b111\b`, "106"}
	if _, err := ParseSender(sample(t, "ffmpeg-sender", same...)); err != nil {
		t.Error(err)
	}
	if _, err := ParseSender(sample(t, "ffmpeg-sender", append(same, `a=ssrc.*\n`, "")...)); err == nil || !strings.Contains(err.Error(), "same payload type") {
		t.Errorf("without SSRCs: got %v", err)
	}
}
