package transport

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// challengeGap bounds what a peer can make us send to an address that it only claims.
	challengeGap = 50 * time.Millisecond
	// challengePriority is that of a host candidate (RFC 8445, 5.1.2.1).
	challengePriority = "\x7e\xff\xff\xff"
)

// challenge is our own check of a host to which the peer wants its media sent.
//
// The peer's check proves who wrote it and not where it came from, so a viewer could
// aim its stream at anyone. Only the host itself can repeat the challenge's random id.
type challenge struct {
	path path
	id   [stun.TransactionIDSize]byte
	sent mono.Time
}

// follow moves the media to a checked path: at once if it is known to lead to the peer, or else once it has
// answered a challenge. The first needs none, since the handshake fails unless the peer hears it there.
func (c *Conn) follow(now mono.Time, p path) {
	if c.dtls == nil || p.stream != nil || p.Peer.Addr() == c.path.Peer.Addr() {
		c.moveTo(p)
		return
	}
	if c.challenge == nil {
		c.challenge = new(challenge)
	}
	if now.Sub(c.challenge.sent) < challengeGap {
		return
	}
	if c.challenge.sent = now; c.challenge.path != p {
		c.challenge.path, c.challenge.id = p, stun.NewTransactionID()
	}
	c.sendCheck(c.challenge)
}

// Check asks the peer for a sign of life, which Heard then shows. Every ICE agent must answer (RFC 8445, 7.3).
func (c *Conn) Check() {
	if c.check == nil || c.check.path != c.path {
		c.check = &challenge{path: c.path, id: stun.NewTransactionID()}
	}
	c.sendCheck(c.check)
}

// CheckInHandshake is Check for any goroutine, and a session that has yet to connect. AnsweredAt shows the answer.
func (s *Session) CheckInHandshake() {
	if s.Checked() {
		s.Do(func(mono.Time) { s.conn.Check() })
	}
}

// ForgetCheck makes the next Check a new one, whose answer shows that all that was sent before it has arrived or is lost.
func (c *Conn) ForgetCheck() { c.check = nil }

// Checking reports whether a Check awaits its answer.
func (c *Conn) Checking() bool { return c.check != nil }

// AnswersChecks reports whether the peer has ever answered Check.
func (c *Conn) AnswersChecks() bool { return c.checkAnswered != 0 }

// CheckAnswered returns when it last did.
func (c *Conn) CheckAnswered() mono.Time { return c.checkAnswered }

func (c *Conn) sendCheck(ch *challenge) { c.sendCheckAs(ch.path, ch.id, c.role()) }

func (c *Conn) sendCheckAs(to path, id [stun.TransactionIDSize]byte, role []stun.Setter) {
	if request := c.session.buildCheck(&c.shard().check, id, role); request != nil {
		copy(c.shard().queue(to, len(request)), request)
	}
}

// buildCheck returns a check that lies in the message, or nil if the peer's user name is too long for one.
func (s *Session) buildCheck(into *stun.Message, id [stun.TransactionIDSize]byte, role []stun.Setter) []byte {
	peer := s.Peer()
	into.Reset()
	into.Type, into.TransactionID = stun.BindingRequest, id
	into.WriteHeader()
	err := stun.NewUsername(peer.Ufrag + ":" + s.local.Load().Ufrag).AddTo(into)
	into.Add(stun.AttrPriority, []byte(challengePriority))
	for _, attribute := range role {
		err = cmp.Or(err, attribute.AddTo(into))
	}
	if cmp.Or(err, stun.NewShortTermIntegrity(peer.Password).AddTo(into), stun.Fingerprint.AddTo(into)) != nil {
		return nil
	}
	return into.Raw
}

// consented takes a STUN response from a checked path.
func (c *Conn) consented(now mono.Time, from path, datagram []byte) {
	response := stun.Message{Raw: datagram}
	answers := func(ch *challenge) bool { return ch != nil && from == ch.path && response.TransactionID == ch.id }
	switch {
	case !showsLife(&response), c.answersReading(&response):
	case answers(c.challenge) && (response.Type == stun.BindingSuccess || c.signedByPeer(&response)):
		c.moveTo(from)
		c.heard = now
	case answers(c.check) && from == c.path:
		if c.heard, c.check, c.checkAnswered = now, nil, now; c.keys == nil {
			c.session.answeredAt.Store(int64(now))
		}
	case c.prompter != nil && c.prompter.tries > 0 && response.TransactionID == c.prompter.id:
		c.promptAnswered(now)
	}
}

// signedByPeer tells the peer's error from that of any other STUN agent, to which a viewer could otherwise aim its media.
func (c *Conn) signedByPeer(response *stun.Message) bool {
	return stun.NewShortTermIntegrity(c.session.Peer().Password).Check(response) == nil
}

func (c *Conn) moveTo(p path) {
	if c.challenge != nil {
		c.challenge.path = path{} // a late answer must not undo this
	}
	if p != c.path {
		c.path = p
		c.shared.Store(new(p))
	}
}

// PeerAddress returns where media goes.
func (c *Conn) PeerAddress() netip.AddrPort { return c.path.Peer }
