package egress

import "spillway.example/spillway/internal/media/repair"

// Numbers are what another edge needs to go on with a track.
type Numbers struct {
	SSRC, RTXSSRC   uint32
	Next, NextRTX   repair.Seq // the indexes of the next packets
	Packets, Octets uint32     // as in sender reports
}

// Numbers returns the track's, between two batches.
func (l *DownTrack) Numbers() Numbers {
	return Numbers{l.SSRC, l.RTXSSRC, l.seq, l.rtx, l.packets, l.octets}
}

// Continue has a new track go on from another edge's, so many indexes higher.
func (l *DownTrack) Continue(from Numbers, jump repair.Seq) {
	l.SSRC, l.RTXSSRC, l.packets, l.octets = from.SSRC, from.RTXSSRC, from.Packets, from.Octets
	l.seq, l.rtx = from.Next+jump, from.NextRTX+jump
}

// Numbered returns the session's latest transport-wide number.
func (a *Account) Numbered() repair.Seq { return a.numbered }

// Continue has a new session's transport-wide numbers go on after the given one.
func (a *Account) Continue(after repair.Seq) { a.numbered = after }
