package check

import "testing"

func TestAnAudioGapHasTheThresholdOfItsVideoUnlessItHasItsOwn(t *testing.T) {
	missed := func(limits Thresholds) bool {
		figures := limits.apply(map[string]float64{"drain_gap_p99": 100, "drain_audio_gap_p99": 1500})
		return figures[len(figures)-1].Missed
	}
	if !missed(Thresholds{"drain_gap_p99": {Value: 1000}}) {
		t.Error("a long audio gap passes beside a short one in the video")
	}
	if missed(Thresholds{"drain_gap_p99": {Value: 1000}, "drain_audio_gap_p99": {Value: 2000}}) || missed(Thresholds{}) {
		t.Error("it is held to a threshold that it does not have")
	}
}
