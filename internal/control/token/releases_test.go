package token

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
)

func TestARecordedTicketIsStillGood(t *testing.T) {
	ring, issued := testkit.Must(secret.Parse("the secret of the recorded ticket")), time.Unix(1_800_000_000, 0)
	want := Ticket{Broadcast: "cup", Edge: "edge-2", Holder: signal.Holder{Name: "ann", Token: "token-1"}, Played: Stay{Edge: "edge-1", Serial: 7}, Client: ClientID("sha-256 AB:CD")}
	recorded := testkit.Golden(t, "testdata/ticket.txt", []string{testkit.Must(Verifier{Ring: ring}.SignTicket(want, Ticket{}, issued))})
	if got := (Verifier{Ring: ring}).ReadTicket(recorded[0], "cup", issued.Add(time.Hour)); got != want {
		t.Errorf("it reads as %+v. %s", got, testkit.GoldenAdvice)
	}
}
