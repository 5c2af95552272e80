package transport

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
)

// To take a session over, a backup claims the controlling ICE role with the largest tie-breaker, and nominates its own
// pair. The client loses the role conflict and follows. An ICE-lite agent that does so is outside RFC 8445.

const (
	// nominationGap is the least time between nominations. It grows to a quarter of the takeover's age.
	nominationGap = 40 * time.Millisecond
	// After controlFor, checks in the controlled role give the client its own role back, one every yieldGap until yieldUntil.
	controlFor, yieldGap, yieldUntil = 5 * time.Second, time.Second, 7 * time.Second
)

const (
	// attrNomination numbers a nomination, so that the latest wins whatever its pair's priority (draft-thatcher-ice-renomination-01). It has 24 bits.
	attrNomination stun.AttrType = 0xC001
	// nominationsPerRound is more than one takeover sends.
	nominationsPerRound = 512
)

// Renominate has the session's takeover number its nominations, above those of any takeover with a lower round. Round zero numbers none.
func (s *Session) Renominate(round uint32) { s.renomination.Store(round) }

// NominateUntil has the session's takeover send no nomination after a time, unless the viewer has answered one.
func (s *Session) NominateUntil(until mono.Time) { s.nominatesUntil.Store(int64(until)) }

// Secrets let another edge go on with a session. They must travel only on encrypted links.
type Secrets struct {
	DTLS    []byte // the finished handshake, from which the SRTP keys are derived
	Profile Profile
	Goodbye []byte // the one close_notify that the session may ever send
	// LastFlight ends the viewer's side of the handshake. It is nil unless that was held back.
	LastFlight []byte
}

// String keeps the secrets out of logs.
func (Secrets) String() string { return "(secret)" }

// Secrets returns those of a connected session.
func (c *Conn) Secrets() (Secrets, error) {
	c.dtls.mu.Lock()
	defer c.dtls.mu.Unlock()
	state, err := c.dtls.state.MarshalBinary()
	secrets := Secrets{DTLS: state, Profile: c.keys.profile, Goodbye: c.dtls.goodbye}
	if c.dtls.held {
		secrets.LastFlight = c.dtls.flight
	}
	return secrets, err
}

// HoldHandshake keeps the handshake's last flight back until Conn.FinishHandshake. Call it before the viewer has its answer.
// The handler's ticks begin as usual, so it can first give the Secrets to a backup. The viewer must not be Passive, since it then sends that flight itself.
func (s *Session) HoldHandshake() { s.holding.Store(true) }

// FinishHandshake sends the handshake's last flight, unless the viewer is known to have it.
func (c *Conn) FinishHandshake() {
	c.dtls.mu.Lock()
	flight := c.dtls.flight
	c.dtls.held = false
	c.dtls.mu.Unlock()
	if flight != nil {
		c.Flush() // it must not overtake a nomination
		c.dtls.send(flight)
	}
}

// takeover is the state of a Conn from TakeOver until the client has its ICE role back.
type takeover struct {
	keys        *Keys // nil in an Abort
	id          [stun.TransactionIDSize]byte
	began       mono.Time
	controlling bool
	nominations uint32 // sent so far
}

// TakeOver turns a standby into a session that goes on from the given counts. The handler's first Tick follows once the viewer
// has answered, or at once if the viewer is known to be at a host from which the standby was checked.
// Unless it returns an error, the handler's Closed will be called exactly once, in place of the standby's.
func (s *Session) TakeOver(secrets Secrets, from Counts, knownAt netip.AddrPort, handler Handler) error {
	state := new(dtls.State)
	if state.UnmarshalBinary(secrets.DTLS) != nil {
		return errors.New("the session's DTLS state cannot be read")
	}
	keys, err := NewKeys(state, secrets.Profile, s.remote.Passive)
	if err != nil {
		return err
	}
	keys.inherited = true
	s.endpoint.sessions.add(s)
	s.post(func(now mono.Time) {
		c := &s.conn
		if c.closed {
			s.endpoint.sessions.remove(s)
			handler.Closed()
			return
		}
		c.handler, c.counts = handler, from
		c.dtls = &DTLS{config: c.dtlsConfig(), state: pionState{state}, goodbye: secrets.Goodbye, flight: secrets.LastFlight}
		c.beginTakeover(now, keys)
		if known, ok := c.pathTo(knownAt); ok && !c.closed {
			c.startMedia(now, known)
		}
	})
	return nil
}

