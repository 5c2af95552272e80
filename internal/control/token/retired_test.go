package token

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
)

func TestATicketOfARemovedSecretCountsForADayAndVouchesForNoToken(t *testing.T) {
	file, leaked, now := filepath.Join(t.TempDir(), "secret"), secret.Generate(), time.Now()
	write := func(text string) {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write(leaked)
	ring := testkit.Must(secret.Load(file))
	for write(secret.Generate()); !testkit.Must(ring.Reload()); {
		t.Log("a removal counts at the second reading")
	}
	read := func(signer string, at time.Time) Ticket {
		issued := Ticket{Broadcast: "cup", Edge: "a", Holder: signal.Holder{Token: "1"}}
		return Verifier{Ring: ring}.ReadTicket(testkit.Must(SignTicket(testkit.Must(secret.Parse(signer)), issued, Ticket{}, at)), "cup", at)
	}
	if got := read(leaked, now); got.Edge != "a" || got.Holder != (signal.Holder{}) {
		t.Errorf("just after the rotation it reads as %+v", got)
	}
	if late, foreign := read(leaked, now.Add(ticketLife+time.Hour)), read(secret.Generate(), now); late != (Ticket{}) || foreign != (Ticket{}) {
		t.Errorf("one made a day later reads as %+v, and another fleet's as %+v", late, foreign)
	}
}
