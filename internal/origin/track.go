package origin

import (
	"errors"
	"slices"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/opus"
	"spillway.example/spillway/internal/origin/keyframe"
	"spillway.example/spillway/internal/origin/timeline"
	"spillway.example/spillway/internal/rtc/offer"
)

const (
	// videoPatience allows three tries across an ocean, and keeps viewers within a second of live.
	videoPatience = 700 * time.Millisecond
	// audioPatience is short: a decoder hides a lost packet better than a late run of them.
	audioPatience = 120 * time.Millisecond
	// reorderPatience is all that a hole gets from a sender that takes no NACKs.
	reorderPatience = 40 * time.Millisecond
	// tailWait is longer than the gaps that a browser's pacer usually leaves within a frame.
	tailWait = 50 * time.Millisecond
	// readPatience is how long a frame may wait for its slices to be read. The largest takes a fifth of that on a free core.
	readPatience = time.Second
)

// upTrack takes one layer, or the audio, from packets to the timeline.
type upTrack struct {
	slot      media.TrackID
	layers    uint8        // that the sender offered in its codec
	codecs    media.Codecs // as in media.Frame
	assembler *assemble.Assembler
	format    codec.Format
	recutter  codec.Recutter
	prover    *prover     // nil unless the codec is H.264
	waiting   []candidate // in order; the first waits for its proof
	timeline  *timeline.Timeline
	gate      *keyframe.Gate

	ssrc  uint32
	began mono.Time // of its first packet; zero before
	heard mono.Time // of its latest

	echo        echo
	orientation orientation

	withheld bool // a stale frame has been dropped since its latest keyframe

	width, height   uint16
	keyframeSize    int
	keyframes       uint64
	rate            meter
	yield           yield
	cadence         cadence // of the audio
	fault           error   // why its latest unusable frame was
	faultAt         mono.Time
	dropped         uint64 // frames that the assembler delivered, and that were not proved whole or had lost their chain by then
	unread          uint64 // times that a frame was not read in time
	oversized       uint64 // frames that grew too large only when they were cut again
	oversizedBefore uint64 // all that were too large before its latest keyframe
}

func newTrack(slot media.TrackID, layers int, input *offer.Input, line *timeline.Timeline, gate *keyframe.Gate, reading *reading) *upTrack {
	t := &upTrack{
		slot: slot, layers: uint8(layers), timeline: line, gate: gate,
		format: codec.FormatOf(input.Codec), recutter: codec.NewRecutter(input.Codec, input.ParameterSets),
	}
	config := assemble.Config{Codec: input.Codec, Foreign: true, Primed: len(input.ParameterSets) > 0, Deliver: t.deliver, Skip: t.skip}
	if recutter, isH264 := t.recutter.(*h264.Recutter); isH264 {
		t.prover = &prover{reading: reading, slot: slot, recutter: recutter}
		config.Examine = t.prover.examine
	} else if slot != media.Audio {
		config.ExactMarkers = reading.exactMarkers
	}
	if input.RTXPayloadType == 0 {
		config.Repairs = assemble.Plain
	}
	switch {
	case !input.Feedback.Has(offer.NACK):
		config.Patience, config.Repairs = reorderPatience, assemble.NoRepairs
	case slot == media.Audio:
		config.Patience = audioPatience
	default:
		config.Patience, config.Tail = videoPatience, tailWait
	}
	t.assembler = assemble.New(config)
	return t
}

func (t *upTrack) receive(now mono.Time, header *rtp.Header, payload []byte) {
	if t.began == 0 {
		t.began = now
	}
	if hasData(payload) {
		t.echo.received(header.SSRC, header.SequenceNumber)
	}
	t.ssrc, t.heard = header.SSRC, now
	t.rate.add(len(payload))
	if hasData(payload) && t.format.HasPicture(payload) {
		t.yield.fed = now
	}
	t.assembler.Push(now, header, payload)
}

// candidate is a frame that has all its packets.
type candidate struct {
	frame              *media.Frame
	timestamp          uint32
	arrived, assembled mono.Time
	end                assemble.End
	proof              *h264.Proof // nil if its marker proves it whole
}

// showsItsEnd reports whether the frame's own packets show it to be whole. Any other may have been so long before the next one showed it.
func (c candidate) showsItsEnd() bool {
	return c.end == assemble.Marked && (c.proof == nil || c.proof.Verdict() == h264.Whole)
}

// deliver takes a frame from the assembler. It leaves for the timeline as soon as it, and all before it, are proved whole.
func (t *upTrack) deliver(now mono.Time, assembled *assemble.Frame) {
	c := candidate{timestamp: assembled.Timestamp, arrived: assembled.Arrived, assembled: now, end: assembled.End}
	if t.slot == media.Audio {
		t.deliverAudio(now, c, assembled.Payloads[0])
		return
	}
	t.recutter.Begin(assembled.Timestamp, assembled.Missing)
	if t.prover != nil {
		c.proof = t.prover.take(assembled)
	}
	t.enqueue(now, c, assembled.Key, assembled.Payloads)
}

