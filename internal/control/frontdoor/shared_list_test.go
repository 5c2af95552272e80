package frontdoor

import (
	"path"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/token"
)

func TestASharedAddressHoldsForAnHourOrTwo(t *testing.T) {
	d := &Door{config: Config{Tokens: token.Verifier{Ring: testkit.Must(secret.Parse("a secret that is long enough"))}}}
	for _, minute := range []int{0, 31, 59} {
		given := time.Date(2027, 1, 10, 12, minute, 0, 0, time.UTC)
		shown := path.Base(d.sharedAddress("cup", token.Scope{}, given))
		for age, want := range map[time.Duration]bool{-time.Hour: true, time.Hour: true, 2 * time.Hour: false} {
			if d.accepts(shown, "cup", token.Scope{}, given.Add(age)) != want {
				t.Errorf("one that was given at minute %d holds after %v: %v", minute, age, !want)
			}
		}
	}
}
