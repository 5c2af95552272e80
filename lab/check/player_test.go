package check_test

import (
	"testing"
	"time"

	"spillway.example/spillway/lab/synth"
)

func TestThePlayerBuffersForAsLongAsItIsAskedTo(t *testing.T) {
	const held = 150 * time.Millisecond
	for name, c := range map[string]struct {
		first, later []byte
		frozen       time.Duration
		missed       string
	}{
		"60 ms":           {[]byte{0x00, 0x60, 0x32}, nil, 90 * time.Millisecond, ""},
		"60 ms, then 200": {[]byte{0x00, 0x60, 0x32}, []byte{0x01, 0x40, 0x32}, 140 * time.Millisecond, ""},
		"300 ms":          {[]byte{0x01, 0xe0, 0x32}, nil, 0, ""},
		"2 s":             {[]byte{0x0c, 0x80, 0xc8}, nil, 0, "playout_p50"},
	} {
		w := newWorld()
		g := w.seat()
		g.PlayoutDelay(when(0), 0, c.first)
		g.play(high, 0, 50).PlayoutDelay(when(50), 0, c.later)
		g.play(high, 50, 100)
		for n := 100; n < lastFrame; n++ {
			g.delay = trip + max(0, held-time.Duration(n-100)*frameTime)
			g.play(high, n, n+1)
		}
		if v := w.judge(); v.Timeline.Groups["all"].Frozen != c.frozen || broken(v) != c.missed {
			t.Errorf("%s: frozen for %v, want %v; it missed %q", name, v.Timeline.Groups["all"].Frozen, c.frozen, broken(v))
		}
	}
}

func TestLostAudioIsCountedApartFromOutages(t *testing.T) {
	for name, c := range map[string]struct {
		lost   func(n int) bool
		share  float64
		missed string
	}{
		"one in 300":           {func(n int) bool { return n%300 == 7 }, 5.0 / 1499, ""},
		"one in 50":            {func(n int) bool { return n%50 == 7 }, 30.0 / 1499, "audio_lost"},
		"at a migration":       {func(n int) bool { return n/10 == 100 }, 0, ""},
		"at a new publication": {func(n int) bool { return n/10 == 129 }, 0, ""},
		"an outage":            {func(n int) bool { return n/25 == 7 }, 0, ""},
	} {
		w := newWorld()
		w.sender.Audio = 1000
		g := w.seat()
		publication := synth.Truth{Publication: 1}.Publication
		for n := range 5 * lastFrame {
			if n == 1295 && c.lost(n) {
				publication++
			}
			if n == 1005 && c.lost(n) {
				g.Migrated(when(n/5), "edge-2")
			}
			if !c.lost(n) {
				g.Audio(when(n/5), 0, synth.AppendAudio(nil, synth.Truth{Stream: synth.TagOf(stream), Publication: publication, Frame: uint32(n), Sent: when(n / 5)}, 100))
			}
			if n%5 == 4 {
				g.play(high, n/5, n/5+1)
			}
		}
		if v := w.judge(); figure(t, v, "audio_lost") != c.share || broken(v) != c.missed {
			t.Errorf("%s: %v is lost, want %v; it missed %q", name, figure(t, v, "audio_lost"), c.share, broken(v))
		}
	}
}
