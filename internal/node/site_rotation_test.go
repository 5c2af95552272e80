package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/packager/hlstest"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/senders"
)

func TestAnHLSPlayerWithASitesTokenOutlastsARotation(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `and an earlier playlist at that address had`) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c, keys, file := newCluster(t), newSite(), filepath.Join(t.TempDir(), "keys.json")
		c.write(file, keys.jwks())
		n := c.add("all", "origin,edge,packager", func(config *Config) { config.TokenKeys = file })
		c.send(n, senders.Config{})
		v, query := c.newHLSViewer(), "token="+siteToken("EdDSA", "EdDSA", keys["EdDSA"], jwt.MapClaims{"aud": nil})
		v.address = hlstest.Address(c.expect(c.getHLS(n, "index.m3u8?"+query), 200, "").body, "video0.m3u8") + "&" + query
		old, next := strings.TrimSpace(string(testkit.Must(os.ReadFile(c.secretFile))))+"\n", secret.Generate()+"\n"
		for _, secrets := range []string{old + next, next + old} {
			c.write(c.secretFile, secrets)
			v.follow(3*time.Second, n)
		}
		listed := v.latest.Segments[1].URI
		c.write(c.secretFile, next)
		v.follow(4*time.Second, n)
		c.expect(c.getHLS(n, listed), 200, "")
	})
}

// The playlist of an ended replay is loaded once, and its segments' addresses are the same for all viewers.
func TestAnEndedReplayStopsWhenItsHolderIsRevoked(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `the revoked holder is still sent its replay`) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c, revoked := newCluster(t), filepath.Join(t.TempDir(), "revoked")
		c.write(revoked, "")
		n := c.add("all", "origin,edge,packager", func(config *Config) { config.Record, config.RevokedFile = t.TempDir(), revoked })
		sender := c.send(n, senders.Config{})
		time.Sleep(5 * time.Second)
		sender.Close()
		time.Sleep(25 * time.Second)
		ann := testkit.Must(token.SignFor(testkit.Must(secret.Load(c.secretFile)), "ann", token.Scope{Action: token.Watch, Broadcast: "cup"}, time.Now().Add(time.Hour)))
		replay := hlstest.Parse(c.expect(c.getHLS(n, "recorded-video0.m3u8?token="+ann), 200, "").body)
		c.write(revoked, "ann\n")
		time.Sleep(30 * time.Second)
		c.expect(c.getHLS(n, "recording.m3u8?token="+ann), 403, signal.Revoked)
		if c.getHLS(n, replay.Segments[1].URI).status == 200 {
			t.Error("the revoked holder is still sent its replay")
		}
	})
}