// beginTakeover starts the nominations. Without keys, they lead only to abortAlert.
func (c *Conn) beginTakeover(now mono.Time, keys *Keys) {
	c.takeover = &takeover{keys: keys, id: stun.NewTransactionID(), began: now, controlling: true}
	c.session.refusing.Store(false)
	c.checkEveryRoute(stun.NewTransactionID()) // Pion changes its role at the first check, and answers only the second
	c.nominate(now)
}

// nominate sends a takeover's next check, and books the one after. Nominations go on until the viewer's feedback shows that it has followed.
func (c *Conn) nominate(now mono.Time) {
	t := c.takeover
	age := now.Sub(t.began)
	wait := max(nominationGap, age/4)
	switch t.controlling = age < controlFor; {
	case c.standby != nil && (!t.controlling || len(c.routes) == 0):
		c.Abandon()
		return
	case c.standby != nil:
		if until := mono.Time(c.session.nominatesUntil.Load()); until == 0 || now < until {
			c.checkEveryRoute(t.id)
		}
	case !t.controlling:
		wait = yieldGap
		fallthrough
	case !c.settled:
		c.sendCheck(&challenge{path: c.path, id: stun.NewTransactionID()})
	default:
		wait = controlFor - age
	}
	if age >= yieldUntil {
		c.takeover = nil
		return
	}
	time.AfterFunc(wait, func() { c.session.Do(c.nominate) })
}

// pathTo returns the checked path to an address. Behind a symmetric NAT the port differs, so the latest path to that host will do.
func (c *Conn) pathTo(peer netip.AddrPort) (found path, ok bool) {
	for _, r := range c.routes {
		if r.path.Peer == peer {
			return r.path, true
		} else if r.path.Peer.Addr() == peer.Addr() {
			found, ok = r.path, true
		}
	}
	return found, ok
}

// startMedia must follow a nomination. Chromium drops any media from an address until a check has come from there.
func (c *Conn) startMedia(now mono.Time, from path) {
	c.standby.timer.Stop()
	c.standby, c.heard = nil, now
	c.moveTo(from)
	c.FinishHandshake()
	c.connect(now, c.takeover.keys)
}

const largestTieBreaker = "\xff\xff\xff\xff\xff\xff\xff\xff"

var (
	// controllingRole makes any client the controlled agent.
	controllingRole = stun.RawAttribute{Type: stun.AttrICEControlling, Value: []byte(largestTieBreaker)}
	// neutralRole leaves any client its role.
	neutralRole = []stun.Setter{stun.RawAttribute{Type: stun.AttrICEControlled, Value: []byte(largestTieBreaker)}}
)

// role returns the attributes that state our ICE role in a check. Those of an owner win a conflict with any client.
func (c *Conn) role() []stun.Setter {
	switch {
	case c.nominating():
		role := []stun.Setter{controllingRole, stun.RawAttribute{Type: stun.AttrUseCandidate}}
		if round := c.session.renomination.Load(); round > 0 {
			c.takeover.nominations++ // Pion heeds a number once, and may not have checked the pair by then
			role = append(role, stun.RawAttribute{Type: attrNomination, Value: binary.BigEndian.AppendUint32(nil, round*nominationsPerRound+c.takeover.nominations)})
		}
		return role
	case c.flagged:
		return []stun.Setter{controllingRole}
	case c.standby != nil:
		return c.session.standbyRole()
	}
	// libjuice refuses a tie-breaker of zero with error 400, and keeps its role. After a migration it must:
	// if it took control again, it would fail once its first pair had been silent for 30 s.
	if c.keys == nil || !c.keys.inherited {
		return controlledRole(1)
	}
	return controlledRole(0)
}

// standbyRole is role for a standby, which must not lower a flag that the owner has raised.
func (s *Session) standbyRole() []stun.Setter {
	if s.remote.HasFlag {
		return neutralRole
	}
	return controlledRole(0)
}

func controlledRole(tieBreaker byte) []stun.Setter {
	return []stun.Setter{stun.RawAttribute{Type: stun.AttrICEControlled, Value: []byte{7: tieBreaker}}}
}
