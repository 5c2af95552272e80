// Package egress turns shared frames into one viewer's RTP packets, in as few sends as it can.
package egress

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/offer"
)

// DownTrack is one m= line of a viewer's session: an SSRC whose numbers run on
// without a gap, whichever layer or publication its frames come from.
type DownTrack struct {
	SSRC, RTXSSRC uint32

	// What was negotiated is copied here, since every packet needs it and a pointer away is a cache miss away.
	types             [media.CodecLimit]payloadTypes // by codec
	numberID, delayID uint8                          // header extensions; zero if not in use
	turnID            uint8                          // likewise
	// exact is set on a video track without RTX. Its repairs reuse their numbers,
	// and with them their nonces, so each must equal the first sending byte for
	// byte. Such a track carries nothing that varies: no padding, no transport numbers.
	exact     bool
	unpadded  bool
	awaited   bool       // the viewer has asked for the next packet
	named     bool       // its keyframes carry their publication's name
	seq       repair.Seq // of the next packet
	rtx       repair.Seq
	delay     playoutDelay
	hint      hint
	hinted    repair.Seq // the frames that begin here or later carry the hint
	withdrawn *withdrawnHint
	// The first packets of the keyframe that asks for no playout delay, zero unless that holds, and of the latest frame that was to state a change.
	unbuffered, restated repair.Seq

	sending sentFrame // the frame in hand
	holds   bool      // its loan, since it has outlasted a batch
	largest int32     // scratch, while a batch is lined up
	offset  int       // how many of its packets have been taken
	history history

	repairs *repairLog // nil until Repaired is called

	audio        *audioHistory // nil on a video track, and until an audio track needs it
	numberedFrom repair.Seq    // packets before this one carry no transport-wide number
	redundancy   uint8         // extra copies of each audio frame
	redType      uint8         // the payload type of RED, or zero
	duplicates   bool          // copies are sent as duplicate packets, for want of RED

	key             repair.Seq // the first packet of the latest keyframe
	opened          repair.Seq // its transport number, zero until it has left, or repaired
	tail            repair.Seq // the transport number under which its latest packet last left
	packets, octets uint32
}

type payloadTypes struct {
	offered    bool
	media, rtx uint8
}

// repaired marks a track whose latest keyframe's first packet has been sent again.
const repaired repair.Seq = -1

// hint is a CSRC that a track's packets carry. It is the one header field that a browser shows to a page.
type hint struct {
	value uint32
	set   bool
}

// withdrawnHint is one that only the frames which began in some span carry. Their repairs must still equal them.
type withdrawnHint struct {
	value       uint32
	from, until repair.Seq
	earlier     *withdrawnHint
}

// sentFrame is all that it takes to write a frame's packets again.
type sentFrame struct {
	*media.Frame
	first     repair.Seq
	timestamp uint32
	delay     playoutDelay // as of its first sending; kept only for the keyframes of an exact track
}

func newTrack(offered offer.Line) DownTrack {
	// Receivers assume that no wrap has happened yet, so numbers start in the lower half.
	first := func() repair.Seq { return 1 + rand.N[repair.Seq](1<<15-1) }
	l := DownTrack{SSRC: newSSRC(), RTXSSRC: newSSRC(), seq: first(), rtx: first(), numberID: offered.TransportCC}
	for _, format := range offered.All() {
		l.types[format.Codec] = payloadTypes{true, format.PayloadType, format.RTXPayloadType}
	}
	return l
}

// NewVideoTrack returns a track that remembers what it has sent.
func NewVideoTrack(offered offer.Line) DownTrack {
	l := newTrack(offered)
	l.history.historyRing, l.delayID, l.turnID = new(historyRing), offered.PlayoutDelay, offered.Orientation
	if slices.ContainsFunc(offered.All(), func(f offer.Format) bool { return f.RTXPayloadType == 0 }) {
		l.exact, l.unpadded, l.numberID, l.history.delays = true, true, 0, new([historyFrames]playoutDelay)
	}
	return l
}

// ssrcs counts from a random start. Drawn one by one, two of a session could be equal, and would share their nonces.
var ssrcs atomic.Uint64

func init() { ssrcs.Store(uint64(rand.Uint32())) }

