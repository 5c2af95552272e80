package egress

// A probe packet is a header with a transport number, and padding up to probeSize.
// The smallest has room for some padding behind any header.
const probeSize, smallestProbe = 1100, 48

// noPayloads is those of the longest probe.
var noPayloads [256][]byte

// Probe ends the batch with up to some bytes of packets that a viewer acknowledges and drops: repairs with
// no payload, as browsers send to probe a link. A track that has no transport numbers or no frame yet gets none.
func (b *Batch) Probe(l *DownTrack, bytes int) {
	if bytes < probeSize || !l.Numbered() {
		return
	}
	b.addEmpty(l, min(bytes/probeSize, len(noPayloads)), probeSize)
}

// HasRTX reports whether a video track's repairs have an SSRC of their own.
func (l *DownTrack) HasRTX() bool { return !l.exact }

// ShowRTX ends the batch with one such packet, for a track that has RTX and has had a frame. The viewer's SRTP then knows
// the index that RTX has reached. A real repair would show that too, but Chromium takes one for a second copy of a small frame.
func (b *Batch) ShowRTX(l *DownTrack) { b.addEmpty(l, 1, smallestProbe) }

func (b *Batch) addEmpty(l *DownTrack, packets, size int) {
	if latest := l.history.find(l.seq); latest.Frame != nil {
		b.probes = append(b.probes, run{track: l, payloads: noPayloads[:packets], padded: size, rtx: true, probe: true})
		b.probes[len(b.probes)-1].header.set(l, &latest, true)
	}
}
