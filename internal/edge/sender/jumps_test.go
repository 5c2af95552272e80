package sender

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/offer"
)

// The session's own count is forgotten while a track rests, and a lease may tell of the track's waking before it tells of that count.
func TestATracksJumpsAreCountedThroughItsRests(t *testing.T) {
	offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line, redLine})))
	tx := newSender(newEdge(), request("game"), offered)
	first := tx.streams[0].sound.track.Numbers().Next
	for takeover, rests := range []bool{false, false, true, false, true, true, false} {
		tx.link, tx.streams[0].sound.rests = fastLink(), true
		tx.ForgetJumps()
		tx.streams[0].sound.rests = rests
		m := backup.Migration{State: tx.Snapshot(NoCut, Limits{}, 0), Failures: 1, StoppedAt: mono.Start}
		tx = newSender(newEdge(), request("game"), offered)
		tx.Restore(m)
		if skipped := tx.streams[0].sound.track.Numbers().Next - first; !rests && int(tx.Jumps()) != int(skipped/lease.Jump) {
			t.Errorf("after takeover %d, the audio has skipped %d indexes, and %d jumps are counted", takeover+1, skipped, tx.Jumps())
		}
	}
}
