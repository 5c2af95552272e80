package audience

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

// backup is an edge to which a session may migrate.
type backup struct {
	edge string
	addr netip.AddrPort
}

// backupsOf returns a session's backups, once for each address.
func backupsOf(grant *dial.Grant) (backups []backup) {
	if grant == nil {
		return nil
	}
	for _, candidate := range grant.Answer.Backups {
		backups = append(backups, backup{grant.EdgeAt(candidate), candidate.Addr})
	}
	return backups
}

// edgesOf names each of the backups' edges once.
func edgesOf(backups []backup) (edges []string) {
	for _, b := range backups {
		edges = append(edges, b.edge)
	}
	return slices.Compact(edges)
}

// edgeAt returns the edge that has one of the session's addresses, and the queue on its path.
func (w *wire) edgeAt(addr netip.AddrPort) (string, *queue) {
	for i := range w.backups {
		if b := &w.backups[i]; b.addr == addr {
			return b.edge, w.viewer.audience.queueOf(b.edge)
		}
	}
	return w.edge, w.queue
}

// overtakenWithin is how long after its successor's first packet an edge's last may come.
const overtakenWithin = 200 * time.Millisecond

// holders follows a session from edge to edge.
type holders struct {
	source  netip.AddrPort       // of the present edge's latest packet
	present string               // empty until the session has migrated
	leftAt  map[string]mono.Time // the edges that it has left, until they check the viewer again
}

// noteMigration takes a datagram that is not from the present source. It tells the checker when another edge sends its first packet of media or RTCP.
// A session returns to an edge only after that has checked the viewer again, since one that was paused in the middle of a send finishes it on waking.
func (w *wire) noteMigration(from netip.AddrPort, datagram []byte) {
	v, h := w.viewer, &w.holders
	edge, _ := w.edgeAt(from)
	leftAt, left := h.leftAt[edge]
	switch kind, present := transport.Classify(datagram), cmp.Or(h.present, w.edge); {
	case kind == transport.KindSTUN && datagram[0] == 0 && v.clock.Sub(leftAt) > overtakenWithin: // a request
		delete(h.leftAt, edge)
	case kind < transport.KindRTP || left:
	case edge == present:
		h.source = from
	default:
		if h.leftAt == nil {
			h.leftAt = map[string]mono.Time{}
		}
		if h.source, h.present, h.leftAt[present] = from, edge, v.clock; w.session < len(v.scribe.sessions) {
			v.scribe.sessions[w.session] = v.scribe.Migrated(v.audience.time(v.clock), edge)
			v.scribe.BackedUp(v.audience.time(v.clock), slices.DeleteFunc(append(edgesOf(w.backups), w.edge), func(e string) bool { return e == edge }))
		}
	}
}
