package viewer

import (
	"slices"
	"strings"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
)

const (
	// videoPatience gives a hole about the ten requests that a browser makes at a 40 ms round trip.
	videoPatience = 700 * time.Millisecond
	// A browser asks as often on a long path, so there a hole gets persistentTrips round trips, up to longestPersistence.
	persistentTrips, longestPersistence = 6, 1500 * time.Millisecond
	// audioPatience only waits out reordering, since browsers ask for no audio again.
	audioPatience = 20 * time.Millisecond
	// A browser asks for a keyframe every keyRetry while it needs one, and after
	// stallRetry without a frame. It stops when no packet has come for keySilence.
	keyRetry   = 200 * time.Millisecond
	stallRetry = 3 * time.Second
	keySilence = 5 * time.Second
)

// receiveTrack receives one media line of a session.
type receiveTrack struct {
	source      dial.Source
	payloadType uint8 // of the last packet
	codec       media.Codec
	red         uint8 // the payload type of redundant audio, or zero
	audio       bool
	shown       bool // a frame of it has been delivered
	names       names
	highest     uint16              // sequence number
	assembler   *assemble.Assembler // nil until the first packet
	heard       mono.Time           // when the last packet came
	progressed  mono.Time           // when the last frame was whole, or else the first packet came
	timestamp   uint32              // of that frame
	step        int32               // from the timestamp of the one before
	held        []assemble.Frame    // a successor's first frames, until the old edge has sent its last
	asked       mono.Time           // when the last PLI left
	backlog     backlog

	session      *session
	line, stream int
	answered     bool
	formats      []format
	handOver     cursor   // where a draining edge will stop the line
	told         *cursor  // the earliest start that the next edge has been asked for
	reported     struct { // the latest sender report
		ntp       uint64
		timestamp uint32
	}
	clock soundClock
}

type format struct {
	payloadType, rtx uint8
	codec            media.Codec
}

func (t *receiveTrack) answer(line dial.Line) {
	t.answered, t.source = true, line.Source
	for _, f := range line.Formats {
		if codec := f.Codec(); codec != 0 {
			t.formats = append(t.formats, format{f.PayloadType, f.RTX, codec})
		} else if t.audio && strings.EqualFold(f.Name, "red") {
			t.red = f.PayloadType
		}
	}
}

// adopt takes a packet whose SSRC was not signalled, if its payload type fits and the line lacks such a source.
func (t *receiveTrack) adopt(now mono.Time, header *rtp.Header, payload []byte) bool {
	for _, f := range t.formats {
		switch {
		case f.payloadType == header.PayloadType && t.assembler == nil:
			t.source.SSRC = header.SSRC
			t.receive(now, header, payload)
			return true
		case f.rtx == header.PayloadType && t.source.RTX == 0:
			t.source.RTX = header.SSRC
			t.receiveRepair(now, header, payload)
			return true
		}
	}
	return false
}

func (t *receiveTrack) receive(now mono.Time, header *rtp.Header, payload []byte) {
	if t.red != 0 && header.PayloadType == t.red && len(t.formats) > 0 {
		t.receiveRED(now, header, payload)
	} else {
		t.receivePlain(now, header, payload)
	}
}

func (t *receiveTrack) receivePlain(now mono.Time, header *rtp.Header, payload []byte) {
	s := t.session
	if tap := s.viewer.config.Tap; tap != nil && !t.audio {
		tap(now, s.number, t.stream, header, payload)
	}
	newest := t.assembler == nil || int16(header.SequenceNumber-t.highest) > 0
	if newest && (t.assembler == nil || header.PayloadType != t.payloadType) && !t.changeFormat(now, header) {
		return
	}
	if newest {
		t.highest = header.SequenceNumber
	} else if header.PayloadType != t.payloadType && t.inOtherCodec(header) {
		return
	}
	if t.readCSRCs(now, header); len(payload) > 0 && t.outlivesDrain(header) {
		s.forgetDrain()
	}
	if len(payload) > 0 && t.overlaps(header.Timestamp) {
		t.avoidOverlap(payload)
	}
	t.readPlayoutDelay(now, header)
	if t.heard = now; t.backlog.since == 0 && !t.audio {
		t.backlog = backlog{since: now, bytes: s.bytes}
	}
	t.assembler.Push(now, header, t.condensed(payload, 0))
}

func (t *receiveTrack) receiveRepair(now mono.Time, header *rtp.Header, payload []byte) {
	const originalNumber = 2 // bytes
	if t.assembler != nil && !t.inOtherCodec(header) {
		t.readCSRCs(now, header)
		t.readPlayoutDelay(now, header)
		t.assembler.PushRTX(now, header, t.condensed(payload, originalNumber))
	}
}

// inOtherCodec reports whether a repair or a late packet is from the far side of a change of codec. Its bytes could pass for a frame of this one.
func (t *receiveTrack) inOtherCodec(header *rtp.Header) bool {
	return slices.ContainsFunc(t.formats, func(f format) bool {
		return f.codec != t.codec && (f.payloadType == header.PayloadType || f.rtx == header.PayloadType)
	})
}

