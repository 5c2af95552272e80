package egress

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/offer"
)

// A repair must equal what it repairs, also once a session has sent more packets than 32 bits count.
func TestHistoryFindsFramesAcrossTheWrapOfItsNumbers(t *testing.T) {
	const packets, start = 7, repair.Seq(1<<32 - 1000)
	h := history{historyRing: new(historyRing)}
	var sent []sentFrame
	for i := range 2 * historyFrames {
		sent = append(sent, sentFrame{new(media.Frame), start + repair.Seq(i*packets), uint32(i), playoutDelay{}})
		h.add(sent[i])
	}
	for i, want := range sent {
		first := want.first
		if i < historyFrames {
			want = sentFrame{}
		}
		for seq := first; seq < first+packets; seq++ {
			if got := h.find(seq); got != want {
				t.Fatalf("packet %d: got %+v, want %+v", seq, got, want)
			}
		}
	}
}

func TestAVideoTracksHistoryTakesTwoKilobytes(t *testing.T) {
	var l DownTrack
	if bytes := testkit.BytesPerRun(1000, func() { l = NewVideoTrack(offer.Line{}) }); bytes > 2100 || !l.video() {
		t.Errorf("it takes %d bytes", bytes)
	}
}
