package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/lab/link"
)

func TestAPausedLineKeepsTheRoomOfItsLowestLayerAndNoFrames(t *testing.T) {
	t.Parallel()
	var playing, paused overload.Viewer
	var kept int
	sitting{cameras: []camera{fullGame}, link: link.Settings{Delay: 20 * ms}, length: 25 * time.Second}.play(1, func(r *theatre) {
		if r.now.Sub(r.joinedAt) < 8*time.Second {
			playing = r.v.Sample(true)
			return
		}
		testkit.Must(r.v.Choose(signal.Choice{Pause: []bool{true}}))
		frames, _ := r.v.streams[0].video.Latest(1)
		paused, kept = r.v.Sample(true), len(frames)
	})
	lowest := playing.Demand[overload.Bottom].Bits
	for steps, demand := range paused.Demand {
		if demand.Bits < 0.8*lowest || demand.Bits > 1.2*lowest {
			t.Errorf("%d steps down it would take %.0f bit/s, and its lowest layer takes %.0f", steps, demand.Bits, lowest)
		}
	}
	if paused.Sending.Bits > lowest/2 || kept > 0 {
		t.Errorf("it is sent %.0f bit/s, and keeps %d frames", paused.Sending.Bits, kept)
	}
}

// An edge of release 0.7.1 forgets the lines that were added. Adding one again would use its SSRCs, and perhaps its indexes, a second time.
func TestASessionThatHasBeenAtAnOlderEdgeAddsNoLine(t *testing.T) {
	t.Parallel()
	for _, keeps := range []bool{true, false} {
		asked := request("game")
		asked.Follows, asked.Open = true, true
		tx := newSender(newEdge(), asked, &offer.Viewer{Video: make([]offer.Line, 1)})
		tx.Restore(backup.Migration{State: backup.State{Streams: make([]backup.Stream, 1), KeepsLines: keeps}})
		if change, err := tx.Choose(signal.Choice{Streams: []string{"game", "cam"}}); (err == nil) != keeps || (change == Outdated) != keeps {
			t.Errorf("with KeepsLines %v, adding a line gave %v and %v", keeps, change, err)
		}
	}
}
