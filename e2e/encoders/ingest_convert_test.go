//go:build e2e

package encoders

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ops/status"
)

// usualX264 has what OBS and ffmpeg send unless they are told otherwise: B-frames, and a keyframe every 250 pictures.
const usualX264 = "-c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p "

// wantPlayable checks that the pictures decode, that none is missing, and that no keyframe is over 2 s after the one before.
func wantPlayable(t *testing.T, pictures []client.Frame) {
	t.Helper()
	decode(t, pictures)
	wantRising(t, pictures)
	// A joiner may leap once, from the cached group to a newer keyframe.
	if gaps := gapsIn(pictures, 90_000, 3*time.Second/frameRate/2); len(gaps) > 1 {
		t.Errorf("the video has gaps of %v", gaps)
	}
	keys := slices.DeleteFunc(slices.Clone(pictures), func(f client.Frame) bool { return !f.Key })
	if gaps := gapsIn(append(keys, pictures[len(pictures)-1]), 90_000, 2100*time.Millisecond); len(gaps) > 0 {
		t.Errorf("keyframes are %v apart", gaps)
	}
}

// awaitFeed waits until the operator sees a stream's feed in a state, with some words.
func awaitFeed(t *testing.T, stream string, state status.FeedState, words string) {
	t.Helper()
	var feeds []status.Feed
	if !eventually(patience, func() bool {
		feeds = fleetAt(t, fleet.Role("edge")[0].Admin).Feeds
		return slices.ContainsFunc(feeds, func(f status.Feed) bool {
			return f.Stream == stream && f.State == state && strings.Contains(f.Detail, words)
		})
	}) {
		t.Fatalf("the operator sees %+v, and not %s as %s with %q", feeds, stream, state, words)
	}
}

func TestIngestConvertsWhatBrowsersCouldNotPlay(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door())
	for name, c := range map[string]struct {
		scheme, options, because string
		width                    int
	}{
		"b-frames":         {"rtmp", usualX264, "has B-frames", 320},
		"b-frames-by-srt":  {"srt", usualX264, "has B-frames", 320},
		"b-frames-in-hevc": {"rtmp", "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1 -pix_fmt yuv420p", "has B-frames", 320},
		"interlaced":       {"srt", plainH264 + "-vf setfield=tff -flags +ildct", "is interlaced", 320},
		"mpeg2":            {"srt", "-c:v mpeg2video -bf 2 -b:v 1M", "is MPEG-2", 320},
		"wide-pixels":      {"srt", plainH264 + "-vf setsar=4/3", "has pixels that are not square", 426},
	} {
		t.Run("converted-"+name, func(t *testing.T) {
			t.Parallel()
			publish(t, g.ffmpeg(c.scheme, target(t), liveInputs+c.options+" -c:a aac"))
			pictures, _ := take(t, join(t), 3*time.Second)
			wantPlayable(t, pictures)
			if shape := feed.ShapeOf(feed.H264, pictures[0].Data); shape.Width != c.width || shape.Height != 180 || !shape.SquarePixels() {
				t.Errorf("the picture is %+v", shape)
			}
			awaitFeed(t, streamOf(t), status.FeedConverting, "the video is converted, since it "+c.because)
		})
	}
}

func TestIngestTakesOverFromRareKeyframesWithoutLosingAPicture(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door())
	for name, options := range map[string]string{"rare-keyframes": "-g 9999", "intra-refresh": "-intra-refresh 1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			publish(t, g.ffmpeg("rtmp", target(t), liveInputs+plainH264+options+" -c:a aac"))
			pictures, _ := take(t, join(t), 7*time.Second)
			decode(t, pictures)
			wantRising(t, pictures)
			second := 1 + slices.IndexFunc(pictures[1:], func(f client.Frame) bool { return f.Key })
			wantPlayable(t, pictures[second:])
			if gaps := gapsIn(pictures[max(second-1, 0):], 90_000, 3*time.Second/frameRate/2); len(gaps) > 0 {
				t.Errorf("the video has gaps of %v", gaps)
			}
		})
	}
}

