package opus

import (
	"bytes"
	"reflect"
	"testing"
)

func TestREDHasTheLayoutOfRFC2198(t *testing.T) {
	want := []byte{0x80 | 111, 0x0f, 0x00, 0x02, 111, 'a', 'b', 'c'} // an offset of 960 and a length of 2
	if got := PackRED(111, []Block{{[]byte("ab"), 960}}, []byte("c"), 100); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestREDLeavesOutWhatDoesNotFit(t *testing.T) {
	old, recent, primary := Block{make([]byte, 300), 3840}, Block{make([]byte, 200), 1920}, Block{Packet: make([]byte, 100)}
	for name, c := range map[string]struct {
		earlier, want []Block
		limit         int
	}{
		"all fit":        {[]Block{old, recent}, []Block{old, recent, primary}, 609},
		"one byte short": {[]Block{old, recent}, []Block{recent, primary}, 608},
		"none fits":      {[]Block{old, recent}, nil, 304},
		"too old":        {[]Block{{old.Packet, 1 << 14}, recent}, []Block{recent, primary}, 2000},
		"too long":       {[]Block{{make([]byte, 1024), 960}}, nil, 2000},
	} {
		if got := UnpackRED(nil, PackRED(111, c.earlier, primary.Packet, c.limit)); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %d blocks, want %d", name, len(got), len(c.want))
		}
	}
}

func FuzzUnpackRED(f *testing.F) {
	for _, seed := range []string{"", "\x80", "\xef\x0f\x00\x02", "\xef\x0f\x00\x09oabc", "\xef\x0f\x00\x02oabc"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		size, blocks := 1-redHeaderSize, UnpackRED(nil, payload)
		for _, b := range blocks {
			size += redHeaderSize + len(b.Packet)
		}
		if len(blocks) > 0 && size != len(payload) {
			t.Errorf("the blocks account for %d bytes of %d", size, len(payload))
		}
	})
}
