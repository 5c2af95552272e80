package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallerThatFallsBehindSkipsToAKeyframeOfTheLastFourSeconds(t *testing.T) {
	for _, c := range []struct {
		rate, group, first int // first is -1 if a keyframe must be asked for
	}{{30, 60, 240}, {5, 15, 45}, {120, 120, 960}, {30, 1000, -1}} {
		synctest.Test(t, func(t *testing.T) {
			asked := 0
			q := newFrameQueue(func(string) { asked++ })
			for number := range 12 * c.rate {
				q.put(Frame{Stream: "game", Codec: "VP8", Key: number%c.group == 0, Timestamp: uint32(number), Data: []byte{1}})
				time.Sleep(time.Second / time.Duration(c.rate))
			}
			frame, ok := q.take()
			if c.first < 0 && (ok || asked != 1) || c.first >= 0 && (int(frame.Timestamp) != c.first || int(q.skips()) != c.first || asked != 0) {
				t.Errorf("%+v: got frame %d, after %d skips and %d requests", c, frame.Timestamp, q.skips(), asked)
			}
		})
	}
}

func TestACallerThatPlaysSoundInRealTimeGetsItsPictureBackAfterAStall(t *testing.T) {
	t.Run("picture first", func(t *testing.T) { playAfterAStall(t, false) })
	t.Run("sound first", func(t *testing.T) { playAfterAStall(t, true) })
}

func playAfterAStall(t *testing.T, soundFirst bool) {
	synctest.Test(t, func(t *testing.T) {
		asked, keyDue := map[string]int{}, true
		q := newFrameQueue(func(stream string) { asked[stream]++; keyDue = true })
		q.put(Frame{Stream: "ended", Codec: "VP8", Key: true, Data: []byte{1}})
		pictures := 0
		for step := range 1000 {
			first, second := Frame{Stream: "game", Codec: "VP8", Key: keyDue, Data: []byte{1}}, Frame{Stream: "game", Codec: "opus", Key: true, Data: []byte{1}}
			if soundFirst {
				first, second = second, first
			}
			q.put(first)
			q.put(second)
			keyDue = false
			time.Sleep(20 * time.Millisecond)
			for step >= 250 { // one packet of sound a step
				frame, ok := q.take()
				if !ok || frame.Audio() {
					break
				}
				pictures++
			}
		}
		if pictures < 500 || asked["game"] != 1 || asked["ended"] != 0 {
			t.Errorf("%d pictures, after the requests %v", pictures, asked)
		}
	})
}
