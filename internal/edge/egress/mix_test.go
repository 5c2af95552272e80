package egress

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/cut"
	"spillway.example/spillway/internal/rtc/gcm"
)

// source is one track of the Tidewater mix: a keyframe of eight deltas every 2 s, and sizes that stray by a quarter.
type source struct {
	track  DownTrack
	frames []*media.Frame
	every  time.Duration
	next   int
}

func newSource(random *rand.Rand, rate, fps, phase int) *source {
	s := &source{track: NewVideoTrack(withRTX), every: time.Second / time.Duration(fps)}
	for i := range 20 * fps {
		f := &media.Frame{Codec: media.H264, Key: i%(2*fps) == phase}
		size := float64(rate/4) / float64(2*fps+7) * (0.75 + random.Float64()/2)
		if f.Preamble = f.Key; f.Key {
			size, f.Payloads = 8*size, [][]byte{make([]byte, 30)}
		}
		for piece := range cut.Evenly(make([]byte, int(size)), media.MaxPayload) {
			f.Payloads = append(f.Payloads, piece)
		}
		s.frames = append(s.frames, f)
	}
	return s
}

// meter counts what a socket would send.
type meter struct{ sends, packets, wire, payload int }

func (m *meter) WriteRTP(packets []gcm.Packet) {
	const udpAndIP, mostBytes = 28, 65_000
	segment, count := 0, 0
	for i := range packets {
		size := packets[i].Size() + gcm.TagSize
		if size > segment || count == min(64, mostBytes/segment) {
			m.sends, segment, count = m.sends+1, size, 0
		}
		if count++; size < segment {
			segment = 0
		}
		m.packets, m.wire, m.payload = m.packets+1, m.wire+size+udpAndIP, m.payload+len(packets[i].Payload)
	}
}

// mixViewer watches the game, with its sound, and some casters.
type mixViewer struct {
	sources []*source
	account Account
	now     time.Duration
	random  *rand.Rand
}

func newMixViewer(casters int) *mixViewer {
	v := &mixViewer{random: rand.New(rand.NewPCG(1, 2))}
	v.sources = []*source{{track: NewAudioTrack(plainOpus, true), every: 20 * time.Millisecond, frames: []*media.Frame{frame(media.Audio, 240)}}}
	for i := range casters {
		v.sources = append(v.sources, newSource(v.random, 300_000, 30, 15*(i+1)))
	}
	v.sources = append(v.sources, newSource(v.random, 6_000_000, 60, 0))
	return v
}

// tick sends what has come in about so long.
func (v *mixViewer) tick(b *Batch, w Writer, after time.Duration) {
	v.now += after + time.Duration(v.random.IntN(3000))*time.Microsecond
	for _, s := range v.sources {
		for ; time.Duration(s.next)*s.every <= v.now; s.next++ {
			b.whole(&s.track, s.frames[s.next%len(s.frames)])
		}
	}
	b.Send(w, &v.account)
}

func BenchmarkATickOfTheMix(b *testing.B) {
	for _, casters := range []int{0, 3} {
		for _, tick := range []time.Duration{25, 50, 62, 100} {
			b.Run(fmt.Sprintf("%d casters, %d ms", casters, tick), func(b *testing.B) {
				var batch Batch
				var m meter
				v := newMixViewer(casters)
				for b.Loop() {
					v.tick(&batch, &m, tick*time.Millisecond)
				}
				b.ReportMetric(float64(m.sends)/v.now.Seconds(), "sends/s")
				b.ReportMetric(float64(m.wire)/float64(m.payload), "wire/byte")
			})
		}
	}
}

func TestTheMixStaysWithinItsSendsAndItsWireBytes(t *testing.T) {
	for casters, mostSends := range map[int]float64{0: 21, 3: 29} {
		var batch Batch
		var m meter
		v := newMixViewer(casters)
		for range 2000 {
			v.tick(&batch, &m, 50*time.Millisecond)
		}
		if sends, ratio := float64(m.sends)/v.now.Seconds(), float64(m.wire)/float64(m.payload); sends > mostSends || ratio > 1.15 {
			t.Errorf("with %d casters: %.1f sends a second, and %.3f bytes on the wire for each of payload", casters, sends, ratio)
		}
	}
}

func TestThinLayersTakeNoMoreSendsThanThickOnesIfBytesAreFree(t *testing.T) {
	sends := func(game int, padding Padding) int {
		var batch Batch
		var m meter
		v := newMixViewer(3)
		v.sources[len(v.sources)-1], v.account.Padding = newSource(v.random, game, 60, 0), padding
		for range 2000 {
			v.tick(&batch, &m, 66*time.Millisecond)
		}
		return m.sends
	}
	for _, game := range []int{600_000, 2_000_000} {
		if thick, thin, padded := sends(6_000_000, PadWithinBudget), sends(game, PadWithinBudget), sends(game, PadFreely); thin <= thick || padded > thick {
			t.Errorf("%d sends at the top; at %d bit/s %d, and %d with free padding", thick, game, thin, padded)
		}
	}
}

func TestWithoutPaddingTheMixCostsLittleMoreThanItsHeaders(t *testing.T) {
	for _, tick := range []time.Duration{4 * time.Millisecond, 48 * time.Millisecond} {
		var batch Batch
		var m meter
		v := newMixViewer(3)
		v.account.Padding = PadNothing
		for v.now < 20*time.Second {
			v.tick(&batch, &m, tick)
		}
		if ratio := float64(m.wire) / float64(m.payload); ratio > 1.075 {
			t.Errorf("at a tick of %v: %.3f bytes on the wire for each of payload", tick, ratio)
		}
	}
}

func TestALittlePaddingSavesManySendsAndKeepsToItsShare(t *testing.T) {
	measure := func(padding Padding) (m meter) {
		var batch Batch
		v := newMixViewer(3)
		v.account.Padding = padding
		for v.now < 20*time.Second {
			v.tick(&batch, &m, 40*time.Millisecond)
		}
		return m
	}
	bare := measure(PadNothing)
	for percent, mostSends := range map[Padding]float64{1: 0.7, 4: 0.4} {
		m := measure(percent)
		if sends, wire := float64(m.sends)/float64(bare.sends), float64(m.wire)/float64(bare.wire); sends > mostSends || wire > 1+float64(percent)/100 {
			t.Errorf("with %d%%: %.2f times the sends, and %.3f times the bytes", percent, sends, wire)
		}
	}
}
