package origin

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/h264/slicedata"
	"spillway.example/spillway/internal/origin/permit"
	"spillway.example/spillway/internal/rtc/offer"
)

const (
	frameTime                  = 20 * time.Millisecond
	videoType, rtxType         = 96, 97
	audioType                  = 111
	ridID, repairedRIDID, ccID = 1, 2, 3
	audioSSRC                  = 50
	rtxOffset                  = 100 // from a layer's SSRC to that of its repairs
	browserFeedback            = offer.NACK | offer.PLI | offer.FIR | offer.TransportCC
)

// parameterSets are x264's, by picture height.
var parameterSets = map[int]string{
	180: "6742c00dd901419f9f0110000003001000000303c0f142a480",
	240: "676e000da6cd94141fb011000003000100000300320f142996",     // 10-bit
	482: "677a001fbcd940d83fe68fc044000003000400000300f03c60c658", // 4:2:2
	360: "6742c01ed900a02ff970110000030001000003003c0f162e48",
	720: "6742c01fd9005005bb0110000003001000000303c0f1832480",
}

func setsFor(height int) [][]byte {
	sps, _ := hex.DecodeString(parameterSets[height])
	return [][]byte{sps, {0x68, 0xcb, 0x83, 0xcb, 0x20}}
}

// layer is one encoder of the simulated sender.
type layer struct {
	ssrc    uint32
	rid     string
	height  int
	base    uint32
	repairs bool
	stopped bool

	number   uint16
	history  map[uint16]rtp.Packet
	keyAsked bool
}

// rig runs a sender in virtual time. It plays the encoder, the network and the cascade,
// and fails the test on any frame that is damaged, out of order or off its chain.
type rig struct {
	state signal.SenderState // that the cascade gives it; on air if empty

	t      *testing.T
	now    mono.Time
	sender *sender
	log    strings.Builder

	// The encoder.
	offered   offer.Sender
	layers    []*layer
	instant   int
	keyEvery  int // frames
	keySize   int
	oneSlice  bool // per keyframe too, so each frame waits for the next
	deltaHead []byte
	obeys     bool
	inBand    bool
	ridFrames int // rids are sent on this many frames
	reports   func(instant int, l *layer) bool
	lose      func(*rtp.Packet) bool
	relay     func(compound []byte) // if set, it takes the reports in the origin's place
	ccNumber  uint16
	inbox     []rtcp.Packet

	answersChecks, checking bool

	// The readers of slices. They read at once, unless they are held up.
	heldUp bool
	unread []*h264.Reading

	// What came back, and what came out.
	feedback  []rtcp.Packet
	requests  []mono.Time
	wanted    uint8
	paused    time.Duration // before the session's first call
	askFrom   mono.Time
	shared    bool // its requests need permits, and no voter answers
	end       error
	frames    [media.Tracks][]*media.Frame
	positions map[int]media.Position // by instant
	age       time.Duration          // of the latest frame
	closed    error
}

// newRig returns a browser-like sender with one layer for each height.
func newRig(t *testing.T, heights ...int) *rig {
	r := &rig{
		t: t, now: mono.Start, keyEvery: 100, keySize: 5000, deltaHead: []byte{0x41, 0x9a}, obeys: true, answersChecks: true, inBand: true, ridFrames: 45,
		reports:   func(instant int, _ *layer) bool { return instant%50 == 20 },
		lose:      func(*rtp.Packet) bool { return false },
		positions: map[int]media.Position{},
	}
	r.offered.Audio = &offer.Input{Format: offer.Format{Codec: media.Opus, PayloadType: audioType}, Extensions: offer.Extensions{TransportCC: ccID}}
	r.offered.Video = &offer.Input{
		Format:     offer.Format{Codec: media.H264, PayloadType: videoType, RTXPayloadType: rtxType, Feedback: browserFeedback},
		Extensions: offer.Extensions{RID: ridID, RepairedRID: repairedRIDID, TransportCC: ccID},
	}
	for i, height := range heights {
		l := &layer{
			ssrc: uint32(i + 1), rid: string(rune('z' - i)), height: height, base: uint32(i+1) * 1_400_000_123,
			repairs: true, number: 65_500, history: map[uint16]rtp.Packet{},
		}
		r.layers, r.offered.Video.RIDs = append(r.layers, l), append(r.offered.Video.RIDs, l.rid)
	}
	return r
}

func withoutVoters() *permit.Peer { return permit.NewPeer(nil, rand.New(rand.NewPCG(1, 1))) }

type rigMaker func(t *testing.T, heights ...int) *rig

// eachSlicing runs a test with an encoder of one slice per picture, and with one of two.
func eachSlicing(t *testing.T, test func(t *testing.T, newRig rigMaker)) {
	t.Run("two slices", func(t *testing.T) { test(t, newRig) })
	t.Run("one slice", func(t *testing.T) {
		test(t, func(t *testing.T, heights ...int) *rig {
			r := newRig(t, heights...)
			r.oneSlice = true
			return r
		})
	})
}

