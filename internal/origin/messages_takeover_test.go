package origin

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

func TestEveryKeyframeAtWhichViewersMayEnterHasTheOwedMessages(t *testing.T) {
	s, now := &sender{messages: new(messageLog)}, mono.Now().Add(time.Minute)
	for serial := range uint64(3) {
		s.messages.add(timed.Entry{Message: timed.Message{Serial: serial + 1}, At: now})
	}
	for i, want := range []int{3, 3, 3, 1} {
		frame := &media.Frame{Codec: media.H264, Key: true, Position: media.Position(2*i) * media.Second}
		if s.writeMessages(now.Add(time.Duration(2*i)*time.Second), frame); len(frame.Payloads) != want {
			t.Errorf("keyframe %d has %d messages, want %d", i, len(frame.Payloads), want)
		}
		s.orders.Settled = 1
	}
}
