package token_test

import (
	"crypto/hkdf"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
)

// The key is derived as the manual tells a ticketing site to.
func TestTheWatchKeySignsNothingButWatchTokens(t *testing.T) {
	key := testkit.Must(hkdf.Key(sha256.New, []byte(ours), []byte("spillway"), "watch-tokens", 32))
	for _, action := range []token.Action{token.Watch, token.Publish, token.Admin, token.Metrics} {
		claims := jwt.MapClaims{"action": action, "broadcast": "*", "exp": time.Now().Add(time.Hour).Unix()}
		signed := testkit.Must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(key))
		if _, err := verifier(ours).Check(signed, token.Scope{Action: action, Broadcast: "cup"}, time.Now()); (err == nil) != (action == token.Watch) {
			t.Errorf("%s: %v", action, err)
		}
	}
}