// newest returns the instant of the latest frame that can have left the origin.
func (r *rig) newest() int {
	if r.oneSlice {
		return r.instant - 2
	}
	return r.instant - 1
}

func (r *rig) run(d time.Duration) {
	if r.sender == nil {
		clock, log := func() mono.Time { return r.now }, slog.New(slog.NewTextHandler(&r.log, nil))
		r.sender = newSender(request(1, ""), &r.offered, r, r, clock, log)
		r.sender.asker = withoutVoters().NewAsker(r.sender.stream, signal.Past{}, signal.Rank{OwnEncoder: true})
	}
	for end := r.now.Add(d); r.now < end && r.closed == nil; r.now = r.now.Add(tickEvery) {
		r.closed = r.sender.tick(r.now, r)
		r.answer()
		for ; r.now >= mono.Start.Add(time.Duration(r.instant)*frameTime); r.instant++ {
			r.capture()
		}
	}
}

func (r *rig) capture() {
	at := media.Ticks(time.Duration(r.instant) * frameTime)
	for _, l := range slices.Backward(r.layers) {
		if l.stopped {
			continue
		}
		payloads := codec.FormatOf(media.H264).Pack(r.encode(l), 1450)
		for i, payload := range payloads {
			header := rtp.Header{PayloadType: videoType, SSRC: l.ssrc, SequenceNumber: l.number, Timestamp: l.base + uint32(at), Marker: i == len(payloads)-1}
			l.history[l.number] = rtp.Packet{Header: header, Payload: payload}
			l.number++
			if r.instant < r.ridFrames {
				r.extend(&header, ridID, []byte(l.rid))
			}
			r.transmit(header, payload)
		}
		r.report(l, l.ssrc, l.base+uint32(at))
	}
	r.transmit(rtp.Header{PayloadType: r.offered.Audio.PayloadType, SSRC: audioSSRC, SequenceNumber: uint16(r.instant), Timestamp: at.Timestamp(media.Opus)}, []byte{0xfc})
	r.report(nil, audioSSRC, at.Timestamp(media.Opus))
}

// encode returns an access unit that ends in its instant.
func (r *rig) encode(l *layer) []byte {
	units, head, size := [][]byte{nil}, r.deltaHead, 2000
	if l.keyAsked || r.instant%r.keyEvery == 0 {
		head, size, l.keyAsked = []byte{0x65, 0x88, 0x80}, r.keySize, false
		if r.inBand {
			units = append(units, setsFor(l.height)...)
		}
		// A first slice without a marker shows that markers end pictures, so that no frame waits for the next.
		if !r.oneSlice {
			units, head = append(units, slices.Concat(head, bytes.Repeat([]byte{0x55}, 1500))), []byte{0x65, 0x42, 0x20}
		}
	}
	slice := slices.Concat(head, bytes.Repeat([]byte{0x55}, size), []byte{0x80 | byte(r.instant>>7), 0x80 | byte(r.instant)})
	return bytes.Join(append(units, slice), []byte{0, 0, 0, 1})
}

func instantOf(f *media.Frame) int {
	last := f.Payloads[len(f.Payloads)-1]
	return int(last[len(last)-2]&0x7f)<<7 | int(last[len(last)-1]&0x7f)
}

func (r *rig) extend(header *rtp.Header, id uint8, value []byte) {
	if err := header.SetExtension(id, value); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) transmit(header rtp.Header, payload []byte) {
	r.ccNumber++
	r.extend(&header, ccID, binary.BigEndian.AppendUint16(nil, r.ccNumber))
	if !r.lose(&rtp.Packet{Header: header, Payload: payload}) {
		r.sender.receiveRTP(r.now, &header, payload)
	}
}

func (r *rig) report(l *layer, ssrc, timestamp uint32) {
	if !r.reports(r.instant, l) {
		return
	}
	ntp := uint64(r.instant) << 32 / uint64(time.Second/frameTime)
	compound, err := (&rtcp.SenderReport{SSRC: ssrc, NTPTime: ntp, RTPTime: timestamp}).Marshal()
	if err != nil {
		r.t.Fatal(err)
	}
	if r.relay != nil {
		r.relay(compound)
		return
	}
	r.sender.receiveRTCP(r.now, compound)
}

func (r *rig) answer() {
	inbox := r.inbox
	r.inbox = nil
	for _, packet := range inbox {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerNack:
			r.resend(packet)
		case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
			for _, l := range r.layers {
				l.keyAsked = r.obeys
			}
		}
	}
}

