package feed

import (
	"bytes"
	"testing"
)

func TestAHeaderMarksAnEntryPointOnlyBesideAnIntraPicture(t *testing.T) {
	sps, pps, idr := []byte{0x67, 0x42, 0, 0x1e, 0x80}, []byte{0x68, 0xce}, []byte{0x65, 0x88}
	intra, predicted, laterPredicted := []byte{0x41, 0b1_0001000, 0x80}, []byte{0x41, 0b1_00110_10}, []byte{0x41, 0b010_1_1000}
	recovery := []byte{0x06, 1, 1, 0x10, 6, 1, 0x84, 0x80} // behind another message
	sequence, pictureI, pictureP := []byte{0xb3, 0x14}, []byte{0, 0, 0x0f}, []byte{0, 0, 0x57}
	for name, c := range map[string]struct {
		codec  Codec
		units  [][]byte
		enters bool
	}{
		"IDR":                       {H264, [][]byte{idr}, true},
		"open group":                {H264, [][]byte{sps, pps, intra}, true},
		"two fields":                {H264, [][]byte{sps, pps, intra, predicted}, true},
		"intra refresh":             {H264, [][]byte{sps, pps, recovery, predicted}, true},
		"repeated sets":             {H264, [][]byte{sps, pps, predicted}, false},
		"one intra slice":           {H264, [][]byte{sps, pps, intra, laterPredicted}, false},
		"no sets":                   {H264, [][]byte{intra}, false},
		"MPEG-2":                    {MPEG2Video, [][]byte{sequence, pictureI}, true},
		"MPEG-2's repeated headers": {MPEG2Video, [][]byte{sequence, pictureP}, false},
	} {
		if picture := bytes.Join(append([][]byte{nil}, c.units...), []byte{0, 0, 1}); IsEntryPoint(c.codec, picture) != c.enters {
			t.Errorf("%s: the answer should be %v", name, c.enters)
		}
	}
}
