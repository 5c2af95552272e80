//go:build e2e

package encoders

import (
	"bytes"
	"context"
	"encoding/binary"
	"os/exec"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
)

const (
	frameRate = 30
	// watched is long enough for two keyframes and for every warning's verdict.
	watched = 5 * frameRate
)

// join watches the test's stream until the test ends.
func join(t *testing.T, layers ...int) *client.Viewer {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	viewer, err := client.Watch(ctx, endpoint(t, door(), "whep"), client.WatchOptions{Token: fleet.ViewToken, Wait: true, Layers: layers})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(viewer.Close)
	return viewer
}

// watch takes five seconds of picture and sound, whose timestamps must rise.
func watch(t *testing.T, viewer *client.Viewer) (pictures []client.Frame) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	sounds := 0
	for len(pictures) < watched || sounds < watched {
		frame, err := viewer.Next(ctx)
		if err != nil {
			t.Fatalf("after %d pictures and %d sounds: %v", len(pictures), sounds, err)
		}
		if frame.Audio() {
			sounds++
		} else {
			pictures = append(pictures, frame)
		}
	}
	wantRising(t, pictures)
	return pictures
}

// wantEvenAudio takes so much audio, whose packets of 20 ms must follow each other exactly.
// The origin may move a track once as it aligns it.
func wantEvenAudio(t *testing.T, viewer *client.Viewer, length time.Duration) {
	t.Helper()
	const packetTicks = 960
	_, audio := take(t, viewer, length)
	var uneven []uint32
	for i, packet := range audio[1:] {
		if step := packet.Timestamp - audio[i].Timestamp; step != packetTicks {
			uneven = append(uneven, step)
		}
	}
	if len(uneven) > 1 {
		t.Errorf("%d of %d audio packets do not follow the one before by %d ticks: %v", len(uneven), len(audio), packetTicks, uneven)
	}
}

func wantRising(t *testing.T, pictures []client.Frame) {
	t.Helper()
	for i, picture := range pictures[1:] {
		if step := int32(picture.Timestamp - pictures[i].Timestamp); step <= 0 {
			t.Errorf("picture %d is %d ticks after the one before", i+1, step)
		}
	}
}

// wantPlays joins a running stream, and returns a hash of each picture that ffmpeg decodes from it.
func wantPlays(t *testing.T) []string {
	t.Helper()
	return decode(t, watch(t, join(t)))
}

func decode(t *testing.T, pictures []client.Frame) []string {
	t.Helper()
	format, file := container(pictures)
	hashes := hashPictures(t, file, "-f", format, "-i", "-")
	if len(hashes) != len(pictures) {
		t.Errorf("%d of %d pictures were decoded", len(hashes), len(pictures))
	}
	return hashes
}

// hashPictures decodes an input, and fails the test if the decoder complains at all.
func hashPictures(t *testing.T, stdin []byte, input ...string) (hashes []string) {
	t.Helper()
	args := append([]string{"-v", "error", "-xerror", "-err_detect", "explode", "-threads", "1"}, input...)
	cmd := exec.Command("ffmpeg", append(args, "-fps_mode", "passthrough", "-f", "framemd5", "-")...)
	var complaints bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &complaints
	output, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("decoding: %v\n%s", err, &complaints)
	}
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(line); !strings.HasPrefix(line, "#") {
			hashes = append(hashes, fields[len(fields)-1])
		}
	}
	return hashes
}

// container returns VP8 in an IVF file, and other codecs as they are.
func container(pictures []client.Frame) (format string, file []byte) {
	format, order := "h264", binary.LittleEndian
	switch pictures[0].Codec {
	case "AV1":
		format = "obu"
	case "H265":
		format = "hevc"
	case "VP8":
		format, file = "ivf", []byte("DKIF\x00\x00\x20\x00VP80")
		for _, field := range []uint32{0 /* size */, frameRate, 1, uint32(len(pictures)), 0} {
			file = order.AppendUint32(file, field)
		}
	}
	for i, picture := range pictures {
		if format == "ivf" {
			file = order.AppendUint64(order.AppendUint32(file, uint32(len(picture.Data))), uint64(i))
		}
		file = append(file, picture.Data...)
	}
	return format, file
}

func wantHealthy(t *testing.T) {
	t.Helper()
	if sender := senderOf(t); len(sender.Warnings) > 0 || len(sender.Layers) != 1 || sender.Layers[0].Width != 640 || sender.Layers[0].Height != 360 {
		t.Errorf("the operator sees %+v", sender)
	}
}
