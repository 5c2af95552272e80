package edge

import (
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/ntp"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/media"
)

const (
	// Receiver reports measure a round trip by sender reports. Once a viewer is in sync, and if transport-cc
	// measures its link, they are needed only against the drift of its clock. Each round of them costs a send.
	reportEvery, inSyncAfter, reportInSync = time.Second, 3 * time.Second, 4 * time.Second
	// heartbeatAfter leaves room for one to be lost before a viewer's 600 ms of patience run out.
	heartbeatAfter = 150 * time.Millisecond
	// Below thinRate, in bit/s, that would be more packets than the media. A path that has just lost
	// the edge its feed by overflowing would then never clear. Such a viewer gets one every thinHeartbeat.
	thinRate, thinHeartbeat = 200_000, 70 * time.Millisecond
	// After lullAfter without media, heartbeats come faster and in copies. A dozen can fit in one burst
	// of loss, and an origin's death would then move viewers. The copies are one send, and there is no media to send.
	lullAfter, lullHeartbeat = 250 * time.Millisecond, 50 * time.Millisecond
	// Each copy takes about copyRate of a path that limits packets. Together they take no more than the media did.
	copyRate, mostCopies = thinRate / 2, 4
)

// reportTimes is when a viewer was last sent sender reports.
type reportTimes struct {
	last    mono.Time // on any track
	synced  mono.Time // on all its tracks
	vouched mono.Time // when the edge had last been fed, as of the last
}

// report sends sender reports. They keep sound in step with the picture, and
// tell a viewer that has had no media for a while that its edge is alive.
func (v *viewer) report(now mono.Time, conn interface{ WriteRTCP(compound []byte) }) {
	every, copies := v.syncEvery(now), 1
	// On a stream of few packets, one burst of loss is as long a silence as a dead edge's.
	unheard := v.link.Overdue(now) && v.canSpare(mostCopies) && !v.edge.control.behind()
	switch quiet := now.Sub(v.progress.sent); {
	case unheard:
		every, copies = lullHeartbeat, mostCopies
	case quiet >= heartbeatAfter && v.progress.queued >= pressure.LateLag:
		every = heartbeatAfter // its media is waiting for the edge's own path, and more heartbeats would take the media's place
	case quiet >= lullAfter && v.demand.payload < thinRate:
		every = thinHeartbeat
	case quiet >= lullAfter:
		every, copies = lullHeartbeat, min(v.demand.payload/copyRate, mostCopies)
	case quiet >= heartbeatAfter:
		every = heartbeatAfter
	}
	all := now.Sub(v.reports.synced) >= v.syncEvery(now)
	if !all && now.Sub(v.reports.last) < every || !v.worthStaying(now) {
		return
	}
	if unheard {
		v.spend(copies)
	}
	clock, streams := ntp.At(now), v.streams[:1]
	if all {
		v.reports.synced, streams = now, v.streams
	}
	// Each report has a compound of its own, since GStreamer reads only the first in each.
	write := func(track *egress.DownTrack, cname string, timestamp uint32) {
		v.shard.reports = track.AppendReport(v.shard.reports[:0], clock, timestamp, cname)
		conn.WriteRTCP(v.shard.reports)
	}
	for range copies - 1 {
		track, timestamp := streams[0].leading(streams[0].frames.StampAt(now))
		write(track, streams[0].id.Stream, timestamp)
	}
	for i := range streams {
		s := &streams[i]
		position := s.frames.StampAt(now)
		track, timestamp := s.leading(position)
		write(track, s.id.Stream, timestamp)
		if all && s.sound != nil && !s.listening {
			write(&s.sound.track, s.id.Stream, position.Timestamp(media.Opus))
		}
	}
	v.reports.last, v.reports.vouched = now, v.edge.fedAt()
}

// syncEvery returns the time between reports on all the viewer's tracks.
func (v *viewer) syncEvery(now mono.Time) time.Duration {
	if v.liveness.feedbacks >= regularFeedback && now.Sub(v.demand.came) > inSyncAfter {
		return reportInSync
	}
	return reportEvery
}

// worthStaying reports whether the viewer should hear that its edge is alive. One that has yet to get a
// picture may have spent most of its 3 s waiting for a keyframe, and cannot also wait for a feed to come
// back. It gets a heartbeat only if the edge has been fed since the last.
func (v *viewer) worthStaying(now mono.Time) bool {
	return v.fedWithin(now, starvedAfter) && (v.edge.fedAt() > v.reports.vouched || !v.lacksPicture()) && !v.stranded()
}

// lacksPicture reports whether a live stream has yet to start.
func (v *viewer) lacksPicture() bool {
	for i := range v.streams {
		if s := &v.streams[i]; s.served == 0 && s.frames.Publication() != nil && !s.soundOnly() {
			return true
		}
	}
	return false
}

// roundTrip returns the time that a report block implies, or zero if it implies none.
func roundTrip(now mono.Time, block rtcp.ReceptionReport) time.Duration {
	trip := ntp.Middle(ntp.At(now)) - block.LastSenderReport - block.Delay
	if block.LastSenderReport == 0 || int32(trip) < 0 {
		return 0
	}
	return ntp.Duration(trip)
}
