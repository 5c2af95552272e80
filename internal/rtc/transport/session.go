package transport

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
)

// connectLimit is how long an accepted offer may take to finish its handshake.
const connectLimit = 6 * time.Second

// Handler is the origin's or the edge's side of a session. Every call is made
// by the owning shard, and no argument may be kept.
type Handler interface {
	// Tick is first called when the handshake is done, and then at the times that it returns.
	Tick(now mono.Time, conn *Conn) (next mono.Time)
	RTP(now mono.Time, conn *Conn, header *rtp.Header, payload []byte)
	RTCP(now mono.Time, conn *Conn, compound []byte)
	// Closed is the last call, and is made even if the peer never connected.
	Closed()
}

// RepeatHandler is a Handler that is also shown authentic RTP packets whose index has come before. They are no sign of life.
type RepeatHandler interface {
	Repeat(now mono.Time, header *rtp.Header, payload []byte)
}

// Session is a peer as the rest of the node sees it. Its methods may be called from any goroutine.
type Session struct {
	id             string
	endpoint       *Endpoint
	remote         Remote
	peerLeft       atomic.Bool
	local          atomic.Pointer[Credentials]
	peer           atomic.Pointer[Credentials] // remote's, until ICE is restarted
	restartedFrom  atomic.Value                // a string
	owner          atomic.Pointer[shard]
	unconnected    *time.Timer   // closes it at the connectLimit
	refusing       atomic.Bool   // it is an idle standby
	holding        atomic.Bool   // see HoldHandshake
	checked        atomic.Bool   // see Checked
	shaking        atomic.Bool   // see Shaking
	renomination   atomic.Uint32 // see Renominate
	nominatesUntil atomic.Int64  // a mono.Time; see NominateUntil
	answeredAt     atomic.Int64  // see AnsweredAt
	delay          atomic.Pointer[answerDelay]
	conn           Conn // belongs to the owner
}

// ID returns the session's unguessable name.
func (s *Session) ID() string { return s.id }

// Checked reports whether any check has come from the peer.
func (s *Session) Checked() bool { return s.checked.Load() }

// Shaking reports whether any DTLS has come from the peer, which sends none until it has heard this end.
func (s *Session) Shaking() bool { return s.shaking.Load() }

// Local returns what the answer must say.
func (s *Session) Local() Local {
	return Local{
		Credentials: *s.local.Load(), Fingerprint: s.endpoint.identity.Fingerprint(),
		Active: s.remote.Passive, Candidates: s.endpoint.candidates,
	}
}

// Peer returns the peer's latest credentials. They tell a restart from trickled candidates, and sign our challenges.
func (s *Session) Peer() Credentials { return *s.peer.Load() }

// Restart answers an ICE restart with new credentials. Media keeps to the old
// path until a check with them nominates another.
func (s *Session) Restart(peer Credentials) Local {
	s.peer.Store(&peer)
	s.SetRestartedFrom(s.local.Load().Ufrag)
	s.endpoint.sessions.rename(s, NewCredentials())
	return s.Local()
}

// RestartedFrom returns our user name fragment before the latest ICE restart. It is empty if there has been none.
func (s *Session) RestartedFrom() string {
	ufrag, _ := s.restartedFrom.Load().(string)
	return ufrag
}

// SetRestartedFrom tells a standby of a restart at the session's owner.
func (s *Session) SetRestartedFrom(ufrag string) { s.restartedFrom.Store(ufrag) }

// Do runs a task on the owning shard, where it may touch the handler, unless the session has ended.
func (s *Session) Do(task func(now mono.Time)) {
	s.post(func(now mono.Time) {
		if !s.conn.closed {
			task(now)
		}
	})
}

// DoOrElse is Do, but the shard calls ended in place of the task if the session has ended.
func (s *Session) DoOrElse(task func(now mono.Time), ended func()) {
	s.post(func(now mono.Time) {
		if s.conn.closed {
			ended()
		} else {
			task(now)
		}
	})
}

// post runs a task on the owning shard.
func (s *Session) post(task func(now mono.Time)) {
	shards := s.endpoint.shards
	s.adopt(shards[rand.N(len(shards))]).post(task)
}

// Close ends the session, soon.
func (s *Session) Close() { s.Do(func(mono.Time) { s.conn.Close() }) }

func (s *Session) closeUnlessConnected() {
	s.Do(func(mono.Time) {
		if s.conn.keys == nil {
			s.conn.Close()
		}
	})
}

// adopt gives the session to a shard if it has none, and returns its owner.
// The first shard to hear from the peer takes it, so its packets need no handing over.
func (s *Session) adopt(candidate *shard) *shard {
	s.owner.CompareAndSwap(nil, candidate)
	return s.owner.Load()
}
