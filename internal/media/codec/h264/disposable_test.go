package h264

import (
	"bytes"
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/synth"
)

var layeredClips = flag.String("layered", "testdata/chromium-*.h264", "the Annex B files in which every second picture is no reference")

// unreferenced returns a slice with nal_ref_idc 0, whose macroblocks are all skipped.
func unreferenced(number int) []byte { return written(0x01, "1 1 1 %08b 0 0 1 011", number) }

// proven returns a recutter that has seen its encoder number five pictures properly, of which one is no reference.
func proven(t testing.TB, gapsAllowed int, interlaced bool) *Recutter {
	r, frame := NewRecutter(handmade(gapsAllowed, interlaced)), map[bool]string{true: "0"}[interlaced]
	units := [][]byte{written(0x65, "1 011 1 00000000 %s 1 00 1", frame)}
	units = append(units, written(0x01, "1 1 1 00000001 %s 0 0 1 011", frame))
	for number := 1; number <= 4; number++ {
		units = append(units, written(0x41, "1 1 1 %08b %s 0 0 0 1 011", number, frame))
	}
	for _, unit := range units {
		if frame := testkit.Must(r.Recut(sent(unit))); frame.Disposable {
			t.Fatal("a picture is disposable before the numbering is proven")
		}
	}
	return r
}

func seiUnit(kind byte, payload string) []byte {
	return append(append([]byte{typeSEI, kind, byte(len(payload))}, payload...), stopBit)
}

func captions(entries ...string) []byte {
	return seiUnit(seiRegisteredData, string(captionsPrefix)+string([]byte{0x40 | byte(len(entries)), 0xff})+strings.Join(entries, "")+"\xff")
}

func TestOnlyAPictureThatLeavesNoTraceIsDisposable(t *testing.T) {
	due, sets := unreferenced(5), handmade(1, false)
	changedSet, timing := written(0x68, "1 1 0 0 1 1 1 0 00 010 1 1 0 0 0"), seiUnit(seiPictureTiming, "\x12")
	for name, c := range map[string]struct {
		before, units [][]byte
		interlaced    bool
		want          bool
	}{
		"no reference":                 {units: [][]byte{due}, want: true},
		"the second in a row":          {before: [][]byte{due}, units: [][]byte{due}, want: true},
		"with a prefix and filler":     {units: [][]byte{{typePrefix, 0x80, 0x80, 0x4f}, due, {typeFiller, 0xff, stopBit}}, want: true},
		"with sets that viewers have":  {units: [][]byte{sets[0], sets[1], due}, want: true},
		"with its own timing":          {units: [][]byte{timing, due}, want: true},
		"with empty captions":          {units: [][]byte{captions("\xfc\x80\x80", "\xfd\x80\x80", "\xfa\x01\x01"), due}, want: true},
		"a frame of interlaced video":  {interlaced: true, units: [][]byte{written(0x01, "1 1 1 00000101 0 0 0 1 011")}, want: true},
		"a field":                      {interlaced: true, units: [][]byte{written(0x01, "1 1 1 00000101 1 0 0 0 1 011")}},
		"a reference":                  {units: [][]byte{written(0x21, "1 1 1 00000101 0 0 0 1 011")}},
		"with a reference slice":       {units: [][]byte{due, written(0x21, "010 1 1 00000101 0 0 0 1 010")}},
		"with a slice of another":      {units: [][]byte{due, unreferenced(6)}},
		"after a gap in frame_num":     {units: [][]byte{unreferenced(7)}},
		"with its reference's number":  {units: [][]byte{unreferenced(4)}},
		"with a new PPS":               {units: [][]byte{changedSet, due}},
		"after a new PPS came alone":   {before: [][]byte{changedSet}, units: [][]byte{due}},
		"with the end of the sequence": {units: [][]byte{due, {10}}},
		"with caption text":            {units: [][]byte{captions("\xfc\x80\x80", "\xfc\xc8\xe9"), due}},
		"with a command in field two":  {units: [][]byte{captions("\xfd\x94\x2c"), due}},
		"with CEA-708":                 {units: [][]byte{captions("\xfe\x80\x80"), due}},
		"with text after its slice":    {units: [][]byte{due, captions("\xfc\xc8\xe9")}},
		"after text came alone":        {before: [][]byte{captions("\xfc\xc8\xe9")}, units: [][]byte{due}},
		"with text behind its timing":  {units: [][]byte{slices.Concat(timing[:len(timing)-1], captions("\xfc\xc8\xe9")[1:]), due}},
		"with other registered data":   {units: [][]byte{seiUnit(seiRegisteredData, "\xb5\x00\x31DTG1\x41\xf8"), due}},
		"with the sender's own data":   {units: [][]byte{seiUnit(5, "0123456789abcdef24"), due}},
		"with SEI that is cut short":   {units: [][]byte{{typeSEI, 5, 40, 1, stopBit}, due}},
	} {
		r := proven(t, 1, c.interlaced)
		if c.before != nil {
			testkit.Must(r.Recut(sent(c.before...)))
		}
		if got := mustRecut(t, r, sent(c.units...)).Disposable; got != c.want {
			t.Errorf("%s: disposable is %v", name, got)
		}
	}
}

