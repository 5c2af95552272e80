package vp8

import (
	"bytes"
	"encoding/binary"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/levels"
)

// The recordings come from ../h264/testdata/record-chromium.js.
var layeredClips = flag.String("layered", "testdata/chromium-*.ivf", "the IVF files that Chromium has made with temporal layers")

const fileHeader, frameHeader = 32, 12

func framesOf(ivf []byte) (frames [][]byte) {
	for rest := ivf[fileHeader:]; len(rest) > 0; {
		end := frameHeader + int(binary.LittleEndian.Uint32(rest))
		frames, rest = append(frames, rest[frameHeader:end]), rest[end:]
	}
	return frames
}

func runFFmpeg(t *testing.T, input []byte, args string) []byte {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+args)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("ffmpeg %s: %v", args, err)
	}
	return out
}

// decode returns a checksum of each picture.
func decode(t *testing.T, decoder string, frames [][]byte) (sums []string) {
	ivf := append([]byte("DKIF\x00\x00\x20\x00VP80\x00\x00\x00\x00\x1e\x00\x00\x00\x01"), make([]byte, 11)...)
	for number, frame := range frames {
		ivf = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(ivf, uint32(len(frame))), uint64(number)), frame...)
	}
	for line := range strings.Lines(string(runFFmpeg(t, ivf, "-c:v "+decoder+" -i - -fps_mode passthrough -f framemd5 -"))) {
		if fields := strings.Fields(line); line[0] != '#' {
			sums = append(sums, fields[len(fields)-1])
		}
	}
	return sums
}

// marked returns what an origin proves of each frame. It also requires every delta's modes to end where their partition does.
func marked(t *testing.T, frames [][]byte) (marks []*media.Frame) {
	var r Recutter
	for n, data := range frames {
		if h, ok := readHeader(data, false, r.prover.state); data[0]&deltaBit != 0 && (!ok || r.prover.modes.reads(&h) == levels.All || len(h.data)-h.at > 4) {
			t.Fatalf("frame %d was read up to byte %d of %d", n, h.at, len(h.data))
		}
		marks = append(marks, testkit.Must(r.Recut(Format{}.Pack(data, 900))))
	}
	return marks
}

func TestRealStreamsDecodeTheSameWithoutTheirUpperLevels(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil && !testkit.Full() {
		t.Skip("ffmpeg is not installed")
	}
	const threeLevels = " -ts-parameters ts_number_layers=3:ts_target_bitrate=150,200,300:ts_layering_mode=3"
	libvpx := func(options string) func(*testing.T) []byte {
		return func(t *testing.T) []byte {
			return runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=320x180,scroll=h=0.02:v=0.01 -frames 100 -g 64 -c:v libvpx -threads 1 -b:v 300k "+options+" -f ivf -")
		}
	}
	type clip struct {
		ivf                func(*testing.T) []byte
		disposable, middle float64 // shares of its frames
	}
	// A negative -cpu-used fixes the speed. With a positive one, libvpx goes by the clock, and makes another clip each time.
	clips := map[string]clip{
		"libvpx for low delay":                 {ivf: libvpx("-deadline realtime -cpu-used -8")},
		"libvpx with split vectors":            {ivf: libvpx("-deadline good -cpu-used 0")},
		"levels that keep their probabilities": {ivf: libvpx("-deadline realtime -cpu-used -4" + threeLevels)},
		"levels that keep nothing":             {libvpx("-deadline realtime -cpu-used -4 -error-resilient default" + threeLevels), 0.5, 0.25},
	}
	for _, path := range testkit.Must(filepath.Glob(*layeredClips)) {
		c := clip{func(*testing.T) []byte { return testkit.Must(os.ReadFile(path)) }, 0.5, 0.25}
		if strings.Contains(path, "L1T2") { // every second frame of its upper level is a reference for the next
			c.disposable = 0.25
		}
		clips[filepath.Base(path)] = c
	}
	for name, c := range clips {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frames := framesOf(c.ivf(t))
			marks := marked(t, frames)
			disposable, middle := testkit.CountLevels(marks)
			t.Logf("of %d frames, %d are disposable and %d middle", len(frames), disposable, middle)
			const unproven = 4
			for count, share := range map[*int]float64{&disposable: c.disposable, &middle: c.middle} {
				if due := int(share * float64(len(frames))); *count > due || *count < due-unproven {
					t.Errorf("%d frames are marked, want about %d", *count, due)
				}
			}
			for _, decoder := range []string{"vp8", "libvpx"} {
				all := decode(t, decoder, frames)
				for _, kept := range testkit.Thinnings(marks) {
					if !slices.Equal(decode(t, decoder, testkit.Pick(frames, kept)), testkit.Pick(all, kept)) {
						t.Errorf("%s shows other pictures from the frames %v", decoder, kept)
					}
				}
			}
		})
	}
}

// FuzzRecut damages a frame of a real stream. A frame that is marked must leave the state as it was.
func FuzzRecut(f *testing.F) {
	frames := framesOf(testkit.Must(os.ReadFile("testdata/chromium-L1T3.ivf")))[:24]
	for _, frame := range frames[:5] {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var r Recutter
		for _, frame := range slices.Concat(frames[:20], [][]byte{data}, frames[20:]) {
			before := r.prover.state
			if f, err := r.Recut(Format{}.Pack(frame, 900)); err == nil && (f.Disposable || f.Middle) && (f.Key || r.prover.state != before) {
				t.Fatal("a frame that a viewer may go without has changed what the next depends on")
			}
		}
	})
}
