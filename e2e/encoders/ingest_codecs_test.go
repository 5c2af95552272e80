//go:build e2e

package encoders

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
)

// These have the manual's settings, for a small picture on one thread.
const (
	liveAV1  = "-c:v libsvtav1 -preset 8 -svtav1-params lp=1:rc=2:pred-struct=1:rtc=1:buf-sz=500:buf-initial-sz=300:buf-optimal-sz=300:max-intra-bitrate-pct=700 -b:v 300k -g 30 "
	liveH265 = "-c:v libx265 -preset superfast -tune zerolatency -pix_fmt yuv420p -x265-params pools=1:log-level=error:open-gop=0 -g 30 "
)

func joinWithAnyCodec(t *testing.T, layers ...int) *client.Viewer {
	t.Helper()
	return watchWith(t, endpoint(t, door(), "whep"), client.WatchOptions{Token: fleet.ViewToken, Wait: true, AV1: true, H265: true, Layers: layers})
}

func TestIngestPassesNewerCodecsOnPictureForPicture(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door())
	for name, c := range map[string]struct{ scheme, options string }{
		"av1-without-delay": {"rtmp", liveAV1},
		"h265-by-rtmp":      {"rtmp", liveH265},
		"h265-by-srt":       {"srt", liveH265},
		"av1-reordered":     {"rtmp", "-c:v libsvtav1 -preset 11 -svtav1-params lp=1 -g 30 "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clip := filepath.Join(t.TempDir(), "clip.mkv")
			testkit.Must(exec.Command("ffmpeg", strings.Fields(strings.ReplaceAll(liveInputs, "-re", "")+c.options+"-c:a libopus -t 4 "+clip)...).Output())
			sent := slices.Repeat(hashPictures(t, nil, "-an", "-i", clip), 2)
			publish(t, g.ffmpeg(c.scheme, target(t), "-re -stream_loop -1 -i "+clip+" -c copy"))
			pictures, _ := take(t, joinWithAnyCodec(t), 2*time.Second)
			got := decode(t, pictures)
			if first := slices.Index(sent, got[0]); first < 0 || len(got) < frameRate || !slices.Equal(got, sent[first:first+len(got)]) {
				t.Errorf("the viewer's %d pictures are not the encoder's from number %d on", len(got), first)
			}
		})
	}
}

func TestIngestGivesEachViewerTheCheapestOfAnEncodersLadders(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door())
	publish(t, g.ffmpeg("rtmp", target(t), liveInputs+"-map 0 -map 0 -map 0 -map 0 -map 1 -s:v:0 160x90 -s:v:2 160x90 "+liveAV1+
		"-c:v:2 libx264 -c:v:3 libx264 -preset:v:2 superfast -preset:v:3 superfast -tune:v:2 zerolatency -tune:v:3 zerolatency -threads 1 -c:a aac"))
	wantLadders(t, 90, 90, 180, 180)
}

// wantLadders checks that the lowest and the highest layer play in both H.264 and AV1.
func wantLadders(t *testing.T, heights ...int) {
	t.Helper()
	wantHeights(t, heights...)
	for codec, viewers := range map[string][]*client.Viewer{"H264": {join(t, 0), join(t, 2)}, "AV1": {joinWithAnyCodec(t, 0), joinWithAnyCodec(t, 2)}} {
		for _, viewer := range viewers {
			pictures, _ := take(t, viewer, 2*time.Second)
			if i := slices.IndexFunc(pictures, func(f client.Frame) bool { return f.Codec != codec }); i >= 0 {
				t.Fatalf("a viewer for %s has got %s", codec, pictures[i].Codec)
			}
			decode(t, pictures)
		}
	}
	if sender := senderOf(t); len(sender.Warnings) > 0 {
		t.Errorf("the operator sees %+v", sender)
	}
}

func TestIngestMakesALadderInEachCodec(t *testing.T) {
	t.Parallel()
	g := startGateway(t, "--ladder", "90:100,180:300,90:70:av1,180:210:av1", door())
	publish(t, g.ffmpeg("rtmp", target(t), liveInputs+plainH264+"-c:a aac"))
	wantLadders(t, 90, 90, 180, 180)
}

// Its markers are not vouched for.
func TestGStreamerPlaysInH265(t *testing.T) {
	t.Parallel()
	front := uplink(t)
	publish(t, withToken(exec.Command(webrtcbin, endpoint(t, front.URL(), "whip"), "h265")))
	front.Set(lossy)
	decode(t, watch(t, joinWithAnyCodec(t)))
	wantHealthy(t)
}
