package node

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/sim/virtual"
)

func TestAnEndedScreenComesBackWithATokenForMore(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		plan := func(screens int) string { return f.sell(jwt.MapClaims{"sub": "ann", "screens": screens}) }
		first := f.join(plan(1), "")
		time.Sleep(time.Second)
		second := f.join(plan(1), "")
		if time.Sleep(5 * time.Second); first.Err() == nil {
			t.Fatal("the first screen plays on")
		}
		back := f.join(plan(2), "?ticket="+first.Grant.Ticket)
		if time.Sleep(6 * time.Second); back.Err() != nil || second.Err() != nil {
			t.Errorf("on a token for two, the screens have %v and %v", back.Err(), second.Err())
		}
	})
}

func TestAScreenIsAsOldAsItsWaitForTheBroadcast(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		ann := f.sell(jwt.MapClaims{"sub": "ann", "screens": 1})
		newer := f.join(ann, "?waited=4000")
		time.Sleep(time.Second)
		older := f.join(ann, "?waited=9000")
		if time.Sleep(5 * time.Second); newer.Err() != nil || older.Err() == nil {
			t.Errorf("the newer screen has %v, and the older %v", newer.Err(), older.Err())
		}
	})
}