// A decoder would see a gap wherever such a picture was left out.
func TestNothingIsDisposableIfEveryPictureTakesANumber(t *testing.T) {
	r := numbered(t, 0)
	for number := 1; number < 40; number += 2 {
		if mustRecut(t, r, sent(unreferenced(number))).Disposable {
			t.Fatalf("picture %d is disposable", number)
		}
		mustRecut(t, r, skipped(number+1))
	}
}

// Such an encoder may also make so few of them that its references count up for a while. ffmpeg plays that stream, and
// invents a reference wherever a picture is left out, which shifts the real ones.
func TestNothingIsDisposableIfRarePicturesTakeANumber(t *testing.T) {
	r := numbered(t, 1)
	for number := 1; number < 40; number++ {
		if number%6 != 0 {
			mustRecut(t, r, skipped(number))
		} else if mustRecut(t, r, sent(unreferenced(number))).Disposable {
			t.Fatalf("picture %d is disposable", number)
		}
	}
}

// runFFmpeg fails the test on any complaint.
func runFFmpeg(t *testing.T, input []byte, args string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+args)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg %s: %v: %s", args, err, &complaints)
	}
	return out
}

// decode returns a checksum of each picture, in the order of their output.
func decode(t *testing.T, stream []byte) (sums []string) {
	t.Helper()
	for line := range strings.Lines(string(runFFmpeg(t, stream, "-err_detect explode -threads 1 -f h264 -i - -fps_mode passthrough -f framemd5 -"))) {
		if fields := strings.Fields(line); line[0] != '#' {
			sums = append(sums, fields[len(fields)-1])
		}
	}
	return sums
}

func synthetic(bytes int) (pictures [][][]byte) {
	video := testkit.Must(synth.NewVideo(synth.VideoConfig{Height: 180, Slices: 2}))
	sps, pps := video.ParameterSets()
	for n := range uint32(620) { // frame_num wraps at the 512th
		units, _ := video.Encode(synth.Shot{Frame: n, Key: n == 601, Disposable: true, Bytes: bytes})
		pictures = append(pictures, split(nil, annexB(append([][]byte{sps, pps}, units...)...)))
	}
	return pictures
}

