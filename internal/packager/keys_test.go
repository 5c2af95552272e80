package packager

import (
	"bytes"
	"testing"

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
