package audience

import (
	"net/netip"
	"slices"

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

// noteMigration tells the checker when a backup sends its first packet of media or RTCP.
func (w *wire) noteMigration(from netip.AddrPort, datagram []byte) {
	i := slices.IndexFunc(w.backups[w.passed:], func(b backup) bool { return b.addr == from })
	if i < 0 || transport.Classify(datagram) < transport.KindRTP {
		return
	}
	w.passed += i + 1
	if v := w.viewer; w.session < len(v.scribe.sessions) {
		v.scribe.sessions[w.session] = v.scribe.Migrated(v.audience.time(v.clock), w.backups[w.passed-1].edge)
		v.scribe.BackedUp(v.audience.time(v.clock), edgesOf(w.backups[w.passed-1:])[1:])
	}
}
