package synth

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheChecksumIsCRC32CAtEveryLength(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	data := make([]byte, 2*maxPiece)
	for size := range maxPiece + 2 {
		_, _ = random.Read(data)
		piece, before := data[size%67:][:size], uint32(random.Uint64())
		want := crc32.Update(before, castagnoli, piece)
		if got := update(before, piece); got != want {
			t.Fatalf("%d bytes: got %x, want %x", size, got, want)
		}
		if size <= maxPiece && ^(plainShift(^before, shifts[size])^plainRemainder(piece)) != want {
			t.Fatalf("%d bytes: the portable code differs", size)
		}
	}
}

// The fragments have any size, and half of the frames have one bit wrong.
func TestACondensedFrameReadsLikeAWholeOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	video, err := NewVideo(VideoConfig{Stream: "game", Height: 90, Slices: 2})
	if err != nil {
		t.Fatal(err)
	}
	for n := range 2000 {
		units, _ := video.Encode(Shot{Frame: uint32(n), Publication: 1, Key: n%50 == 0, Bytes: 300 + random.IntN(6000)})
		var payloads [][]byte
		for _, unit := range units {
			for body, flags := unit[1:], byte(fragmentStart); len(body) > 0; flags = 0 {
				size := min(len(body), 1+random.IntN([]int{90, 1600}[random.IntN(2)]))
				if size == len(body) {
					flags |= fragmentEnd
				}
				payloads = append(payloads, append([]byte{unit[0]&^nalTypeMask | nalFragment, flags | unit[0]&nalTypeMask}, body[:size]...))
				body = body[size:]
			}
		}
		damaged := n%2 == 1
		if damaged {
			body := payloads[random.IntN(len(payloads))][fragmentHeader:]
			body[random.IntN(len(body))] ^= 1 << random.IntN(8)
		}
		var whole, condensed Reader
		for _, payload := range payloads {
			whole.Add(payload)
			condensed.AddCondensed(Condense(slices.Clone(payload)))
		}
		if whole != condensed {
			t.Fatalf("frame %d: got %+v, want %+v", n, condensed, whole)
		}
		if _, err := condensed.Finish(); (err != nil) != damaged {
			t.Fatalf("frame %d, damaged %v: got %v", n, damaged, err)
		}
	}
}

func BenchmarkChecksum(b *testing.B) {
	piece := make([]byte, 1150)
	for b.Loop() {
		update(0, piece)
	}
}
