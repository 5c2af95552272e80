package origin

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// Its uplink stands still for 4 s, and from then on holds every packet for as long.
func TestASenderThatStaysBehindCanSoonGoOnAir(t *testing.T) {
	d, behind := &dated{rig: newRig(t, 720)}, 4*time.Second
	d.run(11900 * time.Millisecond)
	d.state, d.sender.publication = signal.Starting, d
	if d.slowPath(&behind)(behind + 10*time.Second); d.told.Behind {
		t.Error("it makes no bid, though its pictures have come steadily for 10 s")
	}
	if !d.told.Late || (d.oldest-behind).Abs() > time.Second/4 {
		t.Errorf("it is said to be late: %t, and its pictures to be %v old", d.told.Late, d.oldest)
	}
}
