// Package token signs and checks bearer tokens and move tickets. Both are JWTs
// under keys derived from the cluster secret, so any node can check them alone.
// A token may name its holder, and a file of revocations shuts holders out.
package token

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
)

// Action is what a token lets its holder do.
type Action string

// The actions that a token can allow.
const (
	Publish Action = "publish"
	Watch   Action = "watch"
	Admin   Action = "admin"
	Read    Action = "read"    // read all that the API and the fleet page show, and change nothing
	Metrics Action = "metrics" // read a node's metrics, and change nothing
)

// includes holds only among the actions of the admin listener.
func (a Action) includes(other Action) bool {
	return a == other || a == Admin && other == Read || (a == Admin || a == Read) && other == Metrics
}

// idLength gives each token 80 random bits, so that no two are the same and each can be revoked alone.
const idLength = 16

// AnyBroadcast is the broadcast of a token that holds for all of them.
const AnyBroadcast = "*"

// Scope is one action on one broadcast, or on one of its streams.
type Scope struct {
	Action    Action `json:"action"`
	Broadcast string `json:"broadcast"`
	Stream    string `json:"stream,omitempty"` // empty for all of them

	Terms signal.Terms `json:"-"` // what a token that has been read makes of its Limits
}

// Sign returns a token for the scope that names no holder.
func Sign(ring *secret.Ring, scope Scope, expires time.Time) (string, error) {
	return SignFor(ring, "", scope, expires)
}

// SignFor returns a token that names its holder, who can then be revoked by that name.
func SignFor(ring *secret.Ring, holder string, scope Scope, expires time.Time) (string, error) {
	return SignWithin(ring, holder, scope, Limits{}, expires)
}

// SignWithin is SignFor with limits. It returns a *signal.Refusal if nodes would not accept them.
func SignWithin(ring *secret.Ring, holder string, scope Scope, limits Limits, expires time.Time) (string, error) {
	claims := tokenClaims{Scope: scope, Limits: limits, RegisteredClaims: expiring(expires)}
	claims.Subject, claims.ID = holder, rand.Text()[:idLength]
	if _, err := claims.terms(); err != nil {
		return "", err
	}
	if limits.any() {
		claims.Action = limitedWatch
	}
	return sign(ring, secret.Tokens, claims)
}

// Allows returns a *signal.Refusal if the scope is limited to another stream.
func (s Scope) Allows(stream string) error {
	if s.Stream != "" && s.Stream != stream {
		return signal.Refuse(signal.Forbidden, "the token is only for the stream %q", s.Stream)
	}
	return s.Terms.Streams.Allows(stream)
}

// Only returns the streams that it allows.
func (s Scope) Only() signal.StreamList { return cmp.Or(signal.StreamList(s.Stream), s.Terms.Streams) }

// ErrSignature refuses a token that no secret of this node has signed. It is the one refusal that a stale secret can cause.
var ErrSignature error = signal.Refuse(signal.Unauthorized, "the token is not one of this cluster's")

// Verifier checks tokens and tickets.
type Verifier struct {
	Ring        *secret.Ring
	Issuer      Issuer
	Revocations *Revocations
	Shared      SharedRevocations // may be nil
	Seals       Seals             // may be nil
	// Returning says that the holder has been admitted before, and is failing over or reconnecting.
	Returning bool
	// Vouched says that a door has found a site's token good by Vouch, so that a node without the site's keys need not.
	Vouched bool
}

// Check returns the holder of a token that allows what is wanted at the given time, and
// otherwise a *signal.Refusal that says why not.
func (v Verifier) Check(token string, wanted Scope, now time.Time) (signal.Holder, error) {
	granted, holder, err := v.read(token, wanted, now)
	if err != nil {
		return signal.Holder{}, err
	}
	return holder, granted.Allows(wanted.Stream)
}

// Read returns the scope and holder of a token that is good for the wanted action and broadcast, whichever stream it is for.
func (v Verifier) Read(token string, wanted Scope, now time.Time) (Scope, signal.Holder, error) {
	return v.read(token, wanted, now)
}

// parse checks a token's signature and dates. It returns the claims even beside an error.
func (v Verifier) parse(token string, now time.Time, options ...jwt.ParserOption) (*tokenClaims, error) {
	claims := &tokenClaims{public: signedPublicly(token)}
	if claims.public && v.Vouched {
		_, _, err := jwt.NewParser().ParseUnverified(token, claims)
		return claims, err
	} else if claims.public {
		return claims, v.Issuer.verify(token, claims, now, options...)
	}
	return claims, verifyWith(secretMethods, secretKeys(func() [][]byte { return keysFor(v.Ring, claims) }), token, claims, now, options...)
}