// deliverAudio takes an Opus packet. One that is too large for a viewer's datagram goes on as its separate frames.
func (t *upTrack) deliverAudio(now mono.Time, c candidate, packet []byte) {
	t.cadence.note(c.timestamp, opus.Samples(packet))
	for _, part := range opus.Fit(packet, media.MaxPayload) {
		t.enqueue(now, c, true, [][]byte{part})
		c.timestamp += uint32(opus.Samples(part))
	}
}

// enqueue lays out a candidate's frame, and has it wait for its turn.
func (t *upTrack) enqueue(now mono.Time, c candidate, key bool, payloads [][]byte) {
	var err error
	switch c.frame, err = t.recut(payloads); {
	case err != nil:
		t.refuse(now, key, c.end, err)
		t.assembler.Break()
	case c.frame == nil:
	case len(c.frame.Payloads) > media.MaxFramePayloads:
		t.oversized++
		t.assembler.Break()
	default:
		t.waiting = append(t.waiting, c)
		t.release(now)
		return
	}
	c.proof.Cancel()
}

func (t *upTrack) recut(payloads [][]byte) (*media.Frame, error) {
	frame, err := t.recutter.Recut(payloads)
	if t.prover != nil {
		t.prover.appeal(payloads)
	}
	return frame, err
}

// collect passes on the frames whose slices have been read since the last call.
func (t *upTrack) collect(now mono.Time) {
	t.release(now)
	t.assembler.Settle(now)
}

// release is the only way from the assembler to the timeline.
func (t *upTrack) release(now mono.Time) {
	for len(t.waiting) > 0 {
		c := t.waiting[0]
		var err error
		if c.proof != nil {
			err = t.prover.judge(c.proof.Verdict(), c.frame.Key, c.end)
		}
		switch {
		case err == nil:
			t.waiting = slices.Delete(t.waiting, 0, 1)
			t.pass(now, c)
		case !errors.Is(err, errNotReadYet):
			if t.refuse(now, c.frame.Key, c.end, err); c.end != assemble.MarkerMissing || !c.frame.Key {
				t.prover.recutter.Disown(c.timestamp)
			}
			t.dropGroup()
		case now.Sub(c.assembled) > readPatience:
			t.unread, t.yield.waiting = t.unread+1, now
			t.dropGroup()
		default:
			return
		}
	}
}

// refuse notes why a frame cannot be used. Browsers cut frames short on purpose, so that counts as a loss and not as a fault.
func (t *upTrack) refuse(now mono.Time, key bool, end assemble.End, err error) {
	if end == assemble.MarkerMissing {
		t.gate.Lost(t.slot)
		return
	}
	t.fault, t.faultAt = err, now
	t.yield.refused = t.yield.refused || key
}

// dropGroup drops the first waiting frame, and all that depend on it.
func (t *upTrack) dropGroup() {
	count := 1
	for count < len(t.waiting) && !t.waiting[count].frame.Key {
		count++
	}
	for _, c := range t.waiting[:count] {
		c.proof.Cancel()
	}
	t.dropped += uint64(count)
	if t.waiting = slices.Delete(t.waiting, 0, count); len(t.waiting) == 0 {
		t.assembler.Break()
	}
}

// discard drops all that the track holds.
func (t *upTrack) discard(now mono.Time) {
	for len(t.waiting) > 0 {
		t.dropGroup()
	}
	t.assembler.Discard(now)
}

func (t *upTrack) pass(now mono.Time, c candidate) {
	frame := c.frame
	frame.Track, frame.Codecs, t.yield.frame, t.yield.refused = t.slot, t.codecs, now, false
	frame.Turns = t.orientation.of(c.timestamp)
	key := frame.Key && t.slot != media.Audio
	if key {
		t.width, t.height, t.keyframeSize = frame.Width, frame.Height, frame.Size()
		frame.Layers = t.layers
		t.keyframes++
		t.oversizedBefore = t.tooLarge()
	}
	if c.showsItsEnd() {
		t.timeline.Ended(now, t.slot, c.arrived)
	}
	t.timeline.Add(now, frame, c.timestamp, c.arrived)
	if t.slot != media.Audio {
		t.gate.Frame(c.arrived, t.slot, key, t.timeline.Transit(t.slot))
	}
	if key {
		t.gate.Keyframe(now, t.slot)
	}
}

// tooLarge counts the frames that were dropped for their size.
func (t *upTrack) tooLarge() uint64 { return t.oversized + t.assembler.Stats().Oversized }

// skip lets the codec see a frame that cannot be sent: it may bring parameter sets, or show a bad setting.
func (t *upTrack) skip(now mono.Time, dropped *assemble.Frame) {
	if t.prover != nil {
		t.prover.abandon()
	}
	if t.recutter.Begin(dropped.Timestamp, dropped.Missing); dropped.Partial {
		t.recutter.Salvage(dropped.Payloads)
	} else if frame, _ := t.recut(dropped.Payloads); frame != nil {
		t.yield.waiting = now
	}
	if dropped.Missing > 0 {
		t.yield.waiting = now
	}
	if (dropped.Missing > 0 || dropped.Partial) && t.slot != media.Audio {
		t.gate.Lost(t.slot)
	}
}
