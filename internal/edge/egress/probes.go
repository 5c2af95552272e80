package egress

// A probe packet is a header with a transport number, and padding up to probeSize.
const probeSize = 1100

// noPayloads is those of the longest probe.
var noPayloads [256][]byte

// Probe ends the batch with up to some bytes of packets that a viewer acknowledges and drops: repairs with
// no payload, as browsers send to probe a link. A track that has no transport numbers or no frame yet gets none.
func (b *Batch) Probe(l *DownTrack, bytes int) {
	if bytes < probeSize || !l.Numbered() {
		return
	}
	if latest := l.history.find(l.seq); latest.Frame != nil {
		b.probes = run{track: l, payloads: noPayloads[:min(bytes/probeSize, len(noPayloads))], padded: probeSize, rtx: true, probe: true}
		b.probes.header.set(l, &latest, true)
	}
}
