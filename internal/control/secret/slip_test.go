package secret_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

func TestASecretThatASlipHasJoinedToOtherTextStaysInForce(t *testing.T) {
	old, next := secret.Generate(), secret.Generate()
	for slip, text := range map[string]string{
		"no line end": old + next + "\n",
		"a note":      old + " # until May\n" + next + "\n",
	} {
		path := filepath.Join(t.TempDir(), "cluster.key")
		testkit.Must(0, os.WriteFile(path, []byte(old), 0o600))
		ring := testkit.Must(secret.Load(path))
		before := ring.PSKName()
		testkit.Must(0, os.WriteFile(path, []byte(text), 0o600))
		for range 3 {
			if _, err := ring.Reload(); err == nil || !slices.Equal(ring.PSKName(), before) {
				t.Fatalf("with %s the reload ended with %v", slip, err)
			}
		}
	}
}

func TestANewSecretThatWasPastedBadlyCanBeMended(t *testing.T) {
	old, next := secret.Generate(), secret.Generate()
	for slip, pasted := range map[string]string{
		"without its end": next[:len(next)-1], "without its start": next[3:], "with more": next + "$", "with a prompt": "$ " + next,
	} {
		path := filepath.Join(t.TempDir(), "cluster.key")
		testkit.Must(0, os.WriteFile(path, []byte(old+"\n"+pasted), 0o600))
		ring := testkit.Must(secret.Load(path))
		for _, text := range []string{old + "\n" + next, next + "\n" + old, next} {
			testkit.Must(0, os.WriteFile(path, []byte(text), 0o600))
			for range 2 {
				if _, err := ring.Reload(); err != nil {
					t.Fatalf("pasted %s: %v", slip, err)
				}
			}
		}
		if !slices.Equal(ring.PSKName(), testkit.Must(secret.Parse(next)).PSKName()) || len(ring.Keys(secret.Tokens)) != 1 {
			t.Errorf("pasted %s, the rotation did not end with the new secret alone", slip)
		}
	}
}

func TestAnErrorMessageReplacesNoSecretButANewSecretDoes(t *testing.T) {
	made, own := secret.Generate(), "q0Zp3+vXk1/Lw8TfYb2mHg=="
	for _, c := range []struct {
		old, text string
		taken     bool
	}{
		{made, `{"errors":["permission denied"]}`, false}, {made, "AccessDeniedException", false}, {made, secret.Generate(), true},
		{own, "error: the token has expired", false}, {own, "<h1>502-Bad-Gateway</h1>", false}, {own, "7cJd9/aQe4+Ns6UxKr1oVw==", true}, {own, made, true},
	} {
		path := filepath.Join(t.TempDir(), "cluster.key")
		testkit.Must(0, os.WriteFile(path, []byte(c.old), 0o600))
		ring := testkit.Must(secret.Load(path))
		testkit.Must(0, os.WriteFile(path, []byte(c.text), 0o600))
		_, _ = ring.Reload()
		if changed, err := ring.Reload(); changed != c.taken || (err == nil) != c.taken {
			t.Errorf("with %q, changed is %v, and the error %v", c.text, changed, err)
		}
	}
}