func TestRealStreamsDecodeTheSameWithoutTheirDisposableFrames(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil && !testkit.Full() {
		t.Skip("ffmpeg is not installed")
	}
	x264 := func(parameters string) func(*testing.T) [][][]byte {
		return func(t *testing.T) [][][]byte {
			path := filepath.Join(t.TempDir(), "clip.h264")
			runFFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x96 -frames 200 -c:v libx264 -threads 1 -x264-params keyint=90:b-adapt=0:"+parameters+" "+path)
			return accessUnits(path)
		}
	}
	type clip struct {
		pictures func(*testing.T) [][][]byte
		share    float64 // of its pictures that are no references
	}
	clips := map[string]clip{
		"x264 for low delay":     {x264("bframes=0"), 0},
		"x264 with B-frames":     {x264("bframes=1"), 0.5},
		"x264 with a pyramid":    {x264("bframes=3:b-pyramid=normal:ref=4"), 0.5},
		"x264, interlaced":       {x264("bframes=3:b-pyramid=none:interlaced=1:slices=2"), 0.75},
		"the lab's small frames": {func(*testing.T) [][][]byte { return synthetic(300) }, 0.5},
		"the lab's large frames": {func(*testing.T) [][][]byte { return synthetic(3000) }, 0.5},
	}
	for _, path := range testkit.Must(filepath.Glob(*layeredClips)) {
		clips[filepath.Base(path)] = clip{func(*testing.T) [][][]byte { return accessUnits(path) }, 0.5}
	}
	for name, c := range clips {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var whole, thinned []byte
			r, pictures, dropped := NewRecutter(nil), c.pictures(t), 0
			for _, units := range pictures {
				frame := mustRecut(t, r, sent(units...))
				if whole = testkit.Must(unpack(whole, frame.Payloads)); frame.Disposable {
					dropped++
				} else {
					thinned = testkit.Must(unpack(thinned, frame.Payloads))
				}
			}
			t.Logf("%d of %d pictures are disposable, with %d%% of the bytes", dropped, len(pictures), 100-100*len(thinned)/len(whole))
			const unproven = 12 // before the numbering is, and at the ends of groups
			if due := int(c.share * float64(len(pictures))); dropped > due || dropped < due-unproven {
				t.Errorf("%d pictures are disposable, want about %d", dropped, due)
			}
			all, rest := decode(t, whole), decode(t, thinned)
			if len(all) != len(pictures) || len(rest) != len(pictures)-dropped {
				t.Fatalf("%d and %d pictures were decoded, of %d", len(all), len(rest), len(pictures))
			}
			for n, sum := range rest {
				i := slices.Index(all, sum)
				if i < 0 {
					t.Fatalf("picture %d of the thinned stream is wrong, or out of order", n)
				}
				all = all[i+1:]
			}
		})
	}
}

// FuzzDisposable checks the mark against the bytes that viewers would get.
func FuzzDisposable(f *testing.F) {
	f.Add(captions("\xfc\x80\x80", "\xfa\x01\x01"), unreferenced(5), false)
	f.Add(seiUnit(seiPictureTiming, "\x12"), written(0x01, "1 1 1 00000101 0 0 0 1 011"), true)
	f.Add(handmade(1, false)[1], unreferenced(5), false)
	f.Fuzz(func(t *testing.T, first, second []byte, interlaced bool) {
		r := proven(t, 1, interlaced)
		announced, reference := r.announced, r.numbering.reference
		frame, err := r.Recut([][]byte{first, second})
		if err != nil || frame == nil || !frame.Disposable {
			return
		}
		if frame.Key || r.announced != announced || r.numbering.reference != reference {
			t.Fatal("a disposable frame has changed what the next depends on")
		}
		stream := testkit.Must(unpack(nil, frame.Payloads))
		for _, unit := range split(nil, stream) {
			if kind := unit[0] & typeMask; isParameterSet(unit) || isSlice(kind) && unit[0] != typeSlice {
				t.Fatalf("a disposable frame holds %x", unit)
			}
		}
		for kind, payload := range SEI(stream) {
			if kind > seiRegisteredData || kind == seiRegisteredData && !bytes.HasPrefix(payload, captionsPrefix) {
				t.Fatalf("a disposable frame holds SEI of type %d: %x", kind, payload)
			}
		}
	})
}
