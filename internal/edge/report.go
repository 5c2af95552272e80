package edge

import (
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/ntp"
	"spillway.example/spillway/internal/transport"
)

const (
	reportEvery = time.Second
	// heartbeatAfter leaves room for one to be lost before a viewer's 600 ms of patience run out.
	heartbeatAfter = 150 * time.Millisecond
)

// report sends sender reports. They keep sound in step with the picture, and
// tell a viewer that has had no media for a while that its edge is alive.
func (v *viewer) report(now mono.Time, conn *transport.Conn) {
	if now.Sub(v.reported) < reportEvery && now.Sub(v.sent) < heartbeatAfter {
		return
	}
	compound, clock := v.shard.reports[:0], ntp.At(now)
	for i := range v.streams {
		s := &v.streams[i]
		var position media.Position
		if p := s.frames.Publication(); p != nil {
			position = p.PositionAt(now)
		}
		compound = s.video.AppendReport(compound, clock, uint32(position))
		if s.sound != nil {
			compound = s.sound.line.AppendReport(compound, clock, position.Timestamp(media.Opus))
		}
	}
	conn.WriteRTCP(compound)
	v.shard.reports, v.reported, v.sent = compound, now, now
}

// roundTrip returns the time that a report block implies, or zero if it implies none.
func roundTrip(now mono.Time, block rtcp.ReceptionReport) time.Duration {
	trip := ntp.Middle(ntp.At(now)) - block.LastSenderReport - block.Delay
	if block.LastSenderReport == 0 || int32(trip) < 0 {
		return 0
	}
	return ntp.Duration(trip)
}
