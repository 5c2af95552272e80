//go:build e2e

package encoders

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
)

const (
	picture = "-f lavfi -i testsrc2=s=640x360:r=30"
	sound   = "-f lavfi -i sine=r=48000"
	x264    = "-c:v libx264 -threads 1 -preset veryfast -tune zerolatency -pix_fmt yuv420p -bf 0 -g 60 -b:v 1500k"
)

// ffmpeg publishes the video that the arguments describe, with a tone. Later arguments override earlier ones.
func ffmpeg(t *testing.T, door, token string, video ...string) *exec.Cmd {
	args := strings.Fields("-nostdin -v warning -re " + sound + " -re " + strings.Join(video, " ") + " -c:a libopus -ac 2 -f whip")
	if token != "" {
		args = append(args, "-authorization", token)
	}
	return exec.Command("ffmpeg", append(args, endpoint(t, door, "whip"))...)
}

// record encodes the test picture to a new file.
func record(t *testing.T, name, settings string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), name)
	args := strings.Fields("-v error " + picture + " " + x264 + " " + settings)
	if output, err := exec.Command("ffmpeg", append(args, file)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return file
}

func TestFFmpegPlays(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{
		"baseline":      "-profile:v baseline",
		"high":          "-profile:v high",
		"slices":        "-slices 4",
		"interlaced":    "-flags +ildct",
		"dtls-active":   "-whip_flags dtls_active",
		"large-packets": "-pkt_size 1450",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			publish(t, ffmpeg(t, door(), fleet.PublishToken, picture, x264, settings))
			wantPlays(t)
			wantHealthy(t)
		})
	}
}

func TestFFmpegPicturesCrossALossyUplink(t *testing.T) {
	t.Parallel()
	file, front := record(t, "source.mp4", "-t 20 -slices 3"), uplink(t)
	source := hashPictures(t, nil, "-i", file)
	publish(t, ffmpeg(t, front.URL(), fleet.PublishToken, "-i", file, "-c:v copy"))
	front.Set(lossy)
	seen := wantPlays(t)
	if first := slices.Index(source, seen[0]); first < 0 || !slices.Equal(seen, source[first:min(first+len(seen), len(source))]) {
		t.Errorf("the pictures seen are not a run of the source's; the first is its number %d", first)
	}
	if senderOf(t).Repairs == 0 {
		t.Error("nothing was repaired")
	}
}

// The encoder dies without a goodbye, and comes back with other SSRCs and another picture size.
func TestFFmpegRestarts(t *testing.T) {
	t.Parallel()
	first := ffmpeg(t, door(), fleet.PublishToken, picture, x264, "-s 320x180")
	publish(t, first)
	viewer := join(t)
	pictures := watch(t, viewer)
	if err := first.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	publish(t, ffmpeg(t, door(), fleet.PublishToken, picture, x264))
	decode(t, append(pictures, watch(t, viewer)...))
	wantHealthy(t)
}

// An ffmpeg that hung instead would never be restarted by its supervisor.
func TestFFmpegExitsWhenItsSessionIsClosed(t *testing.T) {
	t.Parallel()
	displaced := publish(t, ffmpeg(t, door(), fleet.PublishToken, picture, x264, "-s 160x90 -b:v 100k"))
	publish(t, ffmpeg(t, door(), fleet.PublishToken, picture, x264, "-s 160x90 -b:v 100k"))
	select {
	case <-displaced.exited:
	case <-time.After(patience):
		t.Error("ffmpeg is still running")
	}
}

func TestFFmpegNeedsAPublishToken(t *testing.T) {
	t.Parallel()
	for token, refusal := range map[string]string{"": "401", fleet.ViewToken: "403"} {
		if output, err := ffmpeg(t, door(), token, picture, x264, "-t 1").CombinedOutput(); err == nil || !strings.Contains(string(output), refusal) {
			t.Errorf("want %s, got %v:\n%s", refusal, err, output)
		}
	}
}

func TestFFmpegBadSettingsAreNamed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ settings, warning string }{
		"intra-refresh": {"-intra-refresh 1", "intra refresh"},
		"ten-bit":       {"-pix_fmt yuv420p10le", "10-bit 4:2:0"},
		"long-period":   {"-g 240 -sc_threshold 0", "ignores keyframe requests"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			publish(t, ffmpeg(t, door(), fleet.PublishToken, picture, x264, c.settings))
			wantWarning(t, c.warning)
		})
	}
}

// ffmpeg refuses a source that opens with B-frames, so this one turns to them after a second.
func TestFFmpegBFramesAreNamed(t *testing.T) {
	t.Parallel()
	files := "concat:" + record(t, "plain.ts", "-t 1") + "|" + record(t, "reordered.ts", "-t 20 -bf 2 -output_ts_offset 1.1")
	publish(t, ffmpeg(t, door(), fleet.PublishToken, "-analyzeduration 200000 -i", files, "-c:v copy"))
	wantWarning(t, "B-frames")
}

func TestFFmpegSoundAloneIsHeard(t *testing.T) {
	t.Parallel()
	args := strings.Fields("-nostdin -v warning -re " + sound + " -c:a libopus -ac 2 -f whip -authorization " + fleet.PublishToken)
	run(t, exec.Command("ffmpeg", append(args, endpoint(t, door(), "whip"))...))
	viewer := join(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var last client.Frame
	for i := range 250 {
		frame, err := viewer.Next(ctx)
		if err != nil || !frame.Audio() || i > 0 && int32(frame.Timestamp-last.Timestamp) <= 0 {
			t.Fatalf("packet %d: %+v after %d, %v", i, frame, last.Timestamp, err)
		}
		last = frame
	}
}
