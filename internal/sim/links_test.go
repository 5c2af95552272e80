package sim

import (
	"bytes"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/lab/link"
)

func init() {
	schedules["lossy-audio"] = schedule{lossyAudio, 20}
}

// lastMile puts the lab's model of a link on a viewer's media. The delay stays that of the viewer's machine.
type lastMile struct {
	viewer   *watcher
	up, down link.Model
}

func (v *watcher) behind(settings link.Settings) *lastMile {
	seed := v.world.random.Uint64()
	m := &lastMile{v, link.NewModel(settings, link.Up, seed), link.NewModel(settings, link.Down, seed)}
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
	}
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
