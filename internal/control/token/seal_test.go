package token

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
)

type oneSeal string

func (s oneSeal) Current() (id, key string)     { return "1", string(s) }
func (s oneSeal) Find(id string) (string, bool) { return string(s), id == "1" }

func TestATicketOutlastsItsSecretWhichThenOpensNothing(t *testing.T) {
	file, leaked, now := filepath.Join(t.TempDir(), "secret"), secret.Generate(), time.Now()
	write := func(text string) { testkit.Must(0, os.WriteFile(file, []byte(text), 0o600)) }
	write(leaked)
	door, thief := Verifier{Ring: testkit.Must(secret.Load(file)), Seals: oneSeal("the fleet's")}, Verifier{Ring: testkit.Must(secret.Parse(leaked))}
	sign := func(v Verifier, edge string) string {
		return testkit.Must(v.SignTicket(Ticket{Broadcast: "cup", Edge: edge, Holder: signal.Holder{Token: "1"}}, Ticket{}, now))
	}
	issued := sign(door, "a")
	for write(secret.Generate()); !testkit.Must(door.Ring.Reload()); {
		t.Log("a removal counts at the second reading")
	}
	if got := door.ReadTicket(issued, "cup", now); got.Edge != "a" || got.Holder != (signal.Holder{}) {
		t.Errorf("just after the rotation it reads as %+v", got)
	}
	if late := door.ReadTicket(issued, "cup", now.Add(TicketLife)); late != (Ticket{}) {
		t.Errorf("a day later it reads as %+v", late)
	}
	header, _, _ := strings.Cut(issued, ".")
	_, rest, _ := strings.Cut(sign(thief, "b"), ".")
	stranger := Verifier{Ring: testkit.Must(secret.Parse(secret.Generate())), Seals: oneSeal("another fleet's")}
	if got := door.ReadTicket(issued, "final", now); got != (Ticket{}) {
		t.Errorf("for another broadcast it reads as %+v", got)
	}
	for name, forged := range map[string]string{
		"no seal": sign(thief, "a"), "another key": sign(Verifier{Ring: thief.Ring, Seals: oneSeal("")}, "a"), "another ticket's seal": header + "." + rest,
		"another fleet's secret and seal": sign(stranger, "a"),
	} {
		if got := door.ReadTicket(forged, "cup", now); got != (Ticket{}) {
			t.Errorf("with %s, a ticket reads as %+v", name, got)
		}
	}
}

type oneKey ed25519.PublicKey

func (oneKey) Doubt() error { return nil }
func (k oneKey) Verify(check func(jwt.Keyfunc) error) error {
	return check(func(*jwt.Token) (any, error) { return ed25519.PublicKey(k), nil })
}

func TestASitesExpiredTokenStillMovesAfterARotation(t *testing.T) {
	private, now := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now()
	sign := func(name string) string {
		claims := jwt.MapClaims{"action": "watch", "broadcast": "cup", "sub": name, "exp": now.Add(time.Minute).Unix()}
		return testkit.Must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(private))
	}
	door := Verifier{Ring: testkit.Must(secret.Parse(secret.Generate())), Seals: oneSeal("the fleet's"), Issuer: Issuer{Keys: oneKey(private.Public().(ed25519.PublicKey))}}
	issued := testkit.Must(door.SignTicket(Ticket{Broadcast: "cup", Edge: "a", Holder: holderOf(sign("ann"), "ann")}, Ticket{}, now))
	door.Ring = testkit.Must(secret.Parse(secret.Generate()))
	moves := func(name string, after time.Duration) bool {
		_, _, err := door.CheckViewer(sign(name), door.ReadTicket(issued, "cup", now.Add(after)), "cup", now.Add(after))
		return err == nil
	}
	if own, other, late := moves("ann", time.Hour), moves("bob", time.Hour), moves("ann", moveGrace+time.Hour); !own || other || late {
		t.Errorf("the ticket's own token moves: %v, another: %v, and its own after the grace: %v", own, other, late)
	}
}
