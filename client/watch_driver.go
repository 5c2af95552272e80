package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec"
)

// Frame is one picture or one packet of sound, ready for a decoder. The receiver owns it.
type Frame struct {
	Stream string
	Codec  string // "H264", "H265", "VP8", "AV1" or "opus"
	// Key marks a frame that needs no earlier one. Sound always is.
	Key bool
	// Timestamp is the RTP timestamp: 90 kHz for video and 48 kHz for sound.
	Timestamp uint32
	// Data is an Annex B access unit, a VP8 frame, an AV1 temporal unit or an Opus packet.
	Data []byte
	// Messages are those that a back end has posted to the stream, and that belong with this picture. Each comes once.
	// A viewer's first picture has the latest from before it joined.
	Messages []string
}

// Audio reports whether the frame is sound.
func (f Frame) Audio() bool { return f.Codec == media.Opus.String() }

// watchDriver runs a viewer on real sockets and the real clock, and queues its frames.
type watchDriver struct {
	signaller dial.Signaller
	onRefusal func(*RefusedError)
	loop      *dial.Loop
	core      *viewer.Viewer // owned by the loop
	frames    *frameQueue
	connected chan struct{}
	life      context.Context
	end       context.CancelCauseFunc

	// The loop owns the rest.
	left    chan struct{} // closed when the latest DELETE has finished; nil before any
	setback error         // the latest
}

func newWatchDriver(signaller dial.Signaller) *watchDriver {
	d := &watchDriver{signaller: signaller, connected: make(chan struct{}, 1)}
	d.frames = newFrameQueue(func(stream string) {
		d.loop.Post(func(now mono.Time) { d.core.AskKeyframe(now, slices.Index(d.core.Target().Streams(), stream)) })
	})
	d.life, d.end = context.WithCancelCause(context.Background())
	return d
}

func (d *watchDriver) start(core *viewer.Viewer) {
	d.core, d.loop = core, dial.NewLoop(core.Tick)
	d.loop.Do(func(mono.Time) {})
}

func (d *watchDriver) Request(_ mono.Time, url, offer string, done func(mono.Time, *dial.Grant, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(d.life, viewer.RequestTimeout)
		defer cancel()
		grant, err := d.signaller.Post(ctx, url, offer)
		d.loop.Do(func(now mono.Time) { done(now, grant, err) })
	}()
}

func (d *watchDriver) Patch(_ mono.Time, location string, doors dial.Doors, choice dial.Choice, done func(mono.Time, bool, error)) {
	go func() {
		whole, err := d.signaller.Choose(d.life, location, doors, choice)
		d.loop.Do(func(now mono.Time) { done(now, whole, err) })
	}()
}

func (d *watchDriver) Wire(_ string, receiver dial.Receiver) dial.Wire { return d.loop.Wire(receiver) }

func (d *watchDriver) Leave(location string) {
	done := make(chan struct{})
	d.left = done
	go func() {
		defer close(done)
		d.signaller.Leave(location)
	}()
}

func (d *watchDriver) Frame(_ mono.Time, stream int, c media.Codec, frame *assemble.Frame) {
	data, err := codec.FormatOf(c).Unpack(nil, frame.Payloads)
	if err != nil {
		data = nil
	}
	d.frames.put(Frame{Stream: d.core.Target().Stream(stream), Codec: c.String(), Key: frame.Key, Timestamp: frame.Timestamp, Data: data})
}

// Admitted passes on why some of a session's streams have no picture.
func (d *watchDriver) Admitted(_ mono.Time, _ int, grant *dial.Grant) {
	if len(grant.NotLive) > 0 && d.onRefusal != nil {
		go d.onRefusal(&RefusedError{Reason: string(signal.NotLive), Detail: "nobody is sending " + strings.Join(grant.NotLive, ", ")})
	}
	if streams := grant.Answer.Undecodable; streams != "" && d.onRefusal != nil {
		go d.onRefusal(&RefusedError{Reason: string(signal.UnsupportedCodec), Detail: "the viewer lacks the codec of " + streams})
	}
	if len(grant.Keyless) > 0 && d.onRefusal != nil {
		go d.onRefusal(&RefusedError{Reason: string(signal.Unavailable), Detail: "no picture until the sender's next keyframe: " + strings.Join(grant.Keyless, ", ")})
	}
}

func (d *watchDriver) Connected(mono.Time) {
	select {
	case d.connected <- struct{}{}:
	default: // only the first time is waited for
	}
}

func (d *watchDriver) Failed(_ mono.Time, err error) {
	d.setback = err
	if refusal, ok := errors.AsType[*RefusedError](err); ok && d.onRefusal != nil {
		go d.onRefusal(refusal)
	}
}

func (d *watchDriver) Ended(_ mono.Time, err error) { d.end(err) }
func (d *watchDriver) Asking(mono.Time)             {}
func (d *watchDriver) NACKed(mono.Time, int)        {}
func (d *watchDriver) AskedKeyframe(mono.Time)      {}
