package h264

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media/codec/h264/slicedata"
)

// The recordings are x264's, of ffmpeg's test pattern with noise and a fade, in three slices. They have every partition, several
// weighted references and the 8x8 transform. The fine ones are at quantiser 1, for the escape codes. testdata/record.sh makes the others.
var clips = flag.String("clips", "testdata/ca*.h264", "the Annex B files that the tests and the benchmark of proofs read")

// accessUnits returns the units of each picture in a file.
func accessUnits(path string) (pictures [][][]byte) {
	var before [][]byte
	for _, unit := range split(nil, testkit.Must(os.ReadFile(path))) {
		if before = append(before, unit); !isSlice(unit[0] & typeMask) {
			continue
		}
		if firstSlice(unit[1:]) || pictures == nil {
			pictures = append(pictures, nil)
		}
		pictures[len(pictures)-1], before = append(pictures[len(pictures)-1], before...), nil
	}
	return pictures
}

func eachClip(t *testing.T, test func(t *testing.T, pictures [][][]byte)) {
	paths := testkit.Must(filepath.Glob(*clips))
	if len(paths) == 0 {
		t.Fatal("there are no clips")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			test(t, accessUnits(path))
		})
	}
}

func verdictOn(r *Recutter, payloads [][]byte) Verdict {
	proof := r.NewProof()
	if reading := proof.Extend(payloads); reading != nil {
		reading.Read(new(slicedata.Parser))
	}
	return proof.Verdict()
}

func TestAPictureIsWholeJustIfItHasEverySlice(t *testing.T) {
	eachClip(t, func(t *testing.T, pictures [][][]byte) {
		r := NewRecutter(nil)
		for n, units := range pictures {
			if got := verdictOn(r, sent(units...)); got != Whole {
				t.Fatalf("picture %d has verdict %d", n, got)
			}
			for i := max(len(units)-3, 0); i < len(units); i++ {
				if isSlice(units[i][0]&typeMask) && verdictOn(r, sent(slices.Delete(slices.Clone(units), i, i+1)...)) != Short {
					t.Fatalf("picture %d is not short without unit %d", n, i)
				}
			}
			if _, err := r.Recut(sent(units...)); err != nil {
				t.Fatalf("picture %d: %v", n, err)
			}
		}
	})
}

func TestAProofFollowsSlicesAsTheyArriveInAnyOrder(t *testing.T) {
	key := accessUnits("testdata/cavlc.h264")[0]
	proof, payloads := NewRecutter(key[:2]).NewProof(), [][]byte(nil)
	for i, want := range []Verdict{Short, Short, Whole, Overfull} {
		payloads = append(payloads, sent([][]byte{key[2], key[4], key[3], key[3][:20]}[i])...)
		reading := proof.Extend(payloads)
		if got := proof.Verdict(); got != Pending {
			t.Fatalf("slice %d has verdict %d before it is read", i, got)
		}
		if reading.Read(new(slicedata.Parser)); proof.Verdict() != want {
			t.Errorf("after slice %d the verdict is %d, want %d", i, proof.Verdict(), want)
		}
	}
}

func TestASliceThatIsCutOrEndsInNoiseIsNotWhole(t *testing.T) {
	eachClip(t, func(t *testing.T, pictures [][][]byte) {
		random, r := rand.NewChaCha8([32]byte{}), NewRecutter(nil)
		units := pictures[0]
		last := units[len(units)-1]
		for kept := 4; kept < len(last)/2; kept += len(last)/40 + 1 {
			noise := make([]byte, len(last)-kept)
			_, _ = random.Read(noise)
			for _, tail := range [][]byte{nil, noise} {
				if units[len(units)-1] = slices.Concat(last[:kept], tail); verdictOn(r, sent(units...)) == Whole {
					t.Errorf("%d bytes of %d, and %d of noise, pass for a slice", kept, len(last), len(tail))
				}
			}
		}
	})
}

func FuzzProof(f *testing.F) {
	for _, path := range testkit.Must(filepath.Glob("testdata/ca*.h264")) {
		pictures := accessUnits(path)
		for _, units := range pictures[:min(3, len(pictures))] {
			f.Add(pictures[0][0], pictures[0][1], units[len(units)-1])
		}
	}
	f.Fuzz(func(_ *testing.T, sequence, picture, slice []byte) {
		r := NewRecutter([][]byte{sequence, picture})
		verdictOn(r, [][]byte{slice})
		_, _ = r.Recut([][]byte{slice})
	})
}

func BenchmarkProof(b *testing.B) {
	for _, path := range testkit.Must(filepath.Glob(*clips)) {
		b.Run(filepath.Base(path), func(b *testing.B) {
			pictures := accessUnits(path)
			r, size := NewRecutter(pictures[0]), 0
			for n, units := range pictures {
				pictures[n], size = sent(units...), size+aggregateSize(units)
			}
			for b.Loop() {
				for _, payloads := range pictures {
					verdictOn(r, payloads)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*8*size), "ns/bit")
		})
	}
}
