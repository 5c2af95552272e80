package token

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/signal"
)

// publicMethods are those of the tokens that a site signs with a key of its own.
var publicMethods = []string{jwt.SigningMethodRS256.Alg(), jwt.SigningMethodES256.Alg(), jwt.SigningMethodEdDSA.Alg()}

// PublicKeys are those of a site that signs watch tokens.
type PublicKeys interface {
	// Verify returns what check makes of the site's keys. It may wait for a moment and call check again with newer ones,
	// and returns a *signal.Refusal if it cannot tell whether the site has the token's key.
	Verify(check func(jwt.Keyfunc) error) error
	// Doubt returns a *signal.Refusal until it knows the site's keys.
	Doubt() error
}

// Issuer describes the site that signs watch tokens. The zero Issuer has no keys, and sets no condition.
type Issuer struct {
	Keys           PublicKeys // may be nil
	Name, Audience string     // what iss and aud must say, unless they are empty
}

// verify lets the site sign nothing but watch tokens, and those only for an audience that this node knows to be its own.
// Some providers sign for all of their customers with the same keys.
func (i Issuer) verify(text string, claims *tokenClaims, now time.Time, options ...jwt.ParserOption) error {
	check := func(find jwt.Keyfunc) error {
		return verifyWith(publicMethods, func(token *jwt.Token) (any, error) {
			switch {
			case i.Keys == nil:
				return nil, signal.Refuse(signal.Unauthorized, "the token is signed with %s, and this node has no --token-keys", token.Method.Alg())
			case claims.Action != Watch:
				return nil, signal.Refuse(signal.Unauthorized, `a token that is signed with %s must have "action": "watch"`, token.Method.Alg())
			case claims.audiences != nil && i.Audience == "":
				return nil, signal.Refuse(signal.Unauthorized, `the token has the claim "aud", so this node needs --token-audience with the name that the site gives it`)
			}
			return find(token)
		}, text, claims, now, options...)
	}
	if i.Keys == nil {
		return check(nil)
	}
	return i.Keys.Verify(check)
}

// check returns a *signal.Refusal for a watch token that is meant for something else. One under the fleet's own keys need not say what it is for.
func (i Issuer) check(claims *tokenClaims, public bool) error {
	for _, claim := range []struct {
		name, wanted string
		given        []string
	}{{"aud", i.Audience, claims.audiences}, {"iss", i.Name, claims.issuers}} {
		if claims.Action == Watch && claim.wanted != "" && (public || claim.given != nil) && !slices.Contains(claim.given, claim.wanted) {
			return signal.Refuse(signal.Unauthorized, "the token's claim %q must be %q", claim.name, claim.wanted)
		}
	}
	return nil
}

// Doubt returns a *signal.Refusal while the node cannot check the site's tokens.
func (i Issuer) Doubt() error {
	if i.Keys == nil {
		return nil
	}
	return i.Keys.Doubt()
}

// names is a claim that may be a string or a list. One of any other type names nothing, and is not nil.
type names []string

func (n *names) UnmarshalJSON(claim []byte) error {
	var list jwt.ClaimStrings
	if string(claim) != "null" {
		_ = list.UnmarshalJSON(claim)
		*n = append(names{}, list...)
	}
	return nil
}

// hs256Header begins every token that Sign makes, and most that sites make with the watch key.
const hs256Header = "eyJhbGciOiJIUzI1NiIsInR5cCI6IkpXVCJ9"

// signedPublicly reports whether a token's header names one of the publicMethods, as the parser reads it.
func signedPublicly(token string) bool {
	encoded, _, _ := strings.Cut(token, ".")
	if encoded == hs256Header {
		return false
	}
	var header map[string]any
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(text, &header) != nil {
		return false
	}
	method, _ := header["alg"].(string)
	return slices.Contains(publicMethods, method)
}

// Vouch reports whether a token is one that the site has signed for this fleet, and that holds now. It returns a *signal.Refusal for any other that is signed like one.
// The rest are left to whoever knows what they must allow, as is every token at a door without the site's keys.
func (v Verifier) Vouch(token string, now time.Time) (bool, error) {
	if v.Issuer.Keys == nil || !signedPublicly(token) {
		return false, nil
	}
	var claimed tokenClaims
	_, _, _ = jwt.NewParser().ParseUnverified(token, &claimed) // Read finds what is wrong with it
	v.Revocations, v.Shared = nil, nil                         // a revoked token must reach its session, which it ends
	_, _, err := v.Read(token, Scope{Action: Watch, Broadcast: claimed.Broadcast}, now)
	return err == nil, err
}