// The stream goes from two layers to one, for which an edge may pass over one group.
func TestIngestKeepsTheH264BesideHEVCUntilItTakesOver(t *testing.T) {
	t.Parallel()
	// x265 lowers the priority of a pool's threads, and would then fall behind on a busy machine.
	publish(t, startGateway(t, door()).ffmpeg("rtmp", target(t), liveInputs+strings.Replace(liveH265, "pools=1", "pools=none", 1)+"-g 9999 -c:a aac"))
	pictures, _ := take(t, join(t), 8*time.Second)
	decode(t, pictures)
	wantRising(t, pictures)
	if gaps := gapsIn(pictures, 90_000, 2900*time.Millisecond); len(gaps) > 0 {
		t.Errorf("the video has gaps of %v", gaps)
	}
}

// A gateway with cores for one small conversion makes a large feed smaller, refuses the next, and passes on what is playable.
func TestIngestBoundsItsConversions(t *testing.T) {
	t.Parallel()
	g := startGateway(t, door(), "--convert-cores", "0.3")
	const large = "-re -f lavfi -i smptebars=s=1280x720:r=30 -re -f lavfi -i sine=r=48000 -c:a aac "
	first := publish(t, g.ffmpeg("rtmp", target(t), large+usualX264))
	wantHeights(t, 360)
	awaitFeed(t, streamOf(t), status.FeedImpaired, "the video is converted to 360 lines, since the gateway could not keep up with 720")
	other := strings.Replace(target(t), "?", "-2?", 1)
	if output, _ := g.ffmpeg("rtmp", other, large+usualX264+"-t 10").CombinedOutput(); !strings.Contains(string(output), "too few cores") {
		t.Errorf("an encoder for which no cores are left was told: %s", output)
	}
	awaitFeed(t, streamOf(t)+"-2", status.FeedRefused, "set the encoder's B-frames to 0")
	t.Run("playable-without-cores", func(t *testing.T) {
		publish(t, g.ffmpeg("rtmp", target(t), large+plainH264+"-g 120"))
		awaitFeed(t, streamOf(t), status.FeedImpaired, "set a keyframe every 2 s. The gateway cannot convert it")
		pictures, _ := take(t, join(t), time.Second)
		decode(t, pictures)
	})
	first.stop()
	g.awaitOutput(t, `the encoder has hung up`)
	t.Run("cores-are-given-back", func(t *testing.T) {
		publish(t, g.ffmpeg("rtmp", target(t), large+usualX264))
		wantHeights(t, 360)
	})
}

func TestIngestTakesEncodersThatCannotSendAnAddress(t *testing.T) {
	t.Parallel()
	const key = "0123456789abcdef"
	for name, encoder := range map[string]func(gateway) *exec.Cmd{
		"short-stream-id":  func(g gateway) *exec.Cmd { return g.gstreamer("srt", key) },
		"short-stream-key": func(g gateway) *exec.Cmd { return g.gstreamer("rtmp", "live/"+key) },
		"no-stream-id":     func(g gateway) *exec.Cmd { return g.gstreamer("srt", "") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stands := key
			if name == "no-stream-id" {
				stands = "127.0.0.1:0" // the later of the gateway's SRT ports is the one that the encoder is given
			}
			publish(t, encoder(startGateway(t, door(), "--feed", fmt.Sprintf("%s=%s&languages=en,es", stands, target(t)))))
			decode(t, watch(t, join(t)))
		})
	}
}

