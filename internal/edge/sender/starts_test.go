package sender

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec/vp8"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/lab/link"
)

var startTrials = flag.Int("starts", 4000, "how many starts to try on each kind of lossy link")

// A mover may wait 2 s for its keyframe, so that keyframe must not be wasted. The sender here
// makes no other for much longer, so a start that falls back on the next one fails.
func TestNoStartIsLostToBurstsOfLoss(t *testing.T) {
	testkit.Slow(t)
	for name, c := range map[string]struct {
		loss    link.Settings
		slowest time.Duration // of 99.9% of the starts
	}{
		"2% in fours":  {link.Settings{Loss: 0.02, Burst: 4}, time.Second},
		"10% in twos":  {link.Settings{Loss: 0.10, Burst: 2}, 1500 * time.Millisecond},
		"10% in fours": {link.Settings{Loss: 0.10, Burst: 4}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.loss.Delay = 20 * time.Millisecond
			var waits []time.Duration
			var lost []uint64
			for seed := range uint64(*startTrials) {
				wait, ok := newTrial(t, seed, c.loss, trialOffer).run()
				if waits = append(waits, wait); !ok {
					lost = append(lost, seed)
				}
			}
			slices.Sort(waits)
			n := len(waits)
			t.Logf("p99 %v, p99.9 %v, longest %v; %d of %d lost", waits[n*99/100], waits[n*999/1000], waits[n-1], len(lost), n)
			// At a tenth, a burst now and then takes one packet and all its repairs.
			if len(lost) > 0 && c.loss.Loss < 0.1 || waits[n*999/1000] > c.slowest {
				t.Errorf("too slow; no picture came with seeds %v", lost[:min(len(lost), 10)])
			}
		})
	}
}

// On a long path, requests that were sent before a keyframe came arrive after it has left. A trial fails if a frame comes twice.
func TestNoFrameIsSentAgainOnAGuessWhateverTheBrowser(t *testing.T) {
	firefox := *trialOffer
	firefox.Firefox = true
	for seed := range uint64(300) {
		delay := time.Duration(1+seed%10) * 25 * time.Millisecond
		newTrial(t, seed, link.Settings{Delay: delay, Loss: 0.02, Burst: 4}, &firefox).run()
	}
}

// A report that a packet is missing is no proof that it will not come.
func TestAFirstPacketThatIsOnlyLateRepeatsNoFrame(t *testing.T) {
	for seed := range uint64(300) {
		r := newTrial(t, seed, link.Settings{Delay: time.Duration(1+seed%10) * 20 * time.Millisecond}, trialOffer)
		r.headLate = time.Duration(100+seed*2) * time.Millisecond
		if _, ok := r.run(); !ok {
			t.Errorf("seed %d: no picture came", seed)
		}
	}
}

// A browser that times the resent frames would stand for seconds, and one that is left without a buffer would show no repair in time.
func TestABrowserPlaysAResentStartWithoutItsBufferAndThenGetsItBack(t *testing.T) {
	line := trialLine
	line.Extensions = []string{dial.TransportCCURI, playoutDelayURI}
	browser := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{line})))
	for seed := range uint64(100) {
		lost := int(seed % 25)
		settings := link.Settings{Delay: 20 * time.Millisecond, Only: link.Down}
		for i := range lost {
			settings.Drop = append(settings.Drop, trialHandshake+1+i)
		}
		r := newTrial(t, seed, settings, browser)
		r.delayID, r.secondKey, r.tail = browser.Video[0].PlayoutDelay, 0, longestUnbuffered+trialLimit
		wait, _ := r.run()
		var delays []string
		for _, d := range r.delays {
			delays = append(delays, d.value)
		}
		const none, usual = "\x00\x00\x00", "\x01\x40\x32"
		switch {
		case lost == 0 && !slices.Equal(delays, []string{usual}):
			t.Errorf("seed %d lost nothing, and had the delays %x", seed, delays)
		case lost > 0 && (!slices.Equal(delays, []string{none, usual}) || r.delays[1].at.Sub(r.delays[0].at) < 5*wait):
			t.Errorf("seed %d had its picture after %v, and the delays %x at %v", seed, wait, delays, r.delays)
		}
	}
}

