package parity

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/wire"
)

// encode sends numbered chunks of random sizes in blocks of random lengths.
func encode(random *rand.Rand, count int) (chunks [][]byte, symbols []*wire.Symbol) {
	e := NewEncoder(func(message []byte) { symbols = append(symbols, testkit.Must(wire.Parse(message)).(*wire.Symbol)) })
	for i := range count {
		chunk := binary.BigEndian.AppendUint32(nil, uint32(i))
		for range min(random.IntN(1500), wire.MaxSymbolData-len(chunk)) {
			chunk = append(chunk, byte(random.Uint32()))
		}
		chunks = append(chunks, chunk)
		if e.Send(chunk); random.IntN(40) == 0 {
			e.EndBlock()
		}
	}
	e.EndBlock()
	return chunks, symbols
}

// decode returns how many chunks are still missing. Every rebuilt one must be right.
func decode(t *testing.T, chunks [][]byte, symbols []*wire.Symbol) (missing int) {
	var d Decoder
	has := map[uint32]bool{}
	for _, symbol := range symbols {
		got := testkit.Must(d.Take(symbol))
		if symbol.Chunks == 0 {
			got = append(got, symbol.Data)
		}
		for _, chunk := range got {
			number := binary.BigEndian.Uint32(chunk)
			if padding, same := bytes.CutPrefix(chunk, chunks[number]); !same || len(bytes.Trim(padding, "\x00")) > 0 {
				t.Fatalf("chunk %d is damaged", number)
			}
			has[number] = true
		}
	}
	return len(chunks) - len(has)
}

func TestAtOnePercentOfLossHardlyAChunkNeedsARepair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	chunks, symbols := encode(random, 20_000)
	if overhead := float64(len(symbols))/float64(len(chunks)) - 1; overhead > 0.17 {
		t.Errorf("parity adds %.2f of the packets", overhead)
	}
	symbols = slices.DeleteFunc(symbols, func(*wire.Symbol) bool { return random.IntN(100) == 0 })
	if missing := decode(t, chunks, symbols); missing > 6 {
		t.Errorf("%d chunks are missing, of about 200 that were lost", missing)
	}
}

func TestNoLossRepeatOrReorderingDamagesAChunk(t *testing.T) {
	for _, reach := range []int{1, 10, 300} {
		random := rand.New(rand.NewPCG(uint64(reach), 2))
		chunks, symbols := encode(random, 3000)
		var arriving []*wire.Symbol
		for _, symbol := range symbols {
			for range []int{0, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2}[random.IntN(12)] {
				arriving = slices.Insert(arriving, max(len(arriving)-random.IntN(reach), 0), symbol)
			}
		}
		decode(t, chunks, arriving)
	}
}

func TestAChunkThatFitsNoSymbolGoesAsItIs(t *testing.T) {
	var sent [][]byte
	e, chunk := NewEncoder(func(message []byte) { sent = append(sent, bytes.Clone(message)) }), make([]byte, wire.MaxSymbolData+1)
	e.Send(chunk)
	if e.EndBlock(); len(sent) != 1 || !bytes.Equal(sent[0], chunk) {
		t.Errorf("it went as %d messages", len(sent))
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte{0, 0, 0, 9, 0, 0, 2, 3, 0, 200, 0, 1, 0, 47, 0, 1, 0, 5, 48, 1, 1, 0, 49, 1})
	f.Fuzz(func(t *testing.T, script []byte) {
		var d Decoder
		for ; len(script) >= 4; script = script[4:] {
			rebuilt, err := d.Take(&wire.Symbol{Block: uint32(script[0]), Index: script[1], Chunks: script[2], Data: make([]byte, 1+int(script[3]))})
			if len(rebuilt) > blockParity || err != nil && rebuilt != nil {
				t.Fatalf("%d chunks were rebuilt, with the error %v", len(rebuilt), err)
			}
		}
	})
}

// BenchmarkLink is both ends' work for one full chunk, at 1% of loss.
func BenchmarkLink(b *testing.B) {
	var d Decoder
	random, chunk := rand.New(rand.NewPCG(1, 2)), make([]byte, 1190)
	for name, send := range map[string]func([]byte){"parent": func([]byte) {}, "both": func(message []byte) {
		if random.IntN(100) > 0 {
			testkit.Must(d.Take(testkit.Must(wire.Parse(message)).(*wire.Symbol)))
		}
	}} {
		b.Run(name, func(b *testing.B) {
			for e := NewEncoder(send); b.Loop(); {
				e.Send(chunk)
			}
		})
	}
}
