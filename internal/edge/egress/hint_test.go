package egress

import (
	"testing"

	"spillway.example/spillway/internal/media/repair"
)

// A repair under the same index must be the same packet.
func TestAFrameKeepsItsHintWhateverFollows(t *testing.T) {
	var track DownTrack
	track.seq = 10
	track.Hint(2)
	track.seq = 20
	track.WithdrawHint()
	track.seq = 30
	track.Hint(4)
	for first, want := range map[repair.Seq]hint{9: {}, 10: {2, true}, 19: {2, true}, 20: {}, 29: {}, 30: {4, true}} {
		if got := track.hintOf(&sentFrame{first: first}); got != want {
			t.Errorf("the frame that began at %d carries %v", first, got)
		}
	}
}
