package media

import (
	"slices"
	"testing"
)

func TestALayersRankIsItsPlaceInTheWholePublication(t *testing.T) {
	for name, c := range map[string]struct {
		ladder []Rung
		want   []int
	}{
		"in any order":        {[]Rung{{H264, 720, 0, 3}, {H264, 180, 0, 3}, {H264, 360, 0, 3}}, []int{2, 0, 1}},
		"of one size":         {[]Rung{{H264, 720, 900, 0}, {H264, 720, 300, 0}}, []int{1, 0}},
		"with one unseen":     {[]Rung{{H264, 180, 0, 3}, {H264, 720, 0, 3}}, []int{1, 2}},
		"the top in AV1 too":  {[]Rung{{H264, 180, 0, 3}, {H264, 360, 0, 3}, {H264, 720, 0, 3}, {AV1, 720, 0, 1}}, []int{0, 1, 2, 2}},
		"the bottom in H.264": {[]Rung{{H264, 180, 0, 1}, {AV1, 360, 0, 2}, {AV1, 720, 0, 2}}, []int{0, 1, 2}},
		"almost of one size":  {[]Rung{{H265, 848 * 480, 0, 1}, {H264, 854 * 480, 0, 1}}, []int{0, 0}},
		"six sizes":           {[]Rung{{H264, 180, 0, 3}, {H264, 360, 0, 3}, {H264, 720, 0, 3}, {AV1, 270, 0, 3}, {AV1, 540, 0, 3}, {AV1, 1080, 0, 3}}, []int{0, 1, 2, 1, 1, 2}},
	} {
		if got := Ranks(c.ladder); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
