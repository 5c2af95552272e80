package jwks

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
)

func setOf(ids ...string) string {
	keys := []string{`{"kty": "future"}`, `{"kty": "oct", "kid": "secret", "k": "c2VjcmV0"}`, `{"kty": "RSA", "kid": "short", "e": "AQAB", "n": "` + strings.Repeat("x", 171) + `"}`}
	for _, id := range ids {
		public, _, _ := ed25519.GenerateKey(nil)
		keys = append(keys, fmt.Sprintf(`{"kty": "OKP", "crv": "Ed25519", "kid": %q, "x": %q}`, id, base64.RawURLEncoding.EncodeToString(public)))
	}
	return `{"keys": [` + strings.Join(keys, ",") + `]}`
}

// site stands in for the network, so that the tests run in virtual time.
type site struct {
	body     atomic.Value
	requests atomic.Int64
	slowness time.Duration
}

const hangs, fails = "hangs", "fails"

func (s *site) RoundTrip(r *http.Request) (*http.Response, error) {
	s.requests.Add(1)
	w, body := httptest.NewRecorder(), s.body.Load().(string)
	switch time.Sleep(100*time.Millisecond + s.slowness); {
	case r.Context().Err() != nil:
		return nil, r.Context().Err()
	case body == hangs:
		<-r.Context().Done()
		return nil, r.Context().Err()
	case body == fails:
		w.WriteHeader(http.StatusBadGateway)
	case strings.HasPrefix(body, "http:"):
		http.Redirect(w, r, body, http.StatusFound)
	default:
		fmt.Fprint(w, body)
	}
	return w.Result(), nil
}

const location = "https://tickets.example/keys"

func simulate(t *testing.T, test func(*testing.T, *site, string)) {
	synctest.Test(t, func(t *testing.T) {
		s := new(site)
		client.Transport = s
		s.body.Store(setOf("first"))
		test(t, s, filepath.Join(t.TempDir(), "copy.json"))
		time.Sleep(refreshEvery)
	})
}

func want(t *testing.T, set *Set, id string, wanted error) {
	t.Helper()
	began := time.Now()
	err := set.Verify(func(find jwt.Keyfunc) error {
		_, err := find(&jwt.Token{Header: map[string]any{"alg": "EdDSA", "kid": id}})
		return err
	})
	if !errors.Is(err, wanted) || time.Since(began) > answerWithin {
		t.Errorf("the key %q gives %v after %v, want %v", id, err, time.Since(began), wanted)
	}
}

func TestANewKeyHoldsAtOnceAndARemovedOneForAMinute(t *testing.T) {
	simulate(t, func(t *testing.T, s *site, path string) {
		set := testkit.Must(Open(location, path))
		want(t, set, "first", nil)
		for _, id := range []string{"second", "secret", "short"} {
			want(t, set, id, jwkset.ErrKeyNotFound)
		}
		go want(t, set, "other", jwkset.ErrKeyNotFound)
		time.Sleep(leastPause - 50*time.Millisecond) // that reading is under way, and has the old keys
		s.body.Store(setOf("first", "second"))
		want(t, set, "second", nil)
		s.body.Store(setOf("second"))
		time.Sleep(refreshEvery)
		_, _ = set.Reload()
		want(t, set, "first", jwkset.ErrKeyNotFound)
	})
}

func TestAnOutageShutsNobodyOutEvenAfterARestart(t *testing.T) {
	for _, fault := range []string{hangs, fails, "<html>", `{"error": "down"}`, strings.Repeat(" ", maxBytes) + setOf("other"), "http://tickets.example/keys"} {
		simulate(t, func(t *testing.T, s *site, path string) {
			running := testkit.Must(Open(location, path))
			_, _ = running.Reload()
			s.body.Store(fault)
			time.Sleep(refreshEvery)
			for _, set := range []*Set{running, testkit.Must(Open(location, path))} {
				if _, err := set.Reload(); err == nil || token.IsDoubt(err) || set.Doubt() != nil {
					t.Errorf("with %.20q, the problem is %v and the doubt %v", fault, err, set.Doubt())
				}
				want(t, set, "first", nil)
				want(t, set, "second", errUnread)
			}
			if moved := testkit.Must(Open(location+"2", path)); moved.Doubt() == nil {
				t.Error("the copy stands for another URL")
			}
		})
	}
}

func TestAFloodOfUnknownKeysDoesNotFloodTheSite(t *testing.T) {
	simulate(t, func(t *testing.T, s *site, path string) {
		set := testkit.Must(Open(location, path))
		var flood sync.WaitGroup
		for i := range 3000 {
			flood.Go(func() { want(t, set, fmt.Sprint(i), jwkset.ErrKeyNotFound) })
			time.Sleep(5 * time.Millisecond)
		}
		if flood.Wait(); s.requests.Load() > 12 {
			t.Errorf("the site had %d requests in 15 s", s.requests.Load())
		}
	})
}

func TestABadLocationIsRefusedWithItsCause(t *testing.T) {
	pem := filepath.Join(t.TempDir(), "key.pem")
	testkit.Must(0, os.WriteFile(pem, []byte("-----BEGIN PUBLIC KEY-----\n"), 0o600))
	for location, cause := range map[string]string{"http://tickets.example/keys": "https", "https://": "https", "missing.json": "no such file", pem: "no JWKS"} {
		if _, err := Open(location, ""); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives %v", location, err)
		}
	}
}
