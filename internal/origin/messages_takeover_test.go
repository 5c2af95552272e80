package origin

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

func TestTheElectionsOrdersDecideWhichKeyframesHaveTheOwedMessages(t *testing.T) {
	for trail, want := range map[time.Duration][]int{0: {3, 3, 3, 3, 3, 3, 3, 1}, 2 * time.Second: {3, 3, 3, 3, 3, 3, 3, 3, 3, 1}} {
		var c carrier
		c.join(new(timed.Stream), timed.Message{})
		for serial := range uint64(3) {
			c.stream.Add(timed.Entry{Message: timed.Message{Serial: serial + 1}})
		}
		now, orders := mono.Time(time.Hour), election.Orders{State: signal.StandingBy, Trail: trail}
		var got []int
		for second := range want {
			frame := &media.Frame{Codec: media.H264, Key: true, Position: media.Position(second) * media.Second}
			c.follow(&orders)
			c.write(now, frame)
			got = append(got, len(frame.Payloads))
			now, orders = now.Add(time.Second), election.Orders{State: signal.OnAir, Taken: frame.Position}
		}
		if !slices.Equal(got, want) {
			t.Errorf("with a trail of %v, the keyframes have %v messages, not %v", trail, got, want)
		}
	}
}
