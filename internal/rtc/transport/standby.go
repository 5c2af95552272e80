package transport

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

// A standby session is a backup edge's end of a viewer's session at another edge. The answer lists the backup with a higher
// ICE priority than the owner, because Firefox and libnice move only to a pair of higher priority. So that no client picks it,
// the standby refuses checks with error 400. It notes where they came from, and holds the viewer's NAT open with checks of its own.
// See journal/migration.md.

const (
	// keepaliveInterval is a third of the time after which home routers forget a flow.
	keepaliveInterval = 10 * time.Second
	// keepaliveRetry follows a keepalive that has not been answered.
	keepaliveRetry = 2 * time.Second
	// keepaliveBeat gathers the standbys' timers. A wake-up for each would cost more than its keepalive.
	keepaliveBeat = 100 * time.Millisecond
	// firstCheckWithin is how long after connecting to its owner a viewer may take to reach a backup, if checks are lost.
	// A connected browser checks again after 2.5 s.
	firstCheckWithin = 4 * time.Second
)

// standby is the state of a Conn from StandBy until the viewer has answered a takeover.
type standby struct {
	id       [stun.TransactionIDSize]byte // of the latest keepalive
	drawnAt  mono.Time                    // when that id was
	timer    *time.Timer
	watcher  StandbyWatcher
	outdated bool // its routes are from before an ICE restart
}

// StandbyWatcher hears what becomes of a standby. The owning shard calls it.
type StandbyWatcher interface {
	// Reached gives the paths on which the viewer has been heard, whenever there is a new one.
	Reached([]udp.Ends)
	// Closed says that the standby has closed without being taken over.
	Closed()
}

// Goodbye is a Handler that ends its session as soon as the peer can be told.
var Goodbye Handler = closeHandler(func() {})

// closeHandler is a Handler that serves nobody, and only hears of its session's end.
type closeHandler func()

func (closeHandler) Tick(_ mono.Time, c *Conn) mono.Time       { c.Close(); return mono.Never }
func (closeHandler) RTP(mono.Time, *Conn, *rtp.Header, []byte) {}
func (closeHandler) RTCP(mono.Time, *Conn, []byte)             {}
func (closed closeHandler) Closed()                            { closed() }

// StandBy opens a standby for another edge's session. Endpoint.Session does not find it until TakeOver.
// It closes by itself if the viewer never checks it, or stops answering.
func (e *Endpoint) StandBy(id string, local Credentials, remote Remote, watcher StandbyWatcher) (*Session, error) {
	if e.Session(id) != nil {
		return nil, errors.New("the session has yet to leave this edge")
	}
	s := e.newSession(id, local, remote, closeHandler(watcher.Closed))
	s.refusing.Store(true)

	e.closing.RLock()
	defer e.closing.RUnlock()
	if e.closed {
		return nil, ErrClosed
	}
	s.conn.standby = &standby{id: stun.NewTransactionID(), watcher: watcher}
	s.conn.standby.timer = time.AfterFunc(connectLimit, func() { s.Do(s.conn.keepAlive) })
	e.sessions.byUfrag.Store(local.Ufrag, s)
	return s, nil
}

// Restarted gives a standby the credentials of an ICE restart at the session's owner. It closes soon unless the viewer checks it with those.
func (s *Session) Restarted(local, peer Credentials) {
	s.Do(func(mono.Time) {
		if c := &s.conn; c.standby != nil {
			c.heard, c.standby.outdated = 0, true
			c.standby.timer.Reset(firstCheckWithin)
		}
		before := s.local.Swap(&local).Ufrag
		s.peer.Store(&peer)
		s.SetRestartedFrom(before)
		s.endpoint.sessions.byUfrag.CompareAndDelete(before, s)
		s.endpoint.sessions.byUfrag.Store(local.Ufrag, s)
	})
}

// dropOutdatedRoutes keeps only the route of the first check after an ICE restart. Browsers restart on new sockets.
func (c *Conn) dropOutdatedRoutes(fresh route) {
	for _, r := range c.routes {
		if r != fresh {
			r.remove(c.session)
		}
	}
	c.routes, c.standby.outdated = nil, false
}

// ExpectCheck tells a standby that the viewer has connected to its owner. It closes soon unless the viewer has checked it too.
func (s *Session) ExpectCheck() {
	if s.owner.Load() == nil {
		time.AfterFunc(firstCheckWithin, func() { s.Do(s.conn.keepAlive) })
	}
}

// keepAlive sends a standby's keepalive if one is due, and books the next.
func (c *Conn) keepAlive(now mono.Time) {
	switch silence := now.Sub(c.heard); {
	case c.standby == nil || c.takeover != nil:
	case silence >= consentLimit:
		c.Close()
	case silence < keepaliveInterval:
		c.standby.wakeAfter(now, keepaliveInterval-silence)
	default:
		c.standby.id, c.standby.drawnAt = stun.NewTransactionID(), now
		c.checkEveryRoute(c.standby.id)
		c.standby.wakeAfter(now, keepaliveRetry)
	}
}

// Probe has a standby check its viewer, so that an answer shows that the two have reached each other since the given time.
func (s *Session) Probe(since mono.Time) {
	s.Do(func(now mono.Time) {
		c := &s.conn
		if c.standby == nil || c.takeover != nil {
			return
		}
		if c.standby.drawnAt < since {
			c.standby.id, c.standby.drawnAt = stun.NewTransactionID(), max(now, since)
		} else { // the last may have been lost
			c.checkEveryRoute(c.standby.id)
		}
		c.checkEveryRoute(c.standby.id)
	})
}

// AnsweredAt returns when a standby first sent the latest of its checks that the viewer has answered.
// For a session in its handshake, it is when the answer came.
func (s *Session) AnsweredAt() mono.Time { return mono.Time(s.answeredAt.Load()) }

func (s *standby) wakeAfter(now mono.Time, d time.Duration) {
	s.timer.Reset(now.Add(d).NextBeat(keepaliveBeat).Sub(now))
}

func (c *Conn) checkEveryRoute(id [stun.TransactionIDSize]byte) {
	for _, r := range c.routes {
		c.sendCheck(&challenge{path: r.path, id: r.path.sign(id)})
	}
}

// standbyAnswered takes a STUN response to a standby.
func (c *Conn) standbyAnswered(now mono.Time, from path, datagram []byte) {
	response := stun.Message{Raw: datagram}
	switch {
	case !showsLife(&response), c.answersReading(&response):
	case c.takeover != nil && c.takeover.keys == nil && response.TransactionID == from.sign(c.takeover.id):
		from.write(c.shard().socket, abortAlert)
	case c.takeover != nil && response.TransactionID == from.sign(c.takeover.id):
		c.startMedia(now, from)
	case response.TransactionID == from.sign(c.standby.id):
		c.heard = now
		c.session.answeredAt.Store(int64(c.standby.drawnAt))
	}
}

// sign gives each path its own form of a secret transaction id, so that an answer proves which path has heard the check.
func (p path) sign(id [stun.TransactionIDSize]byte) [stun.TransactionIDSize]byte {
	sum := sha256.Sum256(p.Peer.AppendTo(id[:]))
	return [stun.TransactionIDSize]byte(sum[:])
}
