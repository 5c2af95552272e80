package transport

import (
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

// A client checks its backups only when it joins. So a standby that is opened later, by a process that has replaced another
// at one of the session's addresses, must find the viewer itself. It checks the paths that its predecessor knew, which
// the viewer's NAT keeps open for 20 s or more. That is a recall.

// recallGap follows a recall's first check, and doubles after each.
const recallGap = 200 * time.Millisecond

// recall is a check that awaits its answer.
type recall struct {
	session *Session
	path    path
}

// Recall has a standby check some paths until the viewer answers on one. If selected is set, the client's ICE agent
// still has its selected pair at this address. Its checks then get a success, since an error would end the session.
func (s *Session) Recall(paths []udp.Ends, selected bool) {
	s.refusing.Store(!selected)
	s.seek(paths)
}

// ViewerMoved tells a standby that the owner reaches the viewer at a new address, and gives the likely paths to that.
// The standby closes soon unless the viewer answers on one of those, or on an old one.
func (s *Session) ViewerMoved(paths []udp.Ends) {
	s.Do(func(now mono.Time) {
		if c := &s.conn; c.standby != nil && c.takeover == nil {
			if !c.standby.outdated { // or it has such a limit already
				c.heard = min(c.heard, now.Add(firstCheckWithin-consentLimit))
				c.keepAlive(now)
			}
			s.seek(paths)
		}
	})
}

func (s *Session) seek(paths []udp.Ends) {
	for _, ends := range paths[:min(len(paths), maxRoutes)] {
		if !ends.Peer.IsValid() { // a lease need not have a path
			continue
		}
		id, r := stun.NewTransactionID(), recall{s, path{Path: ends.Path()}}
		s.endpoint.recalls.Store(id, r)
		r.check(id, recallGap)
	}
}

// ended reports whether the standby has closed or been replaced. A late answer to it would take the path from its successor.
func (r recall) ended() bool {
	return r.session.endpoint.sessions.withUfrag([]byte(r.session.local.Load().Ufrag)) != r.session
}

// check runs on no shard, so that the one at which the answer arrives gets the session.
func (r recall) check(id [stun.TransactionIDSize]byte, wait time.Duration) {
	e := r.session.endpoint
	tookOver := e.Session(r.session.ID()) != nil
	if _, open := e.recalls.Load(id); !open || tookOver || r.ended() || wait > connectLimit {
		e.recalls.Delete(id)
		return
	}
	check := r.session.buildCheck(new(stun.Message), id, r.session.standbyRole())
	r.path.write(e.shards[0].socket, check)
	if wait > recallGap { // the path loses packets
		r.path.write(e.shards[0].socket, check)
	}
	time.AfterFunc(wait, func() { r.check(id, 2*wait) })
}

// recalled takes a STUN response, and reports whether it answers a recall. That counts like a check from its path.
func (s *shard) recalled(now mono.Time, from path, datagram []byte) bool {
	response := &s.request
	if response.Raw = datagram; !showsLife(response) {
		return false
	}
	found, ok := s.endpoint.recalls.Load(response.TransactionID)
	if !ok || found.(recall).path != from || found.(recall).ended() {
		return false
	}
	s.endpoint.recalls.Delete(response.TransactionID)
	s.route(now, from, found.(recall).session, false)
	return true
}

// tellPaths tells a standby's watcher where the viewer can be reached.
func (c *Conn) tellPaths() {
	var paths []udp.Ends
	for _, r := range c.routes {
		if r.path.stream == nil {
			paths = append(paths, r.path.Ends())
		}
	}
	c.standby.watcher.Reached(paths)
}

// Path returns the UDP path that media takes.
func (c *Conn) Path() udp.Ends { return c.path.Ends() }
