package sim

import (
	"net/netip"
	"slices"
	"sort"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

// migrationWatch stands before a session's receiver, and records each new edge from which the session's media comes.
type migrationWatch struct {
	dial.Receiver
	viewer  *watcher
	sources []netip.Addr
}

func (m *migrationWatch) Receive(at mono.Time, from transport.Candidate, datagram []byte) {
	if addr := from.Addr.Addr(); !slices.Contains(m.sources, addr) && transport.Classify(datagram) >= transport.KindRTP {
		if m.sources = append(m.sources, addr); len(m.sources) > 1 {
			edges := m.viewer.world.edges
			edge := edges[slices.IndexFunc(edges, func(e *server) bool { return e.addr == addr })]
			m.viewer.migrations = append(m.viewer.migrations, session{granted: now(), edge: edge.name})
		}
	}
	m.Receiver.Receive(at, from, datagram)
}

// staysOf returns a session's stay at its first edge, and the migrations since it was granted.
func (r *record) staysOf(number int) []session {
	first := r.sessions[number : number+1 : number+1]
	since := sort.Search(len(r.migrations), func(i int) bool { return r.migrations[i].granted >= first[0].granted })
	return append(first, r.migrations[since:]...)
}