func (r *rig) resend(nack *rtcp.TransportLayerNack) {
	l := r.layers[slices.IndexFunc(r.layers, func(l *layer) bool { return l.ssrc == nack.MediaSSRC })]
	for _, pair := range nack.Nacks {
		for _, number := range pair.PacketList() {
			p, kept := l.history[number]
			if !kept || !l.repairs {
				continue
			}
			if r.offered.Video.RTXPayloadType != 0 {
				p.PayloadType, p.SSRC = rtxType, l.ssrc+rtxOffset
				p.Payload = append(binary.BigEndian.AppendUint16(nil, number), p.Payload...)
				r.extend(&p.Header, repairedRIDID, []byte(l.rid))
			}
			r.transmit(p.Header, p.Payload)
		}
	}
}

func (r *rig) WriteRTCP(compound []byte) {
	packets, err := rtcp.Unmarshal(compound)
	if err != nil {
		r.t.Fatalf("bad feedback: %v", err)
	}
	r.inbox, r.feedback = append(r.inbox, packets...), append(r.feedback, packets...)
	if len(only[*rtcp.PictureLossIndication](packets))+len(only[*rtcp.FullIntraRequest](packets)) == 0 {
		return
	}
	if n := len(r.requests); n > 0 && r.now.Sub(r.requests[n-1]) < 2*time.Second {
		r.t.Fatalf("keyframe requests %v apart", r.now.Sub(r.requests[n-1]))
	}
	r.requests = append(r.requests, r.now)
}

func only[T rtcp.Packet](packets []rtcp.Packet) (found []T) {
	for _, packet := range packets {
		if p, ok := packet.(T); ok {
			found = append(found, p)
		}
	}
	return found
}

func (r *rig) Deliver(f *media.Frame, captured mono.Time) {
	r.age = r.now.Sub(captured)
	earlier := r.frames[f.Track]
	r.frames[f.Track] = append(earlier, f)
	if len(earlier) > 0 && f.Position <= earlier[len(earlier)-1].Position {
		r.t.Fatalf("track %d: position %d does not rise", f.Track, f.Position)
	}
	if f.Track == media.Audio {
		return
	}
	if _, err := codec.FormatOf(media.H264).Unpack(nil, f.Payloads); err != nil || f.Key != f.Preamble || len(f.Payloads[0]) > media.MaxPayload {
		r.t.Fatalf("layer %d: a bad frame (%v)", f.Track, err)
	}
	if f.Key && int(f.Layers) != len(r.layers) {
		r.t.Fatalf("a keyframe tells of %d layers, of %d", f.Layers, len(r.layers))
	}
	instant := instantOf(f)
	if !f.Key && (len(earlier) == 0 || instantOf(earlier[len(earlier)-1]) != instant-1) {
		r.t.Fatalf("layer %d: delta %d is off its chain", f.Track, instant)
	}
	if other, seen := r.positions[instant]; seen && (other.After(f.Position) || f.Position.After(other)) {
		r.t.Fatalf("instant %d is at both %d and %d", instant, other, f.Position)
	}
	r.positions[instant] = f.Position
}

func (r *rig) Poll(election.Sending) election.Orders {
	return election.Orders{State: cmp.Or(r.state, signal.OnAir), Wanted: r.wanted, MayAsk: r.now >= r.askFrom, Shared: r.shared, End: r.end}
}

func (r *rig) read(_ media.TrackID, reading *h264.Reading, _ int) {
	if r.unread = append(r.unread, reading); !r.heldUp {
		r.catchUp()
	}
}

func (r *rig) stop() {}

func (r *rig) usage() readUsage { return readUsage{} }

func (r *rig) delay(mono.Time) time.Duration { return 0 }

func (r *rig) catchUp() {
	for _, reading := range r.unread {
		reading.Read(new(slicedata.Parser))
	}
	r.unread = nil
}

func (r *rig) Paused() time.Duration { return r.paused }
func (r *rig) End()                  {}
func (r *rig) Flush()                {}
func (r *rig) Check()                { r.checking = !r.answersChecks }
func (r *rig) ForgetCheck()          { r.checking = false }
func (r *rig) Checking() bool        { return r.checking }

// wantComplete fails unless the layers have delivered every frame, bar the last few that may be under repair.
func (r *rig) wantComplete(slots ...media.TrackID) {
	r.t.Helper()
	for _, slot := range slots {
		if frames := r.frames[slot]; len(frames) < r.instant-5 || instantOf(frames[len(frames)-1]) != len(frames)-1 {
			r.t.Errorf("layer %d delivered %d frames of %d", slot, len(frames), r.instant)
		}
	}
}

func (r *rig) wantProblems(want ...Problem) {
	r.t.Helper()
	var got []Problem
	warnings := r.sender.snapshot.Load().Warnings
	for _, w := range warnings {
		if got = append(got, w.Problem); strings.Count(r.log.String(), "problem="+string(w.Problem)) != 1 {
			r.t.Errorf("%s is not logged exactly once:\n%s", w.Problem, &r.log)
		}
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("warnings %v, want %v", warnings, want)
	}
}
