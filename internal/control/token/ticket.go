package token

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// TicketLife outlasts any one sitting.
	TicketLife = 24 * time.Hour
	// briefStay is how soon a viewer must leave an edge for the next ticket to remember that.
	briefStay = 10 * time.Second
	// retryAfter outlasts a failed connection and the next offer, so a viewer hears a reason between two tries of an edge that it cannot reach.
	retryAfter = 4 * time.Second
	// moveGrace is how long after its token expires a viewer can still move. It
	// is counted from the token, so a chain of tickets cannot stretch it.
	moveGrace = 6 * time.Hour
)

// Ticket shows that a viewer was admitted to a broadcast, and where. It gives rights only to the client that it was issued to.
type Ticket struct {
	Broadcast string        `json:"broadcast"`
	Edge      string        `json:"edge"`
	Backups   string        `json:"backups,omitempty"` // the edges to which the session may migrate, with commas
	Before    string        `json:"before,omitempty"`  // the edges that the viewer has left after brief stays in a row, oldest first, with commas
	Holder    signal.Holder `json:"for,omitzero"`
	Played    Stay          `json:"played,omitzero"`                      // the session that makes a mover of the viewer, if it says that it has played
	Client    string        `json:"client,omitempty"`                     // that client's DTLS certificate, as ClientID gives it
	Home      string        `json:"home,omitempty"`                       // the zone to which the viewer is to return
	Abroad    string        `json:"abroad,omitempty"`                     // the zone from which this session has brought it back
	Screen    int64         `json:"screen,omitempty" codec:",omitempty"`  // as in signal.Terms
	Screens   int           `json:"screens,omitempty" codec:",omitempty"` // that its token allowed
	Relayed   bool          `json:"relayed,omitempty" codec:",omitempty"` // the viewer has been told of its door's TURN server

	justTried bool // it was read within retryAfter of its issue
	brief     bool // it was read within briefStay of its issue

	sealedFor signal.Holder // in place of Holder, if it has outlasted its secret
}

// clientIDSize, in bytes, is too long for anyone to find a second certificate with the same id.
const clientIDSize = 16

// ClientID shortens the fingerprint of a DTLS certificate. The handshake proves that a client has the certificate's private key.
func ClientID(dtlsFingerprint string) string {
	sum := sha256.Sum256([]byte(dtlsFingerprint))
	return base64.RawURLEncoding.EncodeToString(sum[:clientIDSize])
}

// Stay names a session without giving its holder's powers.
type Stay struct {
	Edge   string `json:"edge"`
	Serial uint64 `json:"serial"`
}

// MigratedTo returns the ticket of a session that has gone on to an edge. That changes nothing unless the edge is one of its backups.
func (t Ticket) MigratedTo(edge string) Ticket {
	if slices.Contains(t.BackupEdges(), edge) {
		if t.brief {
			t.Before = strings.Join(signal.Lately(t.before(), t.Edge), ",")
		}
		t.Edge, t.Backups = edge, ""
	}
	return t
}

// MayRetry reports whether the viewer may again try the edges that it has failed to reach.
func (t Ticket) MayRetry() bool { return !t.justTried }

// Brief reports whether the viewer got the ticket only some seconds ago.
func (t Ticket) Brief() bool { return t.brief }

// FailedAtHome reports whether the viewer was brought back to its zone only a moment ago.
func (t Ticket) FailedAtHome() bool { return t.Abroad != "" && t.justTried }

// Edges returns all that the ticket names, the newest last.
func (t Ticket) Edges() []string {
	if t.Edge == "" {
		return nil
	}
	return append(t.before(), t.Edge)
}

// BackupEdges returns the edges to which the session may migrate.
func (t Ticket) BackupEdges() []string { return splitNames(t.Backups) }

func (t Ticket) before() []string { return splitNames(t.Before) }

func splitNames(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

type ticketClaims struct {
	Ticket
	jwt.RegisteredClaims
}

// SignTicket signs the ticket of a viewer that an edge has just admitted,
// given its last ticket, which may be the zero Ticket.
func (v Verifier) SignTicket(ticket, last Ticket, now time.Time) (string, error) {
	if last.brief {
		ticket.Before = strings.Join(signal.Lately(last.before(), last.Edge), ",")
	}
	return v.signAndSeal(ticketClaims{Ticket: ticket, RegisteredClaims: expiring(now.Add(TicketLife))})
}

// ReadTicket returns the ticket, or the zero Ticket unless it is good for the broadcast and its holder is not revoked.
//
// One whose secret has been removed counts by its seal. It then vouches only for a site's own token, which that secret cannot have forged.
func (v Verifier) ReadTicket(text, broadcast string, now time.Time) Ticket {
	var claims ticketClaims
	if text == "" {
		return Ticket{}
	}
	inForce := verify(func() [][]byte { return v.Ring.Keys(secret.Tickets) }, text, &claims, now) == nil
	if !inForce && !v.readSealed(text, &claims, now) || claims.Broadcast != broadcast || v.CheckHolder(claims.Holder) != nil {
		return Ticket{}
	}
	if !inForce {
		claims.Holder, claims.sealedFor = signal.Holder{}, claims.Holder
	}
	claims.brief = claims.ExpiresAt.Sub(now) > TicketLife-briefStay
	claims.justTried = claims.ExpiresAt.Sub(now) > TicketLife-retryAfter
	if !claims.brief {
		claims.Before = ""
	}
	return claims.Ticket
}

// InGrace returns the fingerprint of a token on which a seated viewer could still move, whatever its broadcast, or else "".
func (v Verifier) InGrace(token string, now time.Time) string {
	if _, err := v.parse(token, now, jwt.WithLeeway(moveGrace)); err != nil {
		return ""
	}
	return fingerprint(token)
}

// CheckViewer returns the scope and holder of a token for watching the broadcast, which may be limited to one stream.
// A viewer whose ticket was issued on this very token may move for a while after the token has expired.
// One with a ticket of its own holder's is Returning.
func (v Verifier) CheckViewer(token string, ticket Ticket, broadcast string, now time.Time) (Scope, signal.Holder, error) {
	if ticket.sealedFor.Token != "" && signedPublicly(token) {
		ticket.Holder = ticket.sealedFor
	}
	var grace time.Duration
	if ticket.Holder.Token == fingerprint(token) {
		grace = moveGrace // the ticket also shows that the token's start has passed
	}
	v.Returning = true
	scope, holder, err := v.read(token, Scope{Action: Watch, Broadcast: broadcast}, now, jwt.WithLeeway(grace))
	if v.Returning = holder.String() == ticket.Holder.String(); err == nil {
		err = v.Doubt()
	}
	return scope, holder, err
}
