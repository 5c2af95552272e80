// Package codectest gives tests the output of real encoders, and has ffmpeg decode it.
package codectest

import (
	"bytes"
	"embed"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

//go:embed clips
var files embed.FS

// Clip is 48 frames of ffmpeg's testsrc2 at 160x96, with a keyframe every 32. journal/av1.md and journal/h265.md have the commands.
type Clip struct {
	Name     string
	Codec    media.Codec
	MIME     string // its codec as RFC 6381 writes it
	Pictures [][]byte
}

// Clips returns all that Spillway can carry.
func Clips() []Clip {
	return []Clip{
		{"svt-rtc", media.AV1, "av01.0.00M.08", Pictures("svt-rtc")},
		{"svt-reordered", media.AV1, "av01.0.00M.08", Pictures("svt-reordered")},
		{"aom-tiles", media.AV1, "av01.0.00M.08", Pictures("aom-tiles")},
		{"x265-slices", media.H265, "hvc1.1.6.L30.90", Pictures("x265-slices")},
		{"x265-10-bit", media.H265, "hvc1.2.4.L30.90", Pictures("x265-10-bit")},
	}
}

// Pictures returns those of a clip.
func Pictures(name string) (pictures [][]byte) {
	if file, err := files.ReadFile("clips/" + name + ".h265"); err == nil {
		return splitH265(file)
	}
	reader, _, err := ivfreader.NewWith(bytes.NewReader(testkit.Must(files.ReadFile("clips/" + name + ".ivf"))))
	for err == nil {
		var picture []byte
		if picture, _, err = reader.ParseNextFrame(); err == nil {
			pictures = append(pictures, picture)
		}
	}
	return pictures
}

func splitH265(file []byte) (pictures [][]byte) {
	delimiter := []byte("\x00\x00\x00\x01\x46\x01")
	for _, picture := range bytes.Split(file, delimiter)[1:] {
		pictures = append(pictures, slices.Concat(delimiter, picture))
	}
	return pictures
}

// EncodeH265 has x265 make so many pictures without B-frames, with some settings of its own. It skips the test if there is no ffmpeg.
func EncodeH265(t *testing.T, pictures int, settings string) [][]byte {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip(err)
	}
	file, err := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-v error -f lavfi -i testsrc2=s=160x96:r=30 -frames:v %d -c:v libx265 -tune zerolatency"+
		" -x265-params log-level=error:pools=1:info=0:scenecut=0:aud=1:%s -f hevc -", pictures, settings))...).Output()
	if err != nil {
		t.Fatalf("encoding with %s: %v", settings, err)
	}
	return splitH265(file)
}

// Hashes returns one for each picture that ffmpeg decodes. It skips the test if there is no ffmpeg, and fails it on any complaint.
func Hashes(t *testing.T, codec media.Codec, pictures [][]byte) []string {
	t.Helper()
	return HashesOfFile(t, map[media.Codec]string{media.AV1: "obu", media.H265: "hevc"}[codec], slices.Concat(pictures...))
}

// HashesOfFile is Hashes for a file in one of ffmpeg's formats.
func HashesOfFile(t *testing.T, format string, file []byte) (hashes []string) {
	t.Helper()
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip(err)
	}
	var complaints bytes.Buffer
	decoder := exec.Command("ffmpeg", strings.Fields("-v error -xerror -threads 1 -f "+format+" -i - -an -noautoscale -pix_fmt yuv420p10le -fps_mode passthrough -enc_time_base 1/90000 -f framemd5 -")...)
	decoder.Stdin, decoder.Stderr = bytes.NewReader(file), &complaints
	output, err := decoder.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("decoding: %v\n%s", err, &complaints)
	}
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(line); line[0] != '#' {
			hashes = append(hashes, fields[len(fields)-1])
		}
	}
	return hashes
}
