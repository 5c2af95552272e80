package frontdoor

import (
	"context"
	"testing"
	"testing/synctest"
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
	order, now := &changeOrder{sessions: map[string]*lastChanges{}}, mono.Now()
	renew := func(holder string, came mono.Time) error {
		return order.make(t.Context(), renewRequest{Session: "session"}, now+came, func(context.Context) (bool, error) {
			return true, holders.renew(renewRequest{Session: "session", Token: testkit.Must(token.SignFor(ring, holder, scope, time.Now().Add(time.Hour)))})
		})
	}
	testkit.Must(0, renew("cy", 2))
	if err := renew("bob", 1); err == nil || holders.of("session").holder.Name != "cy" {
		t.Errorf("the earlier renewal gave %v, and the session is %s's", err, holders.of("session").holder)
	}
}

func TestASecondNarrowerTokenGetsTheWholeOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var closedAt time.Time
		ring, scope := testkit.Must(secret.Parse(secret.Generate())), token.Scope{Action: token.Watch, Broadcast: "cup"}
		holders := NewHolders(token.Verifier{Ring: ring}, func(string) (Session, bool) { return closable{close: func() { closedAt = time.Now() }}, true })
		testkit.Must(0, holders.add("session", holding{needs: scope, holder: signal.Holder{Name: "ann"}}))
		for _, scope.Stream = range []string{"game", "", "game"} {
			time.Sleep(signal.LongestOverlap / 3)
			testkit.Must(0, holders.renew(renewRequest{Session: "session", Token: testkit.Must(token.SignFor(ring, "ann", scope, time.Now().Add(time.Hour)))}))
		}
		narrowedAt := time.Now()
		time.Sleep(2 * signal.LongestOverlap)
		if synctest.Wait(); closedAt.Sub(narrowedAt) != signal.LongestOverlap {
			t.Errorf("the session ended %v after its last renewal", closedAt.Sub(narrowedAt))
		}
	})
}
