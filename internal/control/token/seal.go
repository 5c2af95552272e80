package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/secret"
)

// A seated viewer cannot renew its ticket, so that must outlast the secret which signed it. It has a seal in its header for that:
// the ID of a key that follows from no secret, and a MAC of the claims under that key.
const (
	sealHeader = "seal"
	sealBytes  = 16
)

// Seals are the keys with which a fleet seals tickets.
type Seals interface {
	// Current returns the key for a new ticket, which the fleet keeps for at least TicketLife.
	Current() (id, key string)
	// Find returns the key that has an ID.
	Find(id string) (key string, found bool)
}

func sealOf(id, key string, claims []byte) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write(claims)
	return id + ":" + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:sealBytes])
}

func (v Verifier) signAndSeal(claims ticketClaims) (string, error) {
	ticket := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
	if v.Seals != nil {
		text, err := json.Marshal(claims)
		if err != nil {
			return "", err
		}
		id, key := v.Seals.Current()
		ticket.Header[sealHeader] = sealOf(id, key, text)
	}
	return ticket.SignedString(v.Ring.Keys(secret.Tickets)[0])
}

// readSealed reads a ticket's claims, and reports whether they are current and have the fleet's seal. It ignores the signature.
func (v Verifier) readSealed(text string, claims *ticketClaims, now time.Time) bool {
	parser := jwt.NewParser()
	ticket, parts, err := parser.ParseUnverified(text, claims)
	if err != nil || v.Seals == nil || claims.ExpiresAt == nil || !now.Before(claims.ExpiresAt.Time) {
		return false
	}
	seal, _ := ticket.Header[sealHeader].(string)
	id, _, _ := strings.Cut(seal, ":")
	key, found := v.Seals.Find(id)
	sealed, err := parser.DecodeSegment(parts[1])
	return found && err == nil && hmac.Equal([]byte(seal), []byte(sealOf(id, key, sealed)))
}