// newSSRC avoids 0 and 1, which receivers use for themselves.
func newSSRC() uint32 { return uint32(2 + ssrcs.Add(1)%(1<<32-2)) }

func (l *DownTrack) video() bool { return l.history.historyRing != nil }

// Numbered reports whether the track's packets carry transport-wide numbers.
func (l *DownTrack) Numbered() bool { return l.numberID != 0 }

// WithdrawHint leaves the hint off the frames from now on.
func (l *DownTrack) WithdrawHint() {
	if l.hint.set {
		l.hint, l.withdrawn = hint{}, &withdrawnHint{l.hint.value, l.hinted, l.seq, l.withdrawn}
	}
}

func (l *DownTrack) hintOf(f *sentFrame) hint {
	if l.hint.set && f.first >= l.hinted {
		return l.hint
	}
	for w := l.withdrawn; w != nil; w = w.earlier {
		if f.first >= w.from && f.first < w.until {
			return hint{w.value, true}
		}
	}
	return hint{}
}

// Hint puts a value on every frame from now on. Only the first call counts, so that a repair equals what it repairs.
func (l *DownTrack) Hint(value uint32) {
	if !l.hint.set {
		l.hint, l.hinted = hint{value, true}, l.seq
	}
}

// NamePublications has each keyframe, and so each audio frame, carry its publication's name as a CSRC. Call it before the first frame.
func (l *DownTrack) NamePublications() { l.named = true }

// Idle reports whether the track is ready for another frame.
func (l *DownTrack) Idle() bool { return l.sending.Frame == nil }

// InHand reports whether a frame has been begun, and has yet to leave whole.
func (l *DownTrack) InHand(f *media.Frame) bool { return l.sending.Frame == f }

// Takes reports whether the viewer can decode a codec.
func (l *DownTrack) Takes(codec media.Codec) bool {
	return codec < media.CodecLimit && l.types[codec].offered
}

// Begin gives an idle track its next frame. One that the viewer cannot decode is dropped.
// The caller has just found the frame in the cache, and calls Batch.Take before it rests.
func (l *DownTrack) Begin(f *media.Frame, stamp media.Position) {
	if !l.Takes(f.Codec) {
		return
	}
	l.sending, l.offset = sentFrame{f, l.seq, stamp.Timestamp(f.Codec), l.delay}, 0
	if l.video() {
		l.history.add(l.sending)
		if f.Key {
			l.key, l.opened = l.seq, 0
		}
	}
}

// hold keeps the payloads of a frame in hand readable, however long the rest of it has to wait.
func (l *DownTrack) hold() {
	if !l.Idle() && !l.holds {
		l.holds = true
		l.sending.Loan.Hold()
	}
}

// finish lets go of the frame in hand.
func (l *DownTrack) finish() {
	if l.holds {
		l.sending.Loan.Release()
	}
	l.sending, l.holds = sentFrame{}, false
}

// FrameOf returns the frame of a packet that the track can still repair, or nil.
func (l *DownTrack) FrameOf(wire uint16) *media.Frame {
	f, _ := l.recall(wire)
	return f.Frame
}

// RestOfFrame is FrameOf, and also returns how many packets of the frame there are from that one on.
func (l *DownTrack) RestOfFrame(wire uint16) (*media.Frame, int) {
	f, seq := l.recall(wire)
	if f.Frame == nil {
		return nil, 0
	}
	return f.Frame, len(f.Payloads) - int(seq-f.first)
}

func (l *DownTrack) recall(wire uint16) (sentFrame, repair.Seq) {
	seq := l.seq.Nearest(wire)
	if seq >= l.seq {
		return sentFrame{}, seq
	}
	f := l.history.find(seq)
	if f.Frame != nil && int(seq-f.first) >= len(f.Payloads) { // a number that was spent
		return sentFrame{}, seq
	}
	return f, seq
}

// OpeningPacket returns the first packet of the latest keyframe.
func (l *DownTrack) OpeningPacket() uint16 { return uint16(l.key) }

// Opened returns the transport number of that packet, or zero if it has none or has been repaired.
func (l *DownTrack) Opened() repair.Seq { return max(l.opened, 0) }

// Tail returns the track's latest packet, and the transport number under which it last left, or zero.
func (l *DownTrack) Tail() (seq uint16, number repair.Seq) { return uint16(l.seq - 1), l.tail }
