package token

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
