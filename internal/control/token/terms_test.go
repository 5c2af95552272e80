package token

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
)

func TestLimitsThatMakeNoSenseRefuseTheToken(t *testing.T) {
	v, now := Verifier{Ring: testkit.Must(secret.Parse(secret.Generate()))}, time.Now()
	read := func(more jwt.MapClaims) (signal.Terms, error) {
		claims := jwt.MapClaims{"action": "watch", "broadcast": "cup", "exp": now.Unix() + 60}
		maps.Copy(claims, more)
		scope, _, err := v.Read(testkit.Must(sign(v.Ring, secret.Tokens, claims)), Scope{Action: Watch, Broadcast: "cup"}, now)
		return scope.Terms, err
	}
	for _, c := range []struct {
		claims jwt.MapClaims
		says   string
	}{
		{jwt.MapClaims{"until": "tonight"}, `"until" must be a number`},
		{jwt.MapClaims{"until": 0}, "time-up"},
		{jwt.MapClaims{"streams": "game"}, `"streams" must be a list`},
		{jwt.MapClaims{"streams": []string{}}, "from 1 to 64"},
		{jwt.MapClaims{"streams": []string{"game,cam1"}}, "is no stream name"},
		{jwt.MapClaims{"streams": []string{""}}, "is no stream name"},
		{jwt.MapClaims{"streams": []string{"game"}, "stream": "cam1"}, "not among"},
		{jwt.MapClaims{"max_layer": "low"}, `"max_layer" must be a number`},
		{jwt.MapClaims{"max_layer": -1}, "from 0 up"},
		{jwt.MapClaims{"max_layer": 0.5}, "from 0 up"},
		{jwt.MapClaims{"screens": 0, "sub": "ann"}, "from 1 up"},
		{jwt.MapClaims{"screens": 1}, `needs a "sub"`},
	} {
		if _, err := read(c.claims); err == nil || !strings.Contains(err.Error(), c.says) {
			t.Errorf("%v: got %v, want %q", c.claims, err, c.says)
		}
	}
	got, err := read(jwt.MapClaims{"action": "watch-limited", "until": 1e30, "Streams": []string{"b", "a", "b"}, "max_layer": 1e30, "screens": 1e30, "sub": 7})
	if got.Account = min(got.Account, 1); err != nil || got != (signal.Terms{Until: lastDate, Streams: "a,b", Layers: 3, Screens: 1<<31 - 1, Account: 1}) {
		t.Errorf("the largest limits read as %+v, %v", got, err)
	}
	if got, err := read(jwt.MapClaims{"until": nil, "streams": nil, "max_layer": nil, "screens": nil}); got.Limit() || err != nil {
		t.Errorf("null limits read as %+v, %v", got, err)
	}
	if _, err := SignWithin(v.Ring, "", Scope{Action: Publish, Broadcast: "cup"}, Limits{Streams: []string{"game"}}, now); err == nil {
		t.Error("a sender's token with limits was signed")
	}
}
