package origin

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

func TestTheOldestSignOffMakesRoomForANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, stream := signOffs{}, func(i int) media.StreamID { return media.StreamID{Broadcast: "cup", Stream: strconv.Itoa(i)} }
		for i := range MaxSenders + 1 {
			left := &sender{stream: stream(i)}
			left.snapshot.Store(&SenderStats{State: signal.OnAir, placedAt: mono.Now()})
			all.note(left)
			time.Sleep(time.Millisecond)
		}
		if first, last := all[stream(0)], all[stream(MaxSenders)]; len(all) != MaxSenders || !first.At.IsZero() || last.At.IsZero() {
			t.Errorf("of %d sign-offs, the first is %v and the last %v", len(all), first, last)
		}
	})
}

func TestASenderThatLeftAPausedOriginHasNotSignedOff(t *testing.T) {
	all, left := signOffs{}, new(sender)
	left.snapshot.Store(&SenderStats{State: signal.OnAir, placedAt: mono.Now().Add(-2 * time.Second)})
	if all.note(left); len(all) > 0 {
		t.Error("its goodbye counts as an end on purpose")
	}
}
