package viewer

import (
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/codec/opus"
)

// redPatience is how long a lost audio packet is waited for if a copy of it may follow. It covers an edge's last copy and its longest tick.
const redPatience = 130 * time.Millisecond

// receiveRED takes a packet of redundant audio (RFC 2198) as the Opus packets that it holds.
// RED gives a copy no sequence number, so that is worked out from its age and its length.
func (t *receiveTrack) receiveRED(now mono.Time, header *rtp.Header, payload []byte) {
	seq, timestamp := header.SequenceNumber, header.Timestamp
	header.PayloadType = t.formats[0].payloadType
	for _, block := range opus.UnpackRED(make([]opus.Block, 0, 4), payload) {
		samples := uint32(opus.Samples(block.Packet))
		if block.Offset == 0 || t.assembler != nil && samples > 0 && block.Offset%samples == 0 {
			header.SequenceNumber, header.Timestamp = seq-uint16(block.Offset/max(samples, 1)), timestamp-block.Offset
			t.receivePlain(now, header, block.Packet)
		}
	}
}
