package origin

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/media"
)

// speak sends count Opus packets beside the rig's video, in place of its own audio.
func speak(t *testing.T, count int, every time.Duration, packet []byte, timestamp func(n int) int) *rig {
	r := newRig(t, 360)
	r.lose = func(p *rtp.Packet) bool { return p.PayloadType == audioType }
	for n := range count {
		r.run(every)
		r.sender.receiveRTP(r.now, &rtp.Header{PayloadType: audioType, SSRC: audioSSRC, SequenceNumber: uint16(n), Timestamp: uint32(timestamp(n))}, packet)
	}
	return r
}

func TestUnevenAudioTimestampsAreWarnedOf(t *testing.T) {
	for name, test := range map[string]struct {
		timestamp func(n int) int
		want      []Problem
	}{
		"counted":                    {func(n int) int { return 960 * n }, nil},
		"with a packet left out":     {func(n int) int { return 960 * (n + n/30) }, nil},
		"corrected for drift":        {func(n int) int { return 960*n - n/110*7 }, nil},
		"rounded to milliseconds":    {func(n int) int { return 960*n + []int{0, -17, -33}[n%3] }, []Problem{UnevenAudio}},
		"by a clock that runs slow":  {func(n int) int { return 959 * n }, []Problem{UnevenAudio}},
		"that overlap once a second": {func(n int) int { return 960*n - n/50*120 }, []Problem{UnevenAudio}},
	} {
		t.Run(name, func(t *testing.T) { speak(t, 700, frameTime, []byte{0xfc}, test.timestamp).wantProblems(test.want...) })
	}
}

// That is 60 ms at 160 kbit/s.
func TestAnOpusPacketThatFitsNoViewersDatagramGoesOnAsItsFrames(t *testing.T) {
	r := speak(t, 50, 3*frameTime, slices.Concat([]byte{0xff, 3}, bytes.Repeat([]byte{7}, 1200)), func(n int) int { return 2880 * n })
	frames := r.frames[media.Audio]
	if r.wantProblems(); len(frames) < 120 {
		t.Fatalf("%d frames of 150 came", len(frames))
	}
	for i := len(frames) - 60; i < len(frames); i++ {
		if step := frames[i].Position - frames[i-1].Position; step != media.Ticks(frameTime) || frames[i].Size() != 401 {
			t.Fatalf("frame %d has %d bytes, %d ticks after the last", i, frames[i].Size(), step)
		}
	}
}
