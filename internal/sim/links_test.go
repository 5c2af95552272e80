package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/lab/link"
)

func init() {
	schedules["lossy-audio"] = schedule{lossyAudio, 20}
	schedules["mobile-links"] = schedule{mobileLinks(2 * time.Second), 20}
	schedules["mobile-links-strict"] = schedule{mobileLinks(furthestLag), 0}
	knownIssues["a-mobile-viewer-runs-late"] = knownIssue{"mobile-links-strict", `a frame came over 1s late`, 1, 30}
}

// lastMile puts the lab's model of a link on a viewer's media. The delay stays that of the viewer's machine.
type lastMile struct {
	viewer   *watcher
	up, down link.Model
	lostAt   time.Duration // the latest repair on its way to the viewer
}

func (v *watcher) behind(settings link.Settings) *lastMile {
	seed := v.world.random.Uint64()
	m := &lastMile{viewer: v, up: link.NewModel(settings, link.Up, seed), down: link.NewModel(settings, link.Down, seed)}
	v.bearsOut = func(reason string) bool {
		return reason == dial.PacketLoss && m.lostAt != 0 && len(v.framesIn(since(m.lostAt))) == 0
	}
	v.wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
		w := &modelledWire{mile: m, receiver: receiver}
		w.Wire = open(w)
		return w
	}
	return m
}

func (m *lastMile) set(settings link.Settings) {
	m.up.Set(settings)
	m.down.Set(settings)
}

func (m *lastMile) carry(way *link.Model, datagram []byte, deliver func(mono.Time, []byte)) {
	if arrival, copies := way.Send(mono.Now(), len(datagram)); copies > 0 {
		kept := bytes.Clone(datagram)
		m.viewer.world.network.At(arrival, func() { m.viewer.do(func(now mono.Time) { deliver(now, kept) }) })
	} else if way == &m.down && m.isRepair(datagram) {
		m.lostAt = now()
	}
}

// isRepair reports whether a datagram is a retransmission of video. SRTP leaves the header readable, and a probe is padding.
func (m *lastMile) isRepair(datagram []byte) bool {
	var header rtp.Header
	_, err := header.Unmarshal(datagram)
	return err == nil && !header.Padding && header.SSRC == m.viewer.answer.Lines[0].Source.RTX
}

type modelledWire struct {
	dial.Wire
	mile     *lastMile
	receiver dial.Receiver
	closed   bool
}

func (w *modelledWire) Send(to transport.Candidate, datagram []byte) {
	w.mile.carry(&w.mile.up, datagram, func(_ mono.Time, kept []byte) {
		if !w.closed {
			w.Wire.Send(to, kept)
		}
	})
}

func (w *modelledWire) Receive(_ mono.Time, from transport.Candidate, datagram []byte) {
	w.mile.carry(&w.mile.down, datagram, func(now mono.Time, kept []byte) {
		if !w.closed {
			w.receiver.Receive(now, from, kept)
		}
	})
}

func (w *modelledWire) Close() {
	w.closed = true
	w.Wire.Close()
}

// lossyAudio has some viewers' links lose packets for a while. Their audio must survive, and cost more only meanwhile.
func lossyAudio(w *world) {
	l := twoEdges(stream{frameRate: 30, bitrates: [...]int{150_000, 300_000, 600_000}}, 0, simnet.Path{})
	l.sound, l.soundBytes, l.viewerPath.Loss = true, between(w, 160, 320), 0
	w.start(l)
	crowd := w.arrive(8, time.Second)
	var miles []*lastMile
	lossy := crowd[1:4] // a witness may lose nothing
	for _, v := range lossy {
		miles = append(miles, v.behind(link.Settings{}))
	}
	// measure returns the share of the audio that is lost, and the bit/s that a viewer is sent.
	measure := func(settings link.Settings, settle, length time.Duration) (lost, rate float64) {
		sent := func() (bytes float64) {
			for _, m := range miles {
				bytes += float64(m.down.Counters().Bytes)
			}
			return bytes
		}
		heard := func() (packets, due int) {
			for _, v := range lossy {
				packets, due = packets+len(v.sounds), due+int(v.sounds[len(v.sounds)-1].number)
			}
			return packets, due
		}
		for _, m := range miles {
			m.set(settings)
		}
		time.Sleep(settle)
		bytes := sent()
		packetsBefore, dueBefore := heard()
		time.Sleep(length)
		packets, due := heard()
		lost, rate = 1-float64(packets-packetsBefore)/float64(due-dueBefore), 8*(sent()-bytes)/length.Seconds()/float64(len(miles))
		w.step("at %v loss in bursts of %v, %.2f%% of the audio was lost, of %.0f bit/s", settings.Loss, settings.Burst, 100*lost, rate)
		return lost, rate
	}
	_, before := measure(link.Settings{}, 8*time.Second, 2*groupLength)
	if lost, _ := measure(oneOf(w, link.Settings{Loss: 0.05}, link.Settings{Loss: 0.02, Burst: 4}), 5*time.Second, 40*time.Second); lost > 0.005 {
		w.failf("%.2f%% of the audio was lost", 100*lost)
	}
	oneCopy := float64(8 * 50 * l.soundBytes)
	if _, after := measure(link.Settings{}, 22*time.Second, 2*groupLength); after > before+oneCopy/2 {
		w.failf("a viewer is sent %.0f bit/s after the loss has ended, and was sent %.0f before it", after, before)
	}
}

// mobileLinks draws slow, lossy links with deep queues. Each carries the lowest layer, at its slowest with a third to spare.
// No frame may be later than furthest, once a viewer has settled.
func mobileLinks(furthest time.Duration) func(*world) {
	return func(w *world) {
		lowest := between(w, 150_000, 500_000)
		l := twoEdges(stream{frameRate: oneOf(w, 15, 30), keyRatio: between(w, 4, 10), bitrates: [...]int{lowest, 5 * lowest / 2, 6 * lowest}}, 0, simnet.Path{})
		l.sound, l.soundBytes, l.viewerPath = true, 80, simnet.Path{Delay: between(w, 30*time.Millisecond, 120*time.Millisecond)}
		w.start(l)
		crowd := w.arrive(12, 4*time.Second).where(func(v *watcher) bool { return v.id%4 != 0 }) // the others are witnesses
		for _, v := range crowd {
			settings := link.Settings{
				Rate: link.Rate(between(w, 1.33, 3) * float64(lowest+100_000)), Swing: oneOf(w, 1, between(w, 1.0, 8)), Queue: between(w, 500*time.Millisecond, 3*time.Second),
				Jitter: between(w, 5*time.Millisecond, 50*time.Millisecond), Stall: between(w, 0, 250*time.Millisecond),
				Loss: link.Share(between(w, 0.005, 0.05)), Burst: between(w, 1.0, 4),
			}
			w.step("viewer %d has %+v", v.id, settings)
			v.behind(settings)
			v.browser = oneOf(w, true, true, false)
		}
		time.Sleep(45 * time.Second)
		w.expect(crowd, 0, fmt.Sprintf("a frame came over %v late", furthest), func(v *watcher) bool {
			return slices.ContainsFunc(v.framesIn(since(v.came+10*time.Second)), func(f shown) bool {
				return f.at-time.Duration(f.number)*l.stream.interval()-l.viewerPath.Delay > furthest
			})
		})
	}
}
