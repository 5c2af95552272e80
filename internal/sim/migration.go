package sim

import (
	"net/netip"
	"slices"
	"sort"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

// migrationWatch stands before a session's receiver, and records each change of the edge from which the session's media comes.
type migrationWatch struct {
	dial.Receiver
	viewer    *watcher
	source    netip.Addr
	heardAt   map[netip.Addr]mono.Time
	checkedAt map[netip.Addr]mono.Time
}

func (m *migrationWatch) Receive(at mono.Time, from transport.Candidate, datagram []byte) {
	const overtaken = 200 * time.Millisecond // an edge's last packets may come this long after its successor's first
	switch addr, kind := from.Addr.Addr(), transport.Classify(datagram); {
	case kind == transport.KindSTUN && m.checkedAt != nil:
		m.checkedAt[addr] = at
	case kind >= transport.KindRTP:
		if m.heardAt == nil {
			m.source, m.heardAt, m.checkedAt = addr, map[netip.Addr]mono.Time{}, map[netip.Addr]mono.Time{}
		}
		// A session returns to an edge only after that has checked the viewer again. One that was paused in the middle of a send finishes it on waking.
		if addr != m.source && (m.heardAt[addr] == 0 || m.checkedAt[addr].Sub(m.heardAt[addr]) > overtaken) {
			m.source = addr
			edges := m.viewer.world.edges
			edge := edges[slices.IndexFunc(edges, func(e *server) bool { return e.addr == addr })]
			m.viewer.migrations = append(m.viewer.migrations, session{granted: now(), edge: edge.name})
		}
		m.heardAt[addr] = at
	}
	m.Receiver.Receive(at, from, datagram)
}

// staysOf returns a session's stay at its first edge, and the migrations since it was granted.
func (r *record) staysOf(number int) []session {
	first := r.sessions[number : number+1 : number+1]
	since := sort.Search(len(r.migrations), func(i int) bool { return r.migrations[i].granted >= first[0].granted })
	return append(first, r.migrations[since:]...)
}