// A browser that times frames which came after their successors would stand for seconds, so it must know before they come.
func TestABrowserWhoseStartIsOvertakenPlaysWithoutItsBufferAndThenGetsItBack(t *testing.T) {
	line := trialLine
	line.Extensions = []string{dial.TransportCCURI, playoutDelayURI}
	browser := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{line})))
	for seed := range uint64(50) {
		late := time.Duration(300+2*seed) * time.Millisecond
		r := newTrial(t, seed, link.Settings{Delay: 20 * time.Millisecond}, browser)
		r.delayID, r.secondKey, r.tail, r.headLate = browser.Video[0].PlayoutDelay, 0, longestUnbuffered+trialLimit, late
		r.frameTime, r.reportEvery, r.newDeltasOnly = 35*time.Millisecond, 60*time.Millisecond, true
		r.run()
		const none, usual = "\x00\x00\x00", "\x01\x40\x32"
		if d := r.delays; len(d) != 2 || d[0].value != none || d[0].at.Sub(r.firstSent) >= late || d[1].value != usual || d[1].at.Sub(d[0].at) < time.Second {
			t.Errorf("seed %d had the delays %+v", seed, r.delays)
		}
	}
}

const (
	playoutDelayURI = "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"

	trialStep = 5 * time.Millisecond
	// A trial goes on for trialTail after the first picture, in case a frame comes twice.
	trialLimit, trialTail = 4 * time.Second, 800 * time.Millisecond
	trialRTX              = 97
	trialHandshake        = 20 // packets each way, after which the link may be within a burst
)

var trialLine = dial.Line{
	Formats:    []dial.Format{{Name: "VP8", PayloadType: 96, RTX: trialRTX}},
	Extensions: []string{dial.TransportCCURI},
}

var trialOffer = testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{trialLine})))

// trial is one start in virtual time: a sender, an edge's viewer, a link, and a receiver that behaves as browsers do.
type trial struct {
	t    *testing.T
	seed uint64
	now  mono.Time
	edge *testEdge
	v    *Sender

	frameTime             time.Duration
	keyPackets, secondKey int // secondKey is a frame's number; zero if there is none
	frames                int
	down, up              lane
	headLate              time.Duration // how much later than the rest the very first packet comes
	detour                lane          // which it takes

	assembler            *assemble.Assembler
	recorder             *twcc.Recorder
	reportEvery          time.Duration
	restless             bool // it asks for keyframes even while it decodes
	begun                bool
	reportAt, askAt      mono.Time
	shown                int // the latest frame's number
	firstSent, firstSeen mono.Time
	tail                 time.Duration
	delayID              uint8
	// newDeltasOnly has it note the delays of those alone. A browser applies them after their keyframe's, whenever that comes.
	newDeltasOnly bool
	delays        []statedDelay // each change of the playout delay, which a browser takes from a frame's first packet
}

type statedDelay struct {
	at    mono.Time
	value string
}

// lane is one direction of the link.
type lane struct {
	model   link.Model
	flights []flight
}

type flight struct {
	arrival mono.Time
	packet  []byte
}

func (l *lane) send(now mono.Time, packet []byte) {
	if arrival, copies := l.model.Send(now, len(packet)); copies > 0 {
		l.flights = append(l.flights, flight{arrival, packet})
	}
}

func (l *lane) deliver(now mono.Time, to func([]byte)) {
	for ; len(l.flights) > 0 && l.flights[0].arrival <= now; l.flights = l.flights[1:] {
		to(l.flights[0].packet)
	}
}

func newTrial(t *testing.T, seed uint64, settings link.Settings, offered *offer.Viewer) *trial {
	random := rand.New(rand.NewPCG(seed, 0))
	r := &trial{
		t: t, seed: seed, now: mono.Start, shown: -1, tail: trialTail, recorder: twcc.NewRecorder(1),
		frameTime:  []time.Duration{35, 100}[random.IntN(2)] * time.Millisecond,
		keyPackets: 1 + random.IntN(12), secondKey: random.IntN(4), restless: random.IntN(4) == 0,
		reportEvery: []time.Duration{60, 250}[random.IntN(2)] * time.Millisecond,
		down:        lane{model: link.NewModel(settings, link.Down, seed)}, up: lane{model: link.NewModel(settings, link.Up, seed)},
	}
	for range trialHandshake {
		r.down.model.Send(r.now, 100)
		r.up.model.Send(r.now, 100)
	}
	r.assembler = assemble.New(assemble.Config{Codec: media.VP8, Patience: 700 * time.Millisecond, AwaitStart: true, Deliver: r.show})
	r.edge = newEdge()
	r.edge.Begin(game)
	for range random.IntN(2) * random.IntN(20) { // half are movers, who start at a live keyframe
		r.play()
		r.now = r.now.Add(r.frameTime)
	}
	r.v = newSender(r.edge, request("game"), offered)
	r.v.shard, r.v.link = new(Shard), bwe.NewLink(r.now, seed, true)
	return r
}

