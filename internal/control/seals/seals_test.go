package seals

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/token"
)

func newKeys() *Keys {
	return &Keys{shared: &replica.Shared[key]{Set: replica.New(rules)}, prompt: make(chan struct{}, 1)}
}

func TestNoKeyThatANodeIsGivenOutlastsTheTicketsOfThatTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, ahead := range []time.Duration{useFor, 3 * token.TicketLife, math.MaxInt64} {
			k, until := newKeys(), time.Now().Add(ahead).Unix()
			k.shared.Merge(key{ID: "given", Secret: "known", Until: until})
			time.Sleep(useFor + clockSkew + token.TicketLife)
			_, found := k.Find("given")
			if current, _ := k.Current(); found || current == "given" {
				t.Errorf("a key for use until %d is still good", until)
			}
		}
	})
}
