package h264

import (
	"os/exec"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/synth"
)

func TestRealStreamsDecodeTheSameWithoutTheirMiddleLevel(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil && !testkit.Full() {
		t.Skip("ffmpeg is not installed")
	}
	video := testkit.Must(synth.NewVideo(synth.VideoConfig{Height: 180, Slices: 2, Middle: true}))
	sps, pps := video.ParameterSets()
	var lab [][][]byte
	for n := range uint32(620) { // frame_num wraps at the 512th
		units, _ := video.Encode(synth.Shot{Frame: n, Key: n == 600, Disposable: true, Middle: true, Bytes: 300 + 3000*int(n/50%2)})
		lab = append(lab, split(nil, annexB(append([][]byte{sps, pps}, units...)...)))
	}
	for name, pictures := range map[string][][][]byte{"Chromium": accessUnits("testdata/chromium-L1T3.h264"), "the lab": lab} {
		var frames []*media.Frame
		var coded [][]byte
		r := NewRecutter(nil)
		for _, units := range pictures {
			frame := mustRecut(t, r, sent(units...))
			frames, coded = append(frames, frame), append(coded, testkit.Must(unpack(nil, frame.Payloads)))
		}
		const unproven = 4
		if _, middle := testkit.CountLevels(frames); middle > len(frames)/4 || middle < len(frames)/4-unproven {
			t.Errorf("%s: %d of %d frames are of the middle level", name, middle, len(frames))
		}
		all := decode(t, slices.Concat(coded...))
		for _, kept := range testkit.Thinnings(frames) {
			if !slices.Equal(decode(t, slices.Concat(testkit.Pick(coded, kept)...)), testkit.Pick(all, kept)) {
				t.Errorf("%s: other pictures come from the frames %v", name, kept)
			}
		}
	}
}

func TestAPictureThatMayNeedAMiddleOneSaysSo(t *testing.T) {
	const pastMiddle = "0 1 1 010 00100 0" // the list begins with the reference before last
	for name, c := range map[string]struct {
		gapsAllowed int
		rest        string // of the base picture's header
		middle      bool
		reach       uint8
	}{
		"it passes the middle one by": {1, pastMiddle, true, 0},
		"the default list":            {1, "0 0 0", true, 1},
		"a list of two":               {1, "1 010 1 1 010 00100 0", true, 1},
		"a long-term reference":       {1, "0 1 011 1 00100 0", true, 7},
		"its own marking":             {1, "0 1 1 010 00100 1 1", true, 7},
		"no gaps are allowed":         {0, "0 0 0", false, 0},
	} {
		r := proven(t, c.gapsAllowed, false)
		var middle, base *media.Frame
		for number := 5; number < 13; number += 2 {
			rest := pastMiddle
			if number == 11 {
				rest = c.rest
			}
			middle = mustRecut(t, r, sent(written(0x21, "1 1 1 %08b 0 0 0 1 011", number)))
			base = mustRecut(t, r, sent(written(0x61, "1 1 1 %08b %s 1 011", number+1, rest)))
		}
		if middle.Middle != c.middle || base.Middle || base.Reach != c.reach {
			t.Errorf("%s: the middle picture is marked %v, and the next reaches %d back", name, middle.Middle, base.Reach)
		}
	}
}
