package offer

import (
	"strings"

	"spillway.example/spillway/internal/rtc/transport"
)

// addressesPerEdge is how many ICE priorities and foundations are set aside for each edge.
const addressesPerEdge = 100

// WithBackups adds the UDP candidates of backup edges to an answer. They come last, for clients that use only the first.
// Each edge has a higher priority than the one before, because Firefox and libnice move only to a pair of higher priority.
//
// libdatachannel and Firefox get them first. Those check each candidate as they read it, and on a short path they can be done before they have checked a backup.
func (v *Viewer) WithBackups(answer string, backups [][]transport.Candidate) string {
	next := "a=end-of-candidates"
	if v.Libdatachannel || v.Firefox {
		next = "a=candidate:"
	}
	w := new(writer)
	for rank, candidates := range backups {
		for i, c := range candidates {
			if place := (rank+2)*addressesPerEdge - i; !c.TCP {
				w.line("a=candidate:%d 1 udp %d %s %d typ host", place, udpPriority+place*priorityStep, c.Addr.Addr().Unmap().WithZone(""), c.Addr.Port())
			}
		}
	}
	return strings.Replace(answer, "\n"+next, "\n"+w.String()+next, 1)
}
