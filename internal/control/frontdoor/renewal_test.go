package frontdoor

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

func TestRenewalsWithoutNumbersCountInTheOrderInWhichTheyReachedTheirDoors(t *testing.T) {
	ring, scope := testkit.Must(secret.Parse(secret.Generate())), token.Scope{Action: token.Watch, Broadcast: "cup"}
	holders := NewHolders(token.Verifier{Ring: ring}, func(string) (Session, bool) { return nil, true })
	testkit.Must(0, holders.add("session", holding{needs: scope, holder: signal.Holder{Name: "ann"}}))
	renew := func(holder string, came mono.Time) error {
		return holders.renew("session", testkit.Must(token.SignFor(ring, holder, scope, time.Now().Add(time.Hour))), renewalOrder{came: came})
	}
	testkit.Must(0, renew("cy", 2))
	if err := renew("bob", 1); err == nil || holders.of("session").holder.Name != "cy" {
		t.Errorf("the earlier renewal gave %v, and the session is %s's", err, holders.of("session").holder)
	}
}
