package rtmp

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ingest/feed"
)

func TestTheSequenceHeaderNeverOverwritesNewerSets(t *testing.T) {
	oldSPS, newSPS := []byte{0x67, 66, 0, 30}, testkit.Must(hex.DecodeString("6742c00dd901419f9f0110000003001000000303c0f142a480"))
	oldPPS, newPPS, secondPPS := []byte{0x68, 0xce}, []byte{0x68, 0xcb}, []byte{0x68, 0x53}
	idr, slice := []byte{0x65, 0x88}, []byte{0x41, 0x9a}
	for name, c := range map[string]struct{ picture, nextKeyframe [][]byte }{
		"both sets":              {[][]byte{newSPS, newPPS, idr}, [][]byte{newSPS, newPPS, idr}},
		"the PPS alone":          {[][]byte{newPPS, idr}, [][]byte{oldSPS, newPPS, idr}},
		"a second PPS":           {[][]byte{secondPPS, idr}, [][]byte{oldSPS, oldPPS, secondPPS, idr}},
		"the PPS within a group": {[][]byte{newPPS, slice}, [][]byte{oldSPS, idr}},
		"a stray within a group": {[][]byte{secondPPS, slice}, [][]byte{oldSPS, oldPPS, idr}},
	} {
		change := []byte{0x17, 1, 0, 0, 0}
		for _, unit := range c.picture {
			change = slices.Concat(change, []byte{0, 0, 0, byte(len(unit))}, unit)
		}
		_, packets, _ := play(slices.Concat(opening, ordinary, send(message.TypeVideo, late+66, change), send(message.TypeVideo, late+100, keyframe)))
		if got := slices.Collect(feed.Units(packets[len(packets)-1].Data)); !slices.EqualFunc(got, c.nextKeyframe, bytes.Equal) {
			t.Errorf("%s: the next keyframe has %x, want %x", name, got, c.nextKeyframe)
		}
	}
}
