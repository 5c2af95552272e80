package token_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// signWith signs a token for watching the cup that has more claims, spelt as given.
func signWith(claims string) string {
	return signOutside(`{"alg":"HS256"}`, fmt.Sprintf(`{"action":"watch","broadcast":"cup","exp":%d,%s}`, now.Add(48*time.Hour).Unix(), claims))
}

func TestATokenMayBeAMinuteEarly(t *testing.T) {
	for ahead, wait := range map[time.Duration]time.Duration{
		2 * time.Second: 0, time.Minute: 0, 62 * time.Second: 2 * time.Second, 24 * time.Hour: 5 * time.Second,
	} {
		shown := signWith(fmt.Sprintf(`"nbf":%d`, now.Add(ahead).Unix()))
		_, err := verifier(ours).Check(shown, watchCup, now)
		if refusal := signal.AsRefusal(err); (err == nil) != (wait == 0) || err != nil && (!refusal.Early || refusal.Wait != wait) {
			t.Errorf("%v early: %#v", ahead, refusal)
		}
	}
}

func TestAnEarlyTokenThatWillNeverHoldIsNotToldToWait(t *testing.T) {
	other := watchCup
	other.Broadcast = "final"
	if _, err := verifier(ours).Check(signWith(fmt.Sprintf(`"nbf":%d`, now.Unix()+600)), other, now); reason(err) != signal.Forbidden {
		t.Errorf("got %v", err)
	}
}

func TestClaimsMayBeNumbers(t *testing.T) {
	for claims, name := range map[string]string{
		`"sub":4711`: "4711", `"sub":4711.0`: "4711", `"sub":0`: "0", `"sub":18446744073709551617`: "18446744073709551617", `"sub":"1.0"`: "1.0",
		`"sub":1.2345678E7`: "12345678", `"sub":12345678.00`: "12345678", `"sub":47110e-1`: "4711", `"sub":1.5`: "1.5", `"sub":1e99999999`: "1e99999999",
		`"sub":"ann","Sub":"bob"`: "ann", `"SUB":"bob"`: "bob",
		`"sub":null`: "", `"sub":{"id":1}`: "", `"sub":"ann","jti":7`: "ann", `"iss":1,"aud":2,"iat":"today"`: "",
	} {
		if holder, err := verifier(ours).Check(signWith(claims), watchCup, now); err != nil || holder.Name != name {
			t.Errorf("%s: the holder is %q, and the error %v", claims, holder.Name, err)
		}
	}
}

func TestARefusalNamesAClaimOfTheWrongType(t *testing.T) {
	if _, err := verifier(ours).Check(signWith(`"stream":1`), watchCup, now); reason(err) != signal.Unauthorized || !strings.Contains(err.Error(), `"stream"`) {
		t.Errorf("got %v", err)
	}
}

func TestANumericHolderCanBeRevoked(t *testing.T) {
	byToken := signWith(`"jti":7`)
	r := newRevoking(t, "4711\n"+byToken+"\n")
	if !r.refuses(signWith(`"sub":4711`)) || !r.refuses(byToken) || r.refuses(signWith(`"sub":47110,"jti":8`)) {
		t.Error("the wrong tokens are revoked")
	}
}

func TestAClaimInAnotherCaseReplacesNone(t *testing.T) {
	for claims, allowed := range map[string]bool{
		`"stream":"other","Stream":""`: false, `"Stream":"","stream":"other"`: false, `"Stream":"other"`: false,
		`"Broadcast":"The final"`: true, `"Action":"buy","EXP":1`: true,
	} {
		if _, err := verifier(ours).Check(signWith(claims), watchCup, now); (err == nil) != allowed {
			t.Errorf("%s gives %v", claims, err)
		}
	}
}

func TestTimesDoNotOverflow(t *testing.T) {
	for claims, allowed := range map[string]bool{
		`"exp":9223372036854775807`: true, `"exp":1e999`: true, `"exp":-1e30`: false, `"exp":null`: false, `"nbf":9223372036854775807`: false, `"nbf":1e30`: false,
	} {
		if _, err := verifier(ours).Check(signWith(claims), watchCup, now); (err == nil) != allowed {
			t.Errorf("%s gives %v", claims, err)
		}
	}
}
