package audience

import (
	"net/netip"
	"slices"
	"strings"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

// backup is an edge to which a session may migrate.
type backup struct {
	edge string
	addr netip.AddrPort
}

// backupsOf returns a session's backups. Its URL names them after its first edge, in the order of the answer's candidates.
// Every edge of a lab's fleet announces as many addresses as the next.
func backupsOf(grant *dial.Grant) (backups []backup) {
	if grant == nil {
		return nil
	}
	_, session, _ := strings.Cut(grant.Location, "/session/")
	holders, _, _ := strings.Cut(session, "/")
	names, candidates := strings.Split(holders, "+")[1:], grant.Answer.Backups
	for i := 0; i < len(candidates) && len(names) > 0; i++ {
		backups = append(backups, backup{names[i*len(names)/len(candidates)], candidates[i].Addr})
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
