package egress

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/opus"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/offer"
)

const (
	// MaxRedundancy is the most extra copies that an audio frame can be sent in.
	MaxRedundancy = 2
	// audioHistoryPackets covers 640 ms of 20 ms frames, which is longer than a player waits for one.
	audioHistoryPackets = 32
	// A packet that is sent again keeps its transport-wide number, so feedback would report it as very late.
	// After a retransmission, a track therefore sends unnumberedPackets without such numbers.
	unnumberedPackets = 500
)

// copyDistances says, for each level of redundancy, how many packets later a frame's copies leave, the longest first.
// They are spread out so that one burst of loss seldom takes them all. See journal/audio-repair.md.
var copyDistances = [MaxRedundancy + 1][]repair.Seq{1: {2}, 2: {4, 2}}

// audioHistory holds a track's latest packets, by sequence number.
type audioHistory [audioHistoryPackets]sentAudio

// sentAudio is one audio packet. Audio has no RTX, so a retransmission reuses the packet's SRTP index, and must equal it byte for byte.
// The packet is therefore kept as it was written, and is never built a second time.
type sentAudio struct {
	sentFrame
	packet gcm.Packet
}

// at returns a packet's entry, or nil if it is not kept. The history may be nil.
func (h *audioHistory) at(seq repair.Seq) *sentAudio {
	if h == nil {
		return nil
	}
	if sent := &h[uint64(seq)%audioHistoryPackets]; sent.Frame != nil && sent.first == seq {
		return sent
	}
	return nil
}

// NewAudioTrack returns a track of Opus. Only a browser's packets are padded: libdatachannel hands padding to the decoder.
// And only a browser is sent duplicates unasked, since it is known to put audio back in order.
func NewAudioTrack(offered offer.Line, browser bool) DownTrack {
	l := newTrack(offered)
	format, _ := offered.Format(media.Opus)
	l.unpadded, l.redType, l.duplicates = !browser, format.REDPayloadType, browser && format.REDPayloadType == 0
	if format.Feedback.Has(offer.NACK) {
		l.keepAudio()
	}
	return l
}

// keepAudio starts the history. Most tracks never need one, and so do not pay for it.
func (l *DownTrack) keepAudio() {
	if l.audio == nil {
		l.audio = new(audioHistory)
	}
}

// TakesRedundancy reports whether the track can send extra copies of its frames: as RED (RFC 2198), or else as duplicate packets.
func (l *DownTrack) TakesRedundancy() bool { return l.redType != 0 || l.duplicates }

// SetRedundancy sets the number of extra copies of each audio frame, up to MaxRedundancy, if the track takes any.
func (l *DownTrack) SetRedundancy(copies int) {
	if !l.TakesRedundancy() {
		return
	}
	if l.redundancy = uint8(copies); copies > 0 {
		l.keepAudio()
	}
	if l.duplicates {
		l.unpadded = copies > 0 // or the padding would be duplicated too
	}
}

// Redundancy returns how many extra copies of each frame the track sends.
func (l *DownTrack) Redundancy() int { return int(l.redundancy) }

// Duplicates reports whether each copy is a packet of its own.
func (l *DownTrack) Duplicates() bool { return l.duplicates }

// TakeAudio gathers an audio frame, and the copies of earlier frames that are due with it.
func (b *Batch) TakeAudio(l *DownTrack, f *media.Frame, stamp media.Position) {
	frame := sentFrame{Frame: f, first: l.seq, timestamp: stamp.Timestamp(f.Codec)}
	l.seq++
	if l.audio != nil {
		l.audio[uint64(frame.first)%audioHistoryPackets] = sentAudio{sentFrame: frame}
	}
	if l.duplicates {
		for _, distance := range copyDistances[l.redundancy] {
			b.resendAudio(l, frame.first-distance)
		}
	}
	r := b.add(l, &frame, 0, Unlimited, false)
	if l.redundancy == 0 || l.duplicates {
		return
	}
	if payloads := b.red.payloadFor(l, &frame); payloads != nil {
		added := len(payloads[0]) - len(r.payloads[0])
		r.header.bytes[1], r.payloads = l.redType, payloads
		r.size, r.bytes, b.bytes = r.size+added, r.bytes+added, b.bytes+added
	}
}

// RepairAudio gathers an audio packet that the viewer asks for again, and reports whether the track still has it.
func (b *Batch) RepairAudio(l *DownTrack, wire uint16) bool {
	l.keepAudio() // some clients ask without having offered to
	return b.resendAudio(l, l.seq.Nearest(wire))
}

func (b *Batch) resendAudio(l *DownTrack, seq repair.Seq) bool {
	l.numberedFrom = l.seq + unnumberedPackets
	sent := l.audio.at(seq)
	if sent != nil {
		b.resends = append(b.resends, &sent.packet)
		b.bytes += max(sent.packet.Size(), fixedHeader+len(sent.Payloads[0]))
	}
	return sent != nil
}

// redCacheSlots allows for the latest frames of a few dozen streams. A collision only costs building a payload again.
const redCacheSlots = 256

// redCache holds RED payloads, so that a shard builds each one once for all its viewers.
type redCache [redCacheSlots]struct {
	contents redContents
	payloads [][]byte // one payload, which nobody changes; nil if no copy fits beside the frame
}

// redContents is all that decides a RED payload's bytes.
type redContents struct {
	primary     *media.Frame
	earlier     [MaxRedundancy]*media.Frame
	offsets     [MaxRedundancy]uint32
	payloadType uint8
}

// payloadFor returns a frame's RED payload, or nil. The copies come from the track's own history,
// so a viewer is never sent audio from before it joined, moved or unmuted.
func (c *redCache) payloadFor(l *DownTrack, f *sentFrame) [][]byte {
	contents := redContents{primary: f.Frame, payloadType: l.types[media.Opus].media}
	for i, distance := range copyDistances[l.redundancy] {
		if sent := l.audio.at(f.first - distance); sent != nil {
			contents.earlier[i], contents.offsets[i] = sent.Frame, f.timestamp-sent.timestamp
		}
	}
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing
	slot := &c[(uint64(f.Position)+uint64(f.Publication.Name)+uint64(l.redundancy))*goldenRatio>>32%redCacheSlots]
	if slot.contents != contents {
		slot.contents, slot.payloads = contents, contents.build()
	}
	return slot.payloads
}

func (c *redContents) build() [][]byte {
	earlier := make([]opus.Block, 0, MaxRedundancy)
	for i, f := range c.earlier {
		if f != nil {
			earlier = append(earlier, opus.Block{Packet: f.Payloads[0], Offset: c.offsets[i]})
		}
	}
	if payload := opus.PackRED(c.payloadType, earlier, c.primary.Payloads[0], media.MaxPayload); payload != nil {
		return [][]byte{payload}
	}
	return nil
}
