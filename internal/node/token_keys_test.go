package node

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"maps"
	"math/big"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// site has a key for each method, which is also the key's id.
type site map[string]crypto.Signer

func newSite() site {
	return site{
		"RS256": testkit.Must(rsa.GenerateKey(rand.Reader, 2048)), "ES256": testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
		"EdDSA": ed25519.NewKeyFromSeed([]byte(secret.Generate()[:32])),
	}
}

func (s site) jwks() string {
	var set jwkset.JWKSMarshal
	for id, key := range s {
		set.Keys = append(set.Keys, testkit.Must(jwkset.NewJWKFromKey(key.Public(), jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: id}})).Marshal())
	}
	return string(testkit.Must(json.Marshal(set)))
}

func siteToken(method, id string, key any, changes jwt.MapClaims) string {
	claims := jwt.MapClaims{"action": "watch", "broadcast": "cup", "exp": time.Now().Add(time.Hour).Unix(), "aud": []string{"shop", "video"}, "iss": "tickets"}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	signed := jwt.NewWithClaims(jwt.GetSigningMethod(method), claims)
	signed.Header["kid"] = id
	return testkit.Must(signed.SignedString(key))
}

func TestASitesOwnKeysSignWatchTokensAndNothingElse(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, keys, other, file := newCluster(t), newSite(), newSite(), filepath.Join(t.TempDir(), "keys.json")
		c.write(file, "\ufeff"+keys.jwks())
		door := c.add("all", "origin,edge", func(c *Config) {
			c.TokenKeys, c.TokenAudience, c.TokenIssuer, c.StateDir = file, "video", "tickets", t.TempDir()
		})
		c.publish(door, "game", 0)
		list := func(shown string) response {
			return c.do(http.MethodGet, door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+shown)
		}
		for method, key := range keys {
			c.play(c.watchWith(door, "/whep/cup/game", siteToken(method, method, key, nil)), time.Second)
			c.expect(list(siteToken(method, method, other[method], nil)), 401, signal.Unauthorized)
			c.expect(list(siteToken(method, "unknown", key, nil)), 401, signal.Unauthorized)
			for _, change := range []jwt.MapClaims{{"aud": "shop"}, {"aud": nil}, {"aud": 7}, {"iss": "other"}, {"iss": nil}, {"exp": nil}, {"exp": 1}, {"action": nil}} {
				c.expect(list(siteToken(method, method, key, change)), 401, signal.Unauthorized)
			}
			c.expect(list(siteToken(method, method, key, jwt.MapClaims{"broadcast": nil})), 403, signal.Forbidden)
			sender := siteToken(method, method, key, jwt.MapClaims{"action": "publish"})
			c.expect(c.do(http.MethodPost, door.self.URL+"/messages/cup/game", "goal", "Authorization", "Bearer "+sender), 401, signal.Unauthorized)
		}

		watchKey := door.ring.Keys(secret.WatchTokens)[0]
		c.expect(list(c.token(token.Watch, "cup")), 200, "")
		c.expect(list(siteToken("HS256", "", watchKey, nil)), 200, "")
		c.expect(list(siteToken("HS256", "", watchKey, jwt.MapClaims{"aud": "shop"})), 401, signal.Unauthorized)
		c.expect(list(siteToken("HS256", "EdDSA", []byte(keys["EdDSA"].Public().(ed25519.PublicKey)), nil)), 401, signal.Unauthorized)

		revoked := siteToken("ES256", "ES256", keys["ES256"], jwt.MapClaims{"jti": "1"})
		c.expect(list(withOtherSignature(revoked)), 200, "")
		c.expect(c.do(http.MethodPost, door.adminURL()+"/revocations", `{"holders": ["https://example.com/watch/cup#token=`+revoked+`"]}`), 200, "")
		c.expect(list(revoked), 403, signal.Revoked)
		c.expect(list(withOtherSignature(revoked)), 403, signal.Revoked)
	})
}

