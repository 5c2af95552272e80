package token

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/signal"
)

const (
	// clockSkew is how far the clock of a site that signs tokens may be ahead of a node's.
	clockSkew = time.Minute
	// longestEarlyWait is the longest Retry-After for a token that is not valid yet. A clock may be corrected meanwhile.
	longestEarlyWait = 5 * time.Second
)

// tokenClaims is the body of a token. Its own fields hide those of jwt.RegisteredClaims, which
// insist on strings where other sites often put their database's numbers.
type tokenClaims struct {
	Scope
	jwt.RegisteredClaims
	Subject subject `json:"sub,omitempty"`

	// No node reads these, so they may have any type.
	ID       any `json:"jti,omitempty"`
	Issuer   any `json:"iss,omitempty"`
	Audience any `json:"aud,omitempty"`
	IssuedAt any `json:"iat,omitempty"`
}

// GetNotBefore returns when nodes begin to accept the token. The parser's own leeway would also delay its expiry.
func (c tokenClaims) GetNotBefore() (*jwt.NumericDate, error) {
	if c.NotBefore == nil {
		return nil, nil
	}
	return jwt.NewNumericDate(c.NotBefore.Add(-clockSkew)), nil
}

// refuseEarly returns the refusal of a token that will be good once its start has come.
func refuseEarly(start, now time.Time) *signal.Refusal {
	refusal := signal.Refuse(signal.Unauthorized, "the token is not valid yet: it starts at %s", start.UTC().Format(time.RFC3339))
	refusal.Early, refusal.Wait = true, min(max(start.Sub(now)-clockSkew, time.Second), longestEarlyWait)
	return refusal
}

// subject is a token's sub claim. A number reads as its digits, so that the holder can be revoked by them.
type subject string

// UnmarshalJSON leaves the subject empty unless the claim is a string or a number.
func (s *subject) UnmarshalJSON(claim []byte) error {
	var number json.Number
	if json.Unmarshal(claim, (*string)(s)) != nil && json.Unmarshal(claim, &number) == nil {
		*s = subject(strings.TrimSuffix(number.String(), ".0")) // some languages write every number as a float
	}
	return nil
}
