package packager

import (
	"bytes"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

func TestAPublicPlayerKeepsItsKeyThroughARotationAndARestart(t *testing.T) {
	if testkit.ExpectFailure(t, "the restarted packager signs with another key") {
		return
	}
	running := &keys{ring: testkit.Must(secret.Parse(secret.Generate())), keepRetired: true}
	name := running.currentName()
	running.ring = testkit.Must(secret.Parse(secret.Generate()))
	restarted := &keys{ring: running.ring, keepRetired: true}
	if !bytes.Equal(restarted.named(name), running.named(name)) {
		t.Error("the restarted packager signs with another key")
	}
}
