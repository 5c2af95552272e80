package bundle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"spillway.example/spillway/internal/cascade/wire"
)

// A message must come if all its pieces have come one after another, and nothing else may.
func TestExactlyTheMessagesWhosePiecesCameInOrderAreDelivered(t *testing.T) {
	for seed := range uint64(300) {
		random, noise := rand.New(rand.NewPCG(seed, 0)), rand.NewChaCha8([32]byte{byte(seed)})
		var packer Packer
		var messages, pieces, got, want [][]byte
		var spans [][2]int // each message's first and last piece
		var leads, order []int
		for at := 0; len(messages) < 60; {
			message := make([]byte, []int{1, wire.MaxMessage - random.IntN(5), 1 + random.IntN(wire.MaxMessage)}[random.IntN(3)])
			_, _ = noise.Read(message)
			packer.Add(message)
			end := at + lengthSize + len(message)
			messages, spans, at = append(messages, message), append(spans, [2]int{at / PieceSize, (end - 1) / PieceSize}), end
		}
		for piece, lead := range packer.Pieces() {
			pieces, leads = append(pieces, piece), append(leads, lead)
			if fault := random.IntN(1 + int(seed%20)); fault != 1 {
				order = append(order, len(pieces)-1)
				if n := len(order); fault == 2 && n > 1 {
					order[n-1], order[n-2] = order[n-2], order[n-1]
				}
			}
		}
		var unpacker Unpacker
		for place, i := range order {
			unpacker.Take(uint32(i)-10, leads[i], pieces[i], func(message []byte) { got = append(got, bytes.Clone(message)) })
			first := i
			for ; place > 0 && order[place-1] == first-1; place-- {
				first--
			}
			for m, span := range spans {
				if span[0] >= first && span[1] == i {
					want = append(want, messages[m])
				}
			}
		}
		if !slices.EqualFunc(got, want, bytes.Equal) || seed%20 == 0 && len(got) != len(messages) {
			t.Fatalf("seed %d: %d messages came, and %d of %d should have", seed, len(got), len(want), len(messages))
		}
	}
}

func FuzzUnpackerStaysSmall(f *testing.F) {
	f.Add([]byte{0, 3, 0xff, 0xff, 1, 2, 3, 4}, uint16(0))
	f.Fuzz(func(t *testing.T, piece []byte, lead uint16) {
		var u Unpacker
		piece = piece[:min(len(piece), PieceSize)]
		u.Take(0, int(lead), piece, func([]byte) {})
		for number := range uint32(1000) {
			if u.Take(number+1, len(piece), piece, func([]byte) {}); len(u.partial) > 3*PieceSize {
				t.Fatalf("it holds %d bytes", len(u.partial))
			}
		}
	})
}
