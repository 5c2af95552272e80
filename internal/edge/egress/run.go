package egress

import (
	"encoding/binary"

	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/internal/rtc/gcm"
)

// runSpread is how much smaller than the first the packets of a run may be. An even cut leaves a frame's last about that short.
const runSpread = 32

// anySize is larger than every packet.
const anySize = gcm.MaxSize

// run is packets of one frame and of about one size, decided on but not yet written. Planning is done on runs, so that
// a packet costs only its own header fields.
type run struct {
	header    header
	track     *DownTrack
	payloads  [][]byte
	seq       repair.Seq // of the first
	size      int        // of the first, which is the largest
	bytes     int        // of all, without padding
	padded    int        // the size that they are sent at
	endsTrain bool       // so its last packet needs no padding
	marker    bool       // on the last
	twice     bool       // parameter sets: a browser that gets them late shows a damaged picture
	repair    bool       // it has been sent before, as RTX or not
	rtx       bool
	probe     bool
}

// extend takes payloads into the run while they are alike, and it has less than limit bytes. It takes one at least.
func (r *run) extend(payloads [][]byte, limit int) {
	header, largest := int(r.header.size), len(payloads[0])
	spread := uint(runSpread)
	if r.track.unpadded {
		spread = 0
	}
	count, bytes := 1, header+largest
	for ; count < len(payloads) && bytes < limit && uint(largest-len(payloads[count])) <= spread; count++ {
		bytes += header + len(payloads[count])
	}
	r.payloads, r.size, r.bytes = payloads[:count], header+largest, bytes
}

func (r *run) packets() int {
	if r.twice {
		return 2
	}
	return len(r.payloads)
}

// reach returns the size to which its packets can be padded. What is too much for RTP's
// padding goes after the header extensions, where zeros are skipped.
func (r *run) reach() int32 {
	switch {
	case r.track.unpadded:
		return int32(r.size)
	case r.header.numberAt == 0:
		return int32(r.size + maxPadding - runSpread)
	}
	return anySize
}

// write describes the run's packets, of which out has room for all, and counts them as sent.
func (r *run) write(out []gcm.Packet, sent *Sent) {
	l, number := r.track, sent.First+repair.Seq(sent.Numbered)
	ssrc, index := l.SSRC, r.seq
	if r.rtx {
		ssrc, index = l.RTXSSRC, l.rtx
	}
	last, header := len(r.payloads)-1, int(r.header.size)
	bytes := r.padded * len(r.payloads)
	for i, payload := range r.payloads {
		p := &out[i]
		p.Header, p.Payload = r.header.bytes, payload
		p.Nonce.Set(ssrc, uint64(index)+uint64(i))
		binary.BigEndian.PutUint16(p.Header[sequenceAt:], uint16(index)+uint16(i))
	}
	if r.endsTrain && !r.twice {
		r.header.pad(out[:last], r.padded)
		out[last].HeaderSize, out[last].Padding = uint16(header), 0
		bytes += out[last].Size() - r.padded
	} else {
		r.header.pad(out[:last+1], r.padded)
	}
	r.header.number(out[:last+1], uint16(number))
	if r.marker {
		out[last].Header[1] |= markerBit
	}
	if sent.Bytes += bytes; r.twice {
		out[1] = out[0]
		sent.Bytes += bytes
	}
	r.count(number, sent)
}

// count enters a written run, whose first packet took a transport number if it takes any, in its track and its batch.
func (r *run) count(number repair.Seq, sent *Sent) {
	l, packets := r.track, len(r.payloads)
	payload := r.bytes - packets*int(r.header.size)
	if r.header.numberAt != 0 {
		sent.Numbered += packets
	}
	if r.header.numberAt != 0 && !r.probe {
		if l.opened == 0 && r.seq == l.key {
			l.opened = number
		}
		if r.seq+repair.Seq(packets) == l.seq {
			l.tail = number + repair.Seq(packets-1)
		}
	}
	if !r.repair && !r.probe {
		sent.Fresh += packets
		if l.video() {
			sent.Video += payload
		}
	}
	if r.rtx && r.repair && l.repairs != nil {
		l.repairs.note(r.seq, number)
	}
	if r.rtx {
		l.rtx += repair.Seq(packets)
	} else {
		l.packets, l.octets = l.packets+uint32(packets), l.octets+uint32(payload)
	}
}
