package offer

import (
	"runtime"
	"strings"
	"testing"

	"spillway.example/spillway/internal/media"
)

func parseViewer(t *testing.T, name string, edits ...string) *Viewer {
	t.Helper()
	v, err := ParseViewer(sample(t, name, edits...))
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestViewerLines(t *testing.T) {
	type summary struct {
		videos, audios            int
		h264, h264RTX, vp8        uint8
		transportCC, playoutDelay uint8
	}
	tests := []struct {
		name  string
		edits []string
		want  summary
	}{
		{"chromium-viewer-1video", nil, summary{1, 1, 116, 117, 96, 4, 5}},
		{"chromium-viewer-4video", nil, summary{4, 1, 116, 117, 96, 4, 5}},
		{"firefox-viewer", nil, summary{1, 1, 0, 0, 120, 7, 6}},
		{"gstreamer-webrtcbin-viewer", nil, summary{1, 0, 102, 96, 0, 0, 0}},
		{"aiortc-style-viewer", nil, summary{1, 1, 101, 102, 97, 0, 0}},
		{"chromium-viewer-1video", []string{`mode=1;profile-level-id=f4`, "mode=1;profile-level-id=64"}, summary{1, 1, 41, 42, 96, 4, 5}},
		{"chromium-viewer-1video", []string{`fmtp:102 `, "${0}sps-pps-idr-in-keyframe=1;"}, summary{1, 1, 102, 103, 96, 4, 5}},
		{"chromium-viewer-1video", []string{`extmap:4 `, "extmap:15 ", `extmap:5 `, "extmap:5/sendonly "}, summary{1, 1, 116, 117, 96, 0, 0}},
		{"firefox-viewer", []string{`a=recvonly\n`, "", `a=rtcp-fb.* transport-cc\n`, ""}, summary{1, 1, 0, 0, 120, 0, 6}},
		{"firefox-viewer", []string{`rtcp-fb:\d+`, "rtcp-fb:*", `a=bundle-only\n`, ""}, summary{1, 0, 0, 0, 120, 7, 6}},
		{"gstreamer-webrtcbin-viewer", []string{`a=(group|mid).*\n`, ""}, summary{1, 0, 102, 96, 0, 0, 0}},
	}
	for _, test := range tests {
		v := parseViewer(t, test.name, test.edits...)
		line := v.Video[len(v.Video)-1]
		h264, _ := line.Format(media.H264)
		vp8, _ := line.Format(media.VP8)
		got := summary{len(v.Video), len(v.Audio), h264.PayloadType, h264.RTXPayloadType, vp8.PayloadType, line.TransportCC, line.PlayoutDelay}
		if got != test.want {
			t.Errorf("%s %q: got %v, want %v", test.name, test.edits, got, test.want)
		}
	}
}

func TestViewerAnswer(t *testing.T) {
	answer := parseViewer(t, "chromium-viewer-4video", `mode=1;`, "${0}sps-pps-idr-in-keyframe=1;").Answer(local, videos, audios)
	wantLines(t, answer,
		"a=ice-lite\r\na=group:BUNDLE 0 1 2 3 4\r\n", "m=video 9 UDP/TLS/RTP/SAVPF 96 97 116 117 45 46\r\n", "a=setup:passive",
		"a=candidate:2 1 udp 2129657599 192.0.2.7 8400 typ host\r\n"+
			"a=candidate:3 1 udp 2129657343 2001:db8::7 8400 typ host\r\n"+
			"a=candidate:1 1 tcp 1520435199 192.0.2.7 8400 typ host tcptype passive\r\n",
		"profile-level-id=4d001f;sps-pps-idr-in-keyframe=1", "a=fmtp:117 apt=116", "a=rtcp-fb:116 nack pli", "stereo=1",
		"a=msid:cam1 ", "a=ssrc-group:FID 3 4", "a=ssrc:5 cname:game", "!sdes:mid", "!goog-remb")
	if sending, idle := strings.Count(answer, "a=sendonly"), strings.Count(answer, "a=inactive"); sending != 3 || idle != 2 {
		t.Errorf("%d lines send and %d are inactive", sending, idle)
	}
}

func TestUnusableLinesAreRejected(t *testing.T) {
	answer := parseViewer(t, "aiortc-style-viewer", `opus/48000/2`, "G722/8000").Answer(local, []Source{{"a b\r\nc", 1, 2}}, audios)
	wantLines(t, answer, "a=group:BUNDLE 0\r\n", "m=audio 0 ", "m=application 0 UDP/DTLS/SCTP webrtc-datachannel\r\n", "!\nc ")
}

func TestAParsedOfferIsSmall(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	kept, before := make([]*Viewer, 500), heap()
	for i := range kept {
		kept[i] = parseViewer(t, "chromium-viewer-4video")
	}
	if each := (heap() - before) / len(kept); each > 2000 {
		t.Errorf("%d bytes are kept of each offer", each)
	}
	runtime.KeepAlive(kept)
}

func BenchmarkChromiumViewer(b *testing.B) {
	text := sample(b, "chromium-viewer-4video", `\n`, "\r\n")
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := answerTo("viewer", text); err != nil {
			b.Fatal(err)
		}
	}
}

// A session's lines go to its backups, and an edge of release 0.7.1 indexes an array of four with the codecs in Formats.
func TestNewerCodecsAreKeptApartInALine(t *testing.T) {
	line := parseViewer(t, "chromium-viewer-1video").Video[0]
	av1, _ := line.Format(media.AV1)
	if av1.PayloadType != 45 || len(line.Formats) != 2 || len(line.Newer) != 1 || len(line.All()) != 3 {
		t.Errorf("the line is %+v", line)
	}
}
