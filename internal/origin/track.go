package origin

import (
	"errors"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec"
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
)

var errEndsEarly = errors.New("a picture lacks its last slices")

// upTrack takes one layer, or the audio, from packets to the timeline.
type upTrack struct {
	slot      media.TrackID
	layers    uint8 // that the sender offered
	assembler *assemble.Assembler
	format    codec.Format
	recutter  codec.Recutter
	reading   readingBudget
	timeline  *timeline.Timeline
	gate      *keyframe.Gate

	ssrc  uint32
	began mono.Time // of its first packet; zero before
	heard mono.Time // of its latest

	withheld bool // a stale frame has been dropped since its latest keyframe

	width, height   uint16
	keyframeSize    int
	keyframes       uint64
	rate            meter
	yield           yield
	fault           error // why its latest unusable frame was
	faultAt         mono.Time
	oversized       uint64 // frames that grew too large only when they were cut again
	oversizedBefore uint64 // all that were too large before its latest keyframe
}

func newTrack(slot media.TrackID, layers int, input *offer.Input, line *timeline.Timeline, gate *keyframe.Gate) *upTrack {
	t := &upTrack{
		slot: slot, layers: uint8(layers), timeline: line, gate: gate,
		format: codec.FormatOf(input.Codec), recutter: codec.NewRecutter(input.Codec, input.ParameterSets),
	}
	config := assemble.Config{Codec: input.Codec, Foreign: true, Primed: len(input.ParameterSets) > 0, Deliver: t.deliver, Skip: t.skip}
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
	t.ssrc, t.heard = header.SSRC, now
	t.rate.add(len(payload))
	if hasData(payload) && t.format.HasPicture(payload) {
		t.yield.fed = now
	}
	t.assembler.Push(now, header, payload)
}

func (t *upTrack) deliver(now mono.Time, whole *assemble.Frame) {
	t.recutter.Begin(whole.Timestamp, whole.Missing)
	frame, err := t.recutter.Recut(whole.Payloads)
	if frame != nil && whole.Unproven && t.reading.spend(now, func() (bool, time.Duration) { return t.recutter.EndsEarly(whole.Usual) }) {
		err = errEndsEarly
	}
	if err != nil {
		t.fault, t.faultAt = err, now
		t.yield.refused = t.yield.refused || whole.Key
		t.assembler.Break()
		return
	}
	if frame == nil {
		return
	}
	if len(frame.Payloads) > media.MaxFramePayloads {
		t.oversized++
		t.assembler.Break()
		return
	}
	frame.Track, t.yield.frame, t.yield.refused = t.slot, now, false
	key := frame.Key && t.slot != media.Audio
	if key {
		t.width, t.height, t.keyframeSize = frame.Width, frame.Height, frame.Size()
		frame.Layers = t.layers
		t.keyframes++
		t.oversizedBefore = t.tooLarge()
	}
	t.timeline.Add(now, frame, whole.Timestamp, whole.Arrived)
	if t.slot != media.Audio {
		t.gate.Frame(whole.Arrived, t.slot, key, t.timeline.Transit(t.slot))
	}
	if key {
		t.gate.Keyframe(now, t.slot)
	}
}

// tooLarge counts the frames that were dropped for their size.
func (t *upTrack) tooLarge() uint64 { return t.oversized + t.assembler.Stats().Oversized }

// skip lets the codec see a frame that cannot be sent: it may bring parameter sets, or show a bad setting.
func (t *upTrack) skip(now mono.Time, dropped *assemble.Frame) {
	if t.recutter.Begin(dropped.Timestamp, dropped.Missing); dropped.Partial {
		t.recutter.Salvage(dropped.Payloads)
	} else if frame, _ := t.recutter.Recut(dropped.Payloads); frame != nil {
		t.yield.waiting = now
	}
	if dropped.Missing > 0 {
		t.yield.waiting = now
	}
	if (dropped.Missing > 0 || dropped.Partial) && t.slot != media.Audio {
		t.gate.Lost(t.slot)
	}
}