// withOtherSignature uses that a signature (r, s) of ECDSA is as good with -s.
func withOtherSignature(token string) string {
	dot := strings.LastIndex(token, ".") + 1
	signature := testkit.Must(base64.RawURLEncoding.DecodeString(token[dot:]))
	s := new(big.Int).SetBytes(signature[32:])
	s.Sub(elliptic.P256().Params().N, s).FillBytes(signature[32:])
	return token[:dot] + base64.RawURLEncoding.EncodeToString(signature)
}

func TestASessionIsRenewedToASitesTokenAtAnEdgeThatLacksItsKeys(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, keys, file := newCluster(t), newSite(), filepath.Join(t.TempDir(), "keys.json")
		c.write(file, keys.jwks())
		door := c.add("door", "origin", func(c *Config) { c.TokenKeys, c.TokenAudience, c.StateDir = file, "video", t.TempDir() })
		c.add("edge", "edge", func(c *Config) { c.NoDoor = true })
		c.publish(door, "game", 0)
		until := func(key any, seconds int64, more jwt.MapClaims) string {
			more["until"] = time.Now().Unix() + seconds
			return siteToken("ES256", "ES256", key, more)
		}
		var location firstLocation
		viewer := c.watchOn(until(keys["ES256"], 5, jwt.MapClaims{}), door, "/whep/cup/game", &location)
		session := door.self.URL + *location.path.Load()
		c.expect(c.renew(session, until(newSite()["ES256"], 100, jwt.MapClaims{}), 1), 401, signal.Unauthorized)
		c.expect(c.renew(session, until(keys["ES256"], 100, jwt.MapClaims{"aud": "shop"}), 1), 401, signal.Unauthorized)
		c.expect(c.renew(session, until(keys["ES256"], 100, jwt.MapClaims{"exp": 1}), 1), 401, signal.Unauthorized)
		c.expect(c.renew(session, until(keys["ES256"], 100, jwt.MapClaims{"broadcast": "final"}), 1), 403, signal.Forbidden)
		began := time.Now()
		c.expect(c.renew(session, until(keys["ES256"], 15, jwt.MapClaims{}), 1), 204, "")
		if lasted := c.awaitEnd(viewer, signal.TimeUp).Sub(began); lasted < 13*time.Second || lasted > 15*time.Second {
			t.Errorf("it has played for %v", lasted)
		}
	})
}

func TestATokenThatIsMeantForSomethingUnknownIsRefusedWithTheRemedy(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, keys, file := newCluster(t), newSite(), filepath.Join(t.TempDir(), "keys.json")
		c.write(file, keys.jwks())
		door := c.add("all", "origin,edge", func(c *Config) { c.TokenKeys, c.StateDir = file, t.TempDir() })
		c.publish(door, "game", 0)
		list := func(shown string) response {
			return c.do(http.MethodGet, door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+shown)
		}
		c.expect(list(siteToken("ES256", "ES256", keys["ES256"], jwt.MapClaims{"aud": nil})), 200, "")
		foreign := list(siteToken("ES256", "ES256", keys["ES256"], nil))
		if c.expect(foreign, 401, signal.Unauthorized); !strings.Contains(foreign.body, "--token-audience") {
			t.Errorf("the refusal is %s", foreign.body)
		}
		for method, key := range map[jwt.SigningMethod]any{jwt.SigningMethodES256: keys["ES256"], jwt.SigningMethodHS256: door.ring.Keys(secret.WatchTokens)[0]} {
			extended := jwt.NewWithClaims(method, jwt.MapClaims{"action": "watch", "broadcast": "cup", "exp": time.Now().Add(time.Hour).Unix()})
			c.expect(list(testkit.Must(extended.SignedString(key))), 200, "")
			extended.Header["crit"], extended.Header["once"] = []string{"once"}, true
			c.expect(list(testkit.Must(extended.SignedString(key))), 401, signal.Unauthorized)
		}
	})
}
