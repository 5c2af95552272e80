package jwks

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
)

func privateKey(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n))
}

// published gives the keys one of three ids, so that some rotations keep theirs, and a digest in hex, as some providers write it.
func published(numbers []int) string {
	var keys []string
	for _, n := range numbers {
		keys = append(keys, fmt.Sprintf(`{"kty": "OKP", "crv": "Ed25519", "kid": "%d", "x5t": "QUJDREVG", "x5c": ["QUJD"], "x": %q}`,
			n%3, base64.RawURLEncoding.EncodeToString(privateKey(n).Public().(ed25519.PublicKey))))
	}
	return `{"keys": [` + strings.Join(keys, ",") + `]}`
}

func show(set *Set, key int, named bool) error {
	unsigned := jwt.New(jwt.SigningMethodEdDSA)
	if named {
		unsigned.Header["kid"] = fmt.Sprint(key % 3)
	}
	text := testkit.Must(unsigned.SignedString(privateKey(key)))
	return set.Verify(func(find jwt.Keyfunc) error {
		_, err := jwt.Parse(text, find)
		return err
	})
}

func TestEveryVerdictIsThatOfASetOfTheLastMinute(t *testing.T) {
	for seed := range uint64(testkit.Seeds(200)) {
		simulate(t, func(t *testing.T, s *site, path string) {
			random, set := rand.New(rand.NewPCG(seed, 0)), testkit.Must(Open(location, path))
			var current []int
			removedAt := map[int]time.Time{}
			s.body.Store(published(nil))
			for newest := 1; newest <= 12; newest++ {
				for _, key := range current {
					removedAt[key] = time.Now()
				}
				current = [][]int{nil, {newest}, append(current[len(current)/2:], newest)}[random.IntN(3)]
				current = current[max(len(current)-2, 0):]
				if len(current) == 2 && current[0]%3 == current[1]%3 {
					current = current[1:]
				}
				s.body.Store(published(current))
				if random.IntN(4) == 0 {
					set = testkit.Must(Open(location, path))
					clear(removedAt) // a node that starts must ask the site, however lately a key was removed
				}
				for range random.IntN(70) {
					if _, _ = set.Reload(); random.IntN(40) == 0 {
						key := 1 + random.IntN(newest)
						err, has := show(set, key, random.IntN(2) == 0), slices.Contains(current, key)
						if has && err != nil || !has && err == nil && time.Since(removedAt[key]) > time.Minute || errors.Is(err, errUnread) {
							t.Fatalf("seed %d: with the keys %v, a token of %d gets %v", seed, current, key, err)
						}
					}
					time.Sleep(time.Second)
				}
			}
		})
	}
}

func TestANodeThatStartsAsksTheSiteBeforeItTrustsItsCopy(t *testing.T) {
	simulate(t, func(t *testing.T, s *site, path string) {
		want(t, testkit.Must(Open(location, path)), "first", nil)
		time.Sleep(time.Hour)
		s.body.Store(`{"keys": []}`)
		want(t, testkit.Must(Open(location, path)), "first", jwkset.ErrKeyNotFound)
		time.Sleep(time.Hour)
		s.body.Store(fails)
		want(t, testkit.Must(Open(location, path)), "first", errUnread)
	})
}

func TestACrowdWithANewKeyWaitsForOneReading(t *testing.T) {
	simulate(t, func(t *testing.T, s *site, path string) {
		set := testkit.Must(Open(location, path))
		want(t, set, "first", nil)
		time.Sleep(leastPause)
		s.body.Store(setOf("second"))
		began := time.Now()
		var crowd sync.WaitGroup
		for range 9 {
			crowd.Go(func() { want(t, set, "second", nil) })
			time.Sleep(10 * time.Millisecond)
		}
		if crowd.Wait(); time.Since(began) > 100*time.Millisecond {
			t.Errorf("the last has waited until %v", time.Since(began))
		}
	})
}

func TestKeysThatShareAnIDAllHold(t *testing.T) {
	simulate(t, func(t *testing.T, s *site, path string) {
		s.body.Store(published([]int{1, 4, 7}))
		set := testkit.Must(Open(location, path))
		for key, good := range map[int]bool{1: true, 4: true, 7: true, 10: false} {
			if err := show(set, key, true); (err == nil) != good {
				t.Errorf("a token of key %d gets %v", key, err)
			}
		}
	})
}

func TestANewKeyHoldsAtOnceAtASlowSite(t *testing.T) {
	for _, slowness := range []time.Duration{1200 * time.Millisecond, 2300 * time.Millisecond} {
		simulate(t, func(t *testing.T, s *site, path string) {
			s.slowness = slowness
			set := testkit.Must(Open(location, path))
			go want(t, set, "first", nil)
			time.Sleep(50 * time.Millisecond) // that reading is under way, and has the old keys
			s.body.Store(setOf("first", "second"))
			want(t, set, "second", nil)
		})
	}
}

func TestASiteThatIsSlowerThanATokensWaitServesItsNextTry(t *testing.T) {
	simulate(t, func(t *testing.T, s *site, path string) {
		s.slowness = 4 * time.Second
		set := testkit.Must(Open(location, path))
		want(t, set, "first", errUnread)
		want(t, set, "first", nil)
	})
}

func TestAKeyThatIsLeftOutIsNamed(t *testing.T) {
	simulate(t, func(t *testing.T, _ *site, path string) {
		if _, err := testkit.Must(Open(location, path)).Reload(); !token.IsDoubt(err) || !strings.Contains(err.Error(), `(kid "short") is left out: an RSA key needs 2,048 bits`) {
			t.Errorf("the warning is %v", err)
		}
	})
}
