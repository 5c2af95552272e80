package h264

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// The recordings are x264's, of ffmpeg's test pattern with noise and a fade, in three slices. They have every
// partition, several weighted references and the 8x8 transform. The fine ones are at quantiser 1, for the escape codes.
var recordings = []string{"cabac", "cavlc", "cabac-fine", "cavlc-fine"}

// recorded returns a recording's parameter sets, and the slices of each picture.
func recorded(name string) (sets [][]byte, pictures [][][]byte) {
	units := split(nil, testkit.Must(os.ReadFile("testdata/"+name+".h264")))
	return units[:2], slices.Collect(slices.Chunk(units[2:], 3))
}

func endsEarly(r *Recutter, usual bool) bool {
	short, _ := r.EndsEarly(usual)
	return short
}

func TestReadingASliceCostsByItsWork(t *testing.T) {
	costs := map[string]time.Duration{}
	for _, name := range recordings {
		sets, pictures := recorded(name)
		r := NewRecutter(sets)
		for range 2 {
			mustRecut(t, r, sent(pictures[0]...))
			_, cost := r.EndsEarly(false)
			if bits := time.Duration(8 * len(pictures[0][2])); cost < 4*bits || cost > 40*bits || costs[name] != 0 && cost != costs[name] {
				t.Errorf("%s: %d bits cost %v, and before %v", name, bits, cost, costs[name])
			}
			costs[name] = cost
		}
	}
	if costs["cabac"] < 2*costs["cavlc"] {
		t.Errorf("decisions are not counted: %v", costs)
	}
}

func TestAPictureIsKnownToEndEarlyJustIfItLacksItsLastSlices(t *testing.T) {
	for _, name := range recordings {
		sets, pictures := recorded(name)
		for victim := range pictures {
			for kept := 1; kept <= 3; kept++ {
				r := NewRecutter(sets)
				for n, picture := range pictures[:victim+1] {
					if n == victim {
						picture = picture[:kept]
					}
					if mustRecut(t, r, sent(picture...)); endsEarly(r, false) != (len(picture) < 3) {
						t.Fatalf("%s: picture %d is misjudged with %d slices", name, n, len(picture))
					}
				}
			}
		}
	}
}

func TestSlicesMayComeInAnyOrder(t *testing.T) {
	sets, pictures := recorded("cavlc")
	r, key := NewRecutter(sets), pictures[0]
	if mustRecut(t, r, sent(key[0], key[2], key[1])); endsEarly(r, false) {
		t.Error("a whole picture is said to end early")
	}
}

func TestNoiseBehindRealHeadersIsNotTakenForAShortPicture(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, name := range recordings {
		sets, pictures := recorded(name)
		r := NewRecutter(sets)
		for n := range 5000 {
			slice := append(slices.Clone(pictures[n%len(pictures)][0][:4]), make([]byte, 1+n%40)...)
			_, _ = random.Read(slice[4:])
			if frame, _ := r.Recut(sent(slice)); frame != nil && endsEarly(r, false) {
				t.Fatalf("%s: frame %d is said to end early", name, n)
			}
		}
	}
}

// It comes from a sender that marks each slice, has had one to a picture so far, and goes on with a delta.
func TestALargeCABACSliceThatEndsAsUsualIsReadToo(t *testing.T) {
	if testkit.ExpectFailure(t, "passes for a whole picture") {
		return
	}
	sets, pictures := recorded("cabac-fine")
	r := NewRecutter(sets)
	mustRecut(t, r, sent(pictures[0]...))
	r.EndsEarly(true)
	if mustRecut(t, r, sent(pictures[1][0])); !endsEarly(r, true) {
		t.Error("one slice of three passes for a whole picture")
	}
}

func FuzzEndsEarly(f *testing.F) {
	for _, name := range recordings[:2] {
		sets, pictures := recorded(name)
		f.Add(sets[0], sets[1], pictures[0][0])
		f.Add(sets[0], sets[1], pictures[9][0])
	}
	f.Fuzz(func(_ *testing.T, sequence, picture, slice []byte) {
		r := NewRecutter([][]byte{sequence, picture})
		if frame, _ := r.Recut([][]byte{slice}); frame != nil {
			r.EndsEarly(false)
		}
	})
}
