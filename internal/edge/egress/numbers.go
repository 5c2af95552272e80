package egress

import (
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// Numbers are what another edge needs to go on with a track.
type Numbers struct {
	SSRC, RTXSSRC   uint32
	Next, NextRTX   repair.Seq // the indexes of the next packets
	Packets, Octets uint32     // as in sender reports
}

// Numbers returns the track's, between two batches. The rest of a frame in hand counts as lost, so that a viewer never takes its start for all of it.
func (l *DownTrack) Numbers() Numbers {
	next := l.seq
	if !l.Idle() {
		next = l.sending.first + repair.Seq(len(l.sending.Payloads))
	}
	return Numbers{l.SSRC, l.RTXSSRC, next, l.rtx, l.packets, l.octets}
}

// Continue has a new track go on from another edge's, so many indexes higher.
func (l *DownTrack) Continue(from Numbers, jump repair.Seq) {
	l.SSRC, l.RTXSSRC, l.packets, l.octets = from.SSRC, from.RTXSSRC, from.Packets, from.Octets
	l.seq, l.rtx = from.Next+jump, from.NextRTX+jump
}

// Latest returns the track's latest frames and their timestamps, so many at most and newest first. Their numbers have no gap.
func (l *DownTrack) Latest(most int) (frames []*media.Frame, timestamps []uint32) {
	for f, _ := l.recall(uint16(l.seq - 1)); f.Frame != nil && len(timestamps) < most; f, _ = l.recall(uint16(f.first - 1)) {
		frames, timestamps = append(frames, f.Frame), append(timestamps, f.timestamp)
	}
	return frames, timestamps
}

// Remember lets a track repair the last frames that another edge sent, given as Latest returns them.
// Call it after Continue with no jump, and before Begin. A track without RTX ignores them: its repairs reuse their indexes,
// which only the edge that wrote those packets may do.
func (l *DownTrack) Remember(frames []*media.Frame, timestamps []uint32) {
	if l.exact {
		return
	}
	first := l.seq
	for _, f := range frames {
		first -= repair.Seq(len(f.Payloads))
	}
	for i, f := range slices.Backward(frames) {
		l.history.add(sentFrame{Frame: f, first: first, timestamp: timestamps[i]})
		first += repair.Seq(len(f.Payloads))
	}
}

// Numbered returns the session's latest transport-wide number.
func (a *Account) Numbered() repair.Seq { return a.numbered }

// Continue has a new session's transport-wide numbers go on after the given one.
func (a *Account) Continue(after repair.Seq) { a.numbered = after }