func (v Verifier) read(token string, wanted Scope, now time.Time, options ...jwt.ParserOption) (Scope, signal.Holder, error) {
	claims, err := v.parse(token, now, options...)
	keyless, _ := errors.AsType[*signal.Refusal](err)
	foreign := v.Issuer.check(claims, claims.public)
	holder := holderOf(token, claims.Subject)
	terms, senseless := claims.terms()
	claims.Terms = terms
	timeUp := terms.CheckTime(now)
	mistyped, _ := errors.AsType[*json.UnmarshalTypeError](err)
	early := errors.Is(err, jwt.ErrTokenNotValidYet) // it is well signed, and is told to wait only if nothing else is wrong
	switch {
	case token == "":
		err = signal.Refuse(signal.Unauthorized, "a token for the action %q is needed, as Authorization: Bearer", wanted.Action)
	case errors.Is(err, jwt.ErrTokenExpired) && timeUp != nil:
		err = timeUp
	case errors.Is(err, jwt.ErrTokenExpired):
		err = &signal.Refusal{Reason: signal.Unauthorized, Expired: true, Detail: "the token has expired"}
	case mistyped != nil && mistyped.Field != "":
		err = signal.Refuse(signal.Unauthorized, "the token's claim %q must be a %s", mistyped.Field, kindOf(mistyped.Type))
	case errors.Is(err, jwt.ErrTokenMalformed):
		err = signal.Refuse(signal.Unauthorized, "the token is damaged or incomplete")
	case keyless != nil:
		err = keyless
	case err != nil && !early && claims.public:
		err = signal.Refuse(signal.Unauthorized, "the token has no exp, or none of the keys of --token-keys has signed it")
	case err != nil && !early:
		err = ErrSignature
	case foreign != nil:
		err = foreign
	case !claims.Action.includes(wanted.Action):
		err = signal.Refuse(signal.Forbidden, "the token is for the action %q, not %q", claims.Action, wanted.Action)
	case claims.Broadcast != AnyBroadcast && claims.Broadcast != wanted.Broadcast:
		err = signal.Refuse(signal.Forbidden, "the token is for another broadcast")
	case senseless != nil || timeUp != nil:
		err = cmp.Or(senseless, timeUp)
	case early:
		err = cmp.Or(v.CheckHolder(holder), error(refuseEarly(claims.NotBefore.Time, now)))
	default:
		err = v.admitHolder(holder)
	}
	if err != nil {
		return Scope{}, signal.Holder{}, err
	}
	return claims.Scope, holder, nil
}

func expiring(at time.Time) jwt.RegisteredClaims {
	return jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(at)}
}

func sign(ring *secret.Ring, purpose secret.Purpose, claims jwt.Claims) (string, error) {
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(ring.Keys(purpose)[0])
}

var secretMethods = []string{jwt.SigningMethodHS256.Alg()}

func secretKeys(keys func() [][]byte) jwt.Keyfunc {
	return func(*jwt.Token) (any, error) {
		var set jwt.VerificationKeySet
		for _, key := range keys() {
			set.Keys = append(set.Keys, key)
		}
		return set, nil
	}
}

// verify reads the claims, and then checks their signature against the keys.
func verify(keys func() [][]byte, text string, claims jwt.Claims, now time.Time) error {
	return verifyWith(secretMethods, secretKeys(keys), text, claims, now)
}

func verifyWith(methods []string, keys jwt.Keyfunc, text string, claims jwt.Claims, now time.Time, options ...jwt.ParserOption) error {
	// Even strict base64 skips line ends, which would give one token many fingerprints.
	if strings.ContainsAny(text, "\r\n") {
		return jwt.ErrTokenMalformed
	}
	plainKeys := func(token *jwt.Token) (any, error) {
		if _, has := token.Header["crit"]; has { // RFC 7515, 4.1.11
			return nil, signal.Refuse(signal.Unauthorized, `the token's header has "crit", and this node knows no extension`)
		}
		return keys(token)
	}
	_, err := jwt.ParseWithClaims(text, claims, plainKeys, append(options,
		jwt.WithValidMethods(methods),
		jwt.WithStrictDecoding(),
		jwt.WithExpirationRequired(),
		jwt.WithTimeFunc(func() time.Time { return now }))...)
	return err
}

// keysFor returns the keys that may have signed these claims. A ticketing site's key is among them only if they ask to watch.
func keysFor(ring *secret.Ring, claims *tokenClaims) [][]byte {
	keys := ring.Keys(secret.Tokens)
	if claims.Action == Watch {
		keys = append(keys, ring.Keys(secret.WatchTokens)...)
	}
	return keys
}

// Bearer returns the token in a request's Authorization header, or "".
func Bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}
