package viewer

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtp"
)

// The first packet after a change of codec is lost, and its copy comes before any other.
func TestARepairInAnotherCodecIsNoFrameOfThisOne(t *testing.T) {
	const vp8Repair, h264Repair = 97, 109
	for payloadType, frames := range map[uint8]int{vp8Repair: 1, h264Repair: 0} {
		inWorld(t, func(w *world) {
			w.run(1100 * time.Millisecond)
			w.edges[0].unfed = true
			w.run(100 * time.Millisecond)
			track, before := &w.viewer.current.tracks[0], len(w.frames)
			header := &rtp.Header{Marker: true, PayloadType: payloadType, SSRC: track.source.RTX, Timestamp: track.timestamp + frameTicks}
			w.viewer.current.RTP(w.now, header, append(binary.BigEndian.AppendUint16(nil, track.highest+1), 0x10, 1, 0, 0, 0))
			within(t, "frames", len(w.frames)-before, frames, frames)
		})
	}
}