// readPlayoutDelay passes a packet's playout-delay extension to Config.PlayoutDelay.
func (t *receiveTrack) readPlayoutDelay(now mono.Time, header *rtp.Header) {
	if s := t.session; s.playoutDelay != 0 {
		if extension := header.GetExtension(s.playoutDelay); extension != nil {
			s.viewer.config.PlayoutDelay(now, t.stream, extension)
		}
	}
}

// condensed applies Config.Condense to what follows a packet's first bytes.
func (t *receiveTrack) condensed(payload []byte, first int) []byte {
	condense := t.session.viewer.config.Condense
	if condense == nil || t.codec != media.H264 || len(payload) < first {
		return payload
	}
	return payload[:first+len(condense(payload[first:]))]
}

// changeFormat follows the payload type, which changes when a sender comes back
// with another codec. It reports false for a type that the answer did not list.
func (t *receiveTrack) changeFormat(now mono.Time, header *rtp.Header) bool {
	i := slices.IndexFunc(t.formats, func(f format) bool { return f.payloadType == header.PayloadType })
	if i < 0 {
		return false
	}
	t.payloadType = header.PayloadType
	if t.codec == t.formats[i].codec {
		return true
	}
	t.count(&t.session.viewer.past)
	t.codec, t.progressed = t.formats[i].codec, now
	// Asking for a lost start would hide from the lab how a server copes with browsers.
	s, stream, audio := t.session, t.stream, t.audio // the track moves when a stream is added
	deliver := func(now mono.Time, frame *assemble.Frame) { s.track(stream, audio).deliver(now, frame) }
	config := assemble.Config{Codec: t.codec, Patience: videoPatience, AwaitStart: true, Deliver: deliver}
	switch {
	case t.red != 0:
		config.Patience = redPatience
	case t.audio:
		config.Patience = audioPatience
	default:
		config.Persistence = min(persistentTrips*t.session.peer.RTT(), longestPersistence)
	}
	t.assembler = assemble.New(config)
	return true
}

func (t *receiveTrack) deliver(now mono.Time, frame *assemble.Frame) {
	t.progressed, t.timestamp, t.step = now, frame.Timestamp, int32(frame.Timestamp-t.timestamp)
	t.backlog = backlog{}
	if t.noteReceived(frame.Timestamp); !t.hold(now, frame) {
		t.show(now, frame)
	}
}

// show passes a frame on. One that the viewer cannot use ends the chain.
func (t *receiveTrack) show(now mono.Time, frame *assemble.Frame) bool {
	if t.mayRepeat(frame) {
		t.session.viewer.startsOver = true
		return false
	}
	// Both edges send the sound during a drain. One that has reached what was heard already can take over without a gap.
	if v := t.session.viewer; t.audio && v.cursors[t.line].covers(frame.Timestamp) {
		if !t.shown {
			v.wait = wait{}
		}
	} else if !v.deliver(now, t, frame) {
		t.skipGroup(now)
		return false
	}
	t.shown = true
	return true
}

// skipGroup gives up the frames until the next keyframe. The link has brought this one, and is not to blame for that wait.
func (t *receiveTrack) skipGroup(now mono.Time) {
	t.assembler.Break()
	t.backlog = backlog{since: now, explained: true}
}

func (t *receiveTrack) tick(now mono.Time) (next mono.Time) {
	if t.assembler == nil {
		return mono.Never
	}
	s := t.session
	s.missing, next = t.assembler.Poll(now, s.missing[:0])
	if next = min(next, t.release(now)); t.audio {
		return next
	}
	if len(s.missing) > 0 {
		t.nack(now, s.missing)
	}
	if now >= t.keyframeDue(now) {
		t.askKeyframe(now)
	}
	return min(next, t.keyframeDue(now))
}

func (t *receiveTrack) keyframeDue(now mono.Time) mono.Time {
	switch {
	case now.Sub(t.heard) > keySilence, !t.wanted():
		return mono.Never
	case t.assembler.NeedsKey():
		return t.asked.Add(keyRetry)
	default:
		return max(t.asked, t.progressed).Add(stallRetry)
	}
}

func (t *receiveTrack) nack(now mono.Time, numbers []uint16) {
	t.backlog.lossy = true
	pairs := rtcp.NackPairsFromSequenceNumbers(numbers)
	t.session.send(now, &rtcp.TransportLayerNack{SenderSSRC: ownSSRC, MediaSSRC: t.source.SSRC, Nacks: pairs})
	t.session.viewer.observer.NACKed(now, len(numbers))
}

func (t *receiveTrack) askKeyframe(now mono.Time) {
	t.asked = now
	t.session.send(now, &rtcp.PictureLossIndication{SenderSSRC: ownSSRC, MediaSSRC: t.source.SSRC})
	t.session.viewer.observer.AskedKeyframe(now)
}

func (t *receiveTrack) count(stats *Stats) {
	if t.assembler == nil {
		return
	}
	counted := t.assembler.Stats()
	stats.Packets += counted.Received
	stats.Repaired += counted.Repaired
	stats.Lost += counted.Lost
	stats.Skipped += counted.Skipped
}
