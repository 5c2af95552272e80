package sender

import (
	"testing"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/ntp"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/offer"
)

// testify has the viewer report that it has all its video, and a sender report of a generation from a second ago.
func testify(tx *Sender, e lease.Generation) {
	last := uint32(tx.main().video.Numbers().Next - 1)
	tx.noteTestimony(mono.Start, &rtcp.ReceptionReport{LastSenderReport: ntp.Middle(e.Mark(1 << 32)), LastSequenceNumber: last, Delay: 1 << 16})
}

func newWitness() *Sender {
	return newSender(newEdge(), request(game.Stream), &offer.Viewer{Video: make([]offer.Line, 1)})
}

// Its backup would never be backed, and would end the session with its probation.
func TestAViewerWhoseVideoIsPausedIsNoWitness(t *testing.T) {
	tx := newWitness()
	if testify(tx, 0); !tx.HasWitness() {
		t.Fatal("a viewer who reports is no witness")
	}
	if tx.main().paused = true; tx.HasWitness() {
		t.Error("it still is while paused")
	}
}

func TestAReportShowsAnotherEdgesAppeal(t *testing.T) {
	tx := newWitness()
	if _, known := tx.Contested(); known {
		t.Error("that is known before any report")
	}
	for e, want := range []bool{false, true} {
		testify(tx, lease.Generation(e))
		if contested, known := tx.Contested(); contested != want || !known {
			t.Errorf("generation %d: contested %v, known %v", e, contested, known)
		}
	}
}
