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
			sent := hashPictures(t, nil, "-an", "-i", clip)
			publish(t, g.ffmpeg(c.scheme, target(t), "-re -stream_loop -1 -i "+clip+" -c copy"))
			pictures, _ := take(t, joinWithAnyCodec(t), 2*time.Second)
			got := decode(t, pictures)
			// A joiner may leap once, from the cached group to a newer keyframe.
			for i, leaps := 1, 0; i < len(got); i++ {
				before, at := slices.Index(sent, got[i-1]), slices.Index(sent, got[i])
				if follows := at == (before+1)%len(sent); !follows {
					leaps++
				} else if before >= 0 {
					continue
				}
				if min(before, at) < 0 || !pictures[i].Key || leaps > 1 {
					t.Fatalf("the encoder's picture %d follows its picture %d", at, before)
				}
			}
			if len(got) < frameRate {
				t.Errorf("only %d pictures have come", len(got))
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

// secondIn returns the first second of unbroken video in a codec. A viewer who joins in a stream's first moments may begin on another.
func secondIn(t *testing.T, viewer *client.Viewer, codec string) (run []client.Frame) {
	t.Helper()
	const mostOthers = 10 * frameRate
	for others := 0; len(run) < frameRate; {
		pictures, _ := take(t, viewer, 100*time.Millisecond)
		for _, picture := range pictures {
			if run = append(run, picture); picture.Codec != codec {
				run, others = nil, others+1
			}
		}
		if others > mostOthers {
			t.Fatalf("a viewer for %s has got %d other pictures, and the operator sees %+v", codec, others, senderOf(t))
		}
	}
	return run
}

// wantLadders checks that the lowest and the highest layer play in both H.264 and AV1.
func wantLadders(t *testing.T, heights ...int) {
	t.Helper()
	wantHeights(t, heights...)
	for codec, viewers := range map[string][]*client.Viewer{"H264": {join(t, 0), join(t, 2)}, "AV1": {joinWithAnyCodec(t, 0), joinWithAnyCodec(t, 2)}} {
		for _, viewer := range viewers {
			decode(t, secondIn(t, viewer, codec))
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