// run returns the time from the first packet's leaving to the first picture.
func (r *trial) run() (wait time.Duration, ok bool) {
	r.firstSent = r.now
	for tickAt := r.now; r.firstSeen == 0 || r.now.Sub(r.firstSeen) < r.tail; r.now = r.now.Add(trialStep) {
		if r.firstSeen == 0 && r.now.Sub(r.firstSent) >= trialLimit {
			return trialLimit, false
		}
		if r.now.Sub(mono.Start) >= time.Duration(r.frames)*r.frameTime {
			r.play()
		}
		r.up.deliver(r.now, r.hear)
		if r.now >= tickAt {
			r.v.Follow()
			r.v.gather(r.now)
			r.v.send(r.now, r)
			tickAt = r.now.Add(r.v.link.Interval(40 * time.Millisecond))
		}
		r.down.deliver(r.now, r.receive)
		r.detour.deliver(r.now, r.receive)
		r.respond()
	}
	return r.firstSeen.Sub(r.firstSent), true
}

// play adds a VP8 frame whose first payload ends with its number.
func (r *trial) play() {
	head := binary.BigEndian.AppendUint16([]byte{0x10, 1, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}, uint16(r.frames))
	f := &media.Frame{Codec: media.VP8, Position: media.Ticks(r.now.Sub(mono.Start)), Payloads: [][]byte{head}}
	if f.Key = r.frames == 0 || r.frames == r.secondKey; f.Key {
		head[1] = 0
		f.Payloads = append(f.Payloads, slices.Repeat([][]byte{make([]byte, 1000)}, r.keyPackets-1)...)
	}
	r.edge.Frame(r.now, game, f)
	r.frames++
}

func (r *trial) WriteRTP(packets []gcm.Packet) {
	for _, p := range packets {
		if r.headLate > 0 {
			r.detour.flights, r.headLate = []flight{{r.now.Add(r.headLate), p.AppendPlain(nil)}}, 0
			continue
		}
		r.down.send(r.now, p.AppendPlain(nil))
	}
}

func (r *trial) SkipReports(mono.Time)    {}
func (r *trial) MayRepair(mono.Time) bool { return true }
func (r *trial) Heard() mono.Time         { return r.now }

func (r *trial) hear(packet []byte) {
	var header rtcp.Header
	if err := header.Unmarshal(packet); err != nil {
		r.t.Fatal(err)
	}
	r.v.feedback(r.now, r, header, packet)
}

func (r *trial) receive(raw []byte) {
	var p rtp.Packet
	if err := p.Unmarshal(raw); err != nil {
		r.t.Fatal(err)
	}
	number := binary.BigEndian.Uint16(p.GetExtension(trialOffer.Video[0].TransportCC))
	r.recorder.Record(p.SSRC, number, r.now.Sub(0).Microseconds())
	r.noteDelay(&p)
	if p.PayloadType == trialRTX {
		r.assembler.PushRTX(r.now, &p.Header, p.Payload)
		return
	}
	if !r.begun {
		r.begun, r.reportAt = true, r.now.Add(r.reportEvery)
	}
	r.assembler.Push(r.now, &p.Header, p.Payload)
}

func (r *trial) noteDelay(p *rtp.Packet) {
	payload, value := p.Payload, string(p.GetExtension(r.delayID))
	if p.PayloadType == trialRTX {
		payload = payload[min(2, len(payload)):]
	}
	if r.newDeltasOnly && (p.PayloadType == trialRTX || (vp8.Format{}).BeginsKey(payload)) {
		return
	}
	if value != "" && (vp8.Format{}).Begins(payload) && (len(r.delays) == 0 || r.delays[len(r.delays)-1].value != value) {
		r.delays = append(r.delays, statedDelay{r.now, value})
	}
}

func (r *trial) respond() {
	ssrc := r.v.streams[0].video.SSRC
	if missing, _ := r.assembler.Poll(r.now, nil); len(missing) > 0 {
		r.say(&rtcp.TransportLayerNack{MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(missing)})
	}
	if r.begun && (r.restless || r.assembler.NeedsKey()) && r.now >= r.askAt {
		r.askAt = r.now.Add(200 * time.Millisecond)
		r.say(&rtcp.PictureLossIndication{MediaSSRC: ssrc})
	}
	if r.begun && r.now >= r.reportAt {
		r.reportAt = r.now.Add(r.reportEvery)
		for _, report := range r.recorder.BuildFeedbackPacket() {
			r.say(report)
		}
	}
}

func (r *trial) say(packet rtcp.Packet) { r.up.send(r.now, testkit.Must(packet.Marshal())) }

func (r *trial) show(now mono.Time, f *assemble.Frame) {
	head := f.Payloads[0]
	number := int(binary.BigEndian.Uint16(head[len(head)-2:]))
	if number <= r.shown || !f.Key && number != r.shown+1 {
		r.t.Errorf("seed %d: frame %d came after frame %d", r.seed, number, r.shown)
	}
	if r.shown = number; r.firstSeen == 0 {
		r.firstSeen = now
	}
}
