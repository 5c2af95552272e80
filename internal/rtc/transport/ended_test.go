package transport_test

import (
	"context"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

// requireRefusal requires that a check gets a signed error response.
func requireRefusal(t *testing.T, e *transport.Endpoint, credentials transport.Credentials, want stun.ErrorCode) {
	t.Helper()
	response := responseTo(t, e, credentials)
	if response == nil || response.Decode() != nil || stun.NewShortTermIntegrity(credentials.Password).Check(response) != nil {
		t.Fatalf("no signed response: %v", response)
	}
	var got stun.ErrorCodeAttribute
	if got.GetFrom(response) != nil || got.Code != want || response.Type != stun.BindingError {
		t.Fatalf("got %v with code %d, want error %d", response.Type, got.Code, want)
	}
}

func TestAnEndedSessionsChecksAreForbidden(t *testing.T) {
	t.Parallel()
	e := listen(t, "127.0.0.1:0")
	c := open(e, transport.Remote{Fingerprint: identity.Fingerprint()}).dial(dial.Options{})
	defer c.hangUp()
	c.requireEcho(t)
	local := c.session.Local().Credentials
	c.session.Close()
	await(t, c.closed, "the session to end")

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if e.Linger(ctx); ctx.Err() == nil {
		t.Error("the endpoint does not wait for the client's next check")
	}
	requireRefusal(t, e, local, stun.CodeForbidden)
	if check(t, e, transport.Credentials{Ufrag: local.Ufrag, Password: "guess"}) {
		t.Error("a check with the wrong password was answered")
	}
}
