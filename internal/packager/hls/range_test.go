package hls

import (
	"regexp"
	"testing"

	"spillway.example/spillway/internal/packager/cmaf"
)

func TestAnIndexStatesTheRangeOfHDRVideo(t *testing.T) {
	for transfer, want := range map[uint8]string{0: "", 1: "", 16: "VIDEO-RANGE=PQ", 18: "VIDEO-RANGE=HLG"} {
		index := Index([]Offer{{Init: &cmaf.Init{Transfer: transfer}}, {Rendition: Opus, Init: cmaf.OpusInit}}, func(Offer) string { return "a.m3u8" })
		if got := regexp.MustCompile(`VIDEO-RANGE=\w*`).Find(index); string(got) != want {
			t.Errorf("the transfer function %d gives %s", transfer, index)
		}
	}
}
