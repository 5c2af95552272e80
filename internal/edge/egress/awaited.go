package egress

// GStreamer expects each packet at its usual time, asks for it if it is late, and soon gives its number up. After a silence it would
// drop the first packet of the next frame, and decode the rest. So a number that was asked for before its time goes to padding.

// NoteRequest takes the number of a packet that the viewer has asked for.
func (l *DownTrack) NoteRequest(wire uint16) {
	l.awaited = l.awaited || wire == uint16(l.seq) && l.Idle()
}

// SpendAwaited gives the next number to padding if the viewer has asked for it. Call it before a video track's Begin.
func (b *Batch) SpendAwaited(l *DownTrack) {
	if !l.awaited {
		return
	}
	l.awaited = false
	if latest := l.history.find(l.seq); latest.Frame != nil {
		b.probes = append(b.probes, run{track: l, payloads: noPayloads[:1], seq: l.seq, padded: smallestProbe, probe: true})
		r := &b.probes[len(b.probes)-1]
		r.header.set(l, &latest, false)
		r.bytes = int(r.header.size)
		l.seq++
	}
}