// The gateway's ffmpeg reads at half the speed of the feed, as on a machine that is too slow.
func TestIngestSaysWhenItCannotKeepUp(t *testing.T) {
	t.Parallel()
	slow := filepath.Join(t.TempDir(), "ffmpeg")
	script := `#!/bin/sh
case "$*" in *480\*min*) exec ffmpeg -readrate 0.5 "$@" ;; esac
exec ffmpeg "$@"
`
	testkit.Must(0, os.WriteFile(slow, []byte(script), 0o700))
	const source = "-re -f lavfi -i smptebars=s=320x480:r=30 -re -f lavfi -i sine=r=48000 -c:a aac "
	for name, c := range map[string]struct {
		options, says string
		lines         int
	}{
		"made-smaller":  {usualX264, "the video is converted to 360 lines, since the gateway could not keep up with 480", 360},
		"left-as-it-is": {plainH264 + "-g 120", "The gateway cannot convert it, because its machine has not kept up", 480},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGateway(t, door(), "--ffmpeg", slow)
			publish(t, g.ffmpeg("rtmp", target(t), source+c.options))
			g.awaitOutput(t, c.says)
			wantHeights(t, c.lines)
			pictures, _ := take(t, join(t), 5*time.Second)
			if decode(t, pictures); len(pictures) < frameRate {
				t.Errorf("only %d pictures have come", len(pictures))
			}
		})
	}
}

// The gateway's ffmpeg is slow until the video has been made smaller, as on a machine that is busy for a moment.
func TestIngestReturnsToTheFullSize(t *testing.T) {
	t.Parallel()
	slow := filepath.Join(t.TempDir(), "ffmpeg")
	script := `#!/bin/sh
case "$*" in *480\*min*) [ -e "$0.idle" ] || exec ffmpeg -readrate 0.5 "$@" ;; esac
exec ffmpeg "$@"
`
	testkit.Must(0, os.WriteFile(slow, []byte(script), 0o700))
	g := startGateway(t, door(), "--ffmpeg", slow)
	publish(t, g.ffmpeg("rtmp", target(t), "-re -f lavfi -i smptebars=s=320x480:r=30 -re -f lavfi -i sine=r=48000 -c:a aac "+usualX264))
	g.awaitOutput(t, "the video is converted to 360 lines")
	wantHeights(t, 360)
	testkit.Must(0, os.WriteFile(slow+".idle", nil, 0o600))
	wantHeights(t, 480)
	awaitFeed(t, streamOf(t), status.FeedConverting, "the video is converted, since it")
}

func TestIngestSaysWhenItsFFmpegKeepsFailing(t *testing.T) {
	t.Parallel()
	broken := filepath.Join(t.TempDir(), "ffmpeg")
	testkit.Must(0, os.WriteFile(broken, []byte("#!/bin/sh\ncase \"$*\" in *pipe:0*libx264*) echo out of memory >&2; exit 1 ;; esac\nexec ffmpeg \"$@\"\n"), 0o700))
	run(t, startGateway(t, door(), "--ffmpeg", broken).ffmpeg("rtmp", target(t), liveInputs+usualX264+"-g 30 -c:a aac"))
	awaitFeed(t, streamOf(t), status.FeedImpaired, "out of memory")
}

func TestIngestAddsH264ToHEVC(t *testing.T) {
	t.Parallel()
	publish(t, startGateway(t, door()).ffmpeg("rtmp", target(t), liveInputs+liveH265+"-c:a aac"))
	wantHeights(t, 180, 180)
	decode(t, secondIn(t, join(t), "H264"))
	decode(t, secondIn(t, joinWithAnyCodec(t), "H265"))
	if sender := senderOf(t); len(sender.Warnings) > 0 {
		t.Errorf("the operator sees %+v", sender)
	}
	t.Run("hevc-with-rare-keyframes", func(t *testing.T) {
		publish(t, startGateway(t, door()).ffmpeg("rtmp", target(t), liveInputs+liveH265+"-g 9999 -c:a aac"))
		awaitFeed(t, streamOf(t), status.FeedConverting, "has keyframes over 3s apart")
		wantHeights(t, 180)
		decode(t, secondIn(t, joinWithAnyCodec(t), "H264"))
	})
}
