package packager

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

func TestAPublicPlayerKeepsItsKeyThroughARotationAndARestart(t *testing.T) {
	running := &keys{ring: testkit.Must(secret.Parse(secret.Generate())), public: true}
	name := running.currentName()
	first := running.named(name)
	running.ring = testkit.Must(secret.Parse(secret.Generate()))
	restarted := &keys{ring: running.ring, public: true}
	if !bytes.Equal(restarted.named(name), first) {
		t.Error("the restarted packager signs with another key")
	}
}

func TestOnlyAPublicPackagerTakesThePublicKey(t *testing.T) {
	private := &keys{ring: testkit.Must(secret.Parse(secret.Generate()))}
	for _, key := range append(private.all(), private.named(nameOfKey(publicKey))) {
		if bytes.Equal(key, publicKey) {
			t.Error("anybody can sign its addresses")
		}
	}
}

func TestARemovedSecretSignsOnlyEarlierFilesAndOnlyForADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "secret")
		write := func() { testkit.Must(0, os.WriteFile(file, []byte(secret.Generate()), 0o600)) }
		write()
		k := &keys{ring: testkit.Must(secret.Load(file)), siteTokens: true}
		name, old := k.currentName(), k.all()[0]
		for write(); !testkit.Must(k.ring.Reload()); {
			t.Log("a removal counts at the second reading")
		}
		segmentAt := func(d time.Duration) string { return fmt.Sprintf("video0-0000000b-%d.m4s", time.Now().Add(d).Unix()/2) }
		earlier, later := segmentAt(-time.Hour), segmentAt(retiredLead+2*time.Second)
		check := func(file string, wanted bool) {
			t.Helper()
			opens := slices.ContainsFunc(k.forFile(file), func(key []byte) bool { return bytes.Equal(key, old) })
			if signs := bytes.Equal(k.signer(name)(file), old); opens != wanted || signs != wanted {
				t.Errorf("the old key opens %s: %v, and signs it: %v", file, opens, signs)
			}
		}
		check(earlier, true)
		check(later, false)
		check("cut-1-2-"+later, false)
		k.siteTokens = false
		check(earlier, false)
		k.siteTokens = true
		time.Sleep(retiredFor)
		check(earlier, false)
	})
}
