package secret_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"spillway.example/spillway/internal/control/secret"
)

const first, second = "correct horse battery staple", "another secret of some length"

func mustParse(t *testing.T, text string) *secret.Ring {
	t.Helper()
	ring, err := secret.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return ring
}

func TestAFileReadsAlikeHoweverItWasSaved(t *testing.T) {
	clean := first + "\n" + second
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	want := mustParse(t, clean).Keys(secret.Tokens)
	for name, text := range map[string]string{
		"final newline": clean + "\n",
		"BOM":           "\uFEFF" + clean,
		"UTF-16":        utf16,
		"CRLF":          first + "\r\n" + second + "\r\n",
		"CR":            first + "\r" + second,
		"blank lines":   "\n\n" + first + "\n \n" + second + "\n\n",
		"spaces":        " \t" + first + "\u00a0 \n  " + second + "\t",
		"comments":      "# signs, since the first of March\n" + first + "\n# old\n" + second,
	} {
		if got := mustParse(t, text).Keys(secret.Tokens); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: other keys", name)
		}
	}
}

func TestASecretWithAByteOrderMarkIsTheSameOnAnyLine(t *testing.T) {
	joined, alone := mustParse(t, first+"\n\ufeff"+second+"\n"), mustParse(t, "\ufeff"+second+"\n")
	if string(joined.Keys(secret.Tokens)[1]) != string(alone.Keys(secret.Tokens)[0]) {
		t.Error("the swap of a rotation would bring a key that no other node has")
	}
}

func TestBadSecretsAreRefusedWithoutBeingQuoted(t *testing.T) {
	for text, want := range map[string]string{
		"":                            "no secret",
		"# nothing but a long remark": "no secret",
		"hunter2":                     "line 1",
		first + "\r\n\r\nhunter2":     "line 3",
		strings.Repeat(first+"\n", 9): "at most 8",
		first + "\n" + strings.Repeat("\x00", 53): "line 2: it has zero bytes",
		"hunter2" + strings.Repeat("\x00", 46):    "line 1: it has zero bytes",
	} {
		_, err := secret.Parse(text)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Parse(%q) = %v, want an error with %q", text, err, want)
		}
	}
}

func TestNoKeyServesTwoPurposes(t *testing.T) {
	ring, seen := mustParse(t, first), map[string]bool{}
	for _, purpose := range []secret.Purpose{secret.Tokens, secret.Tickets, secret.Gossip, secret.Links, secret.Calls} {
		seen[string(ring.Keys(purpose)[0])] = true
	}
	if len(seen) != 5 {
		t.Errorf("5 purposes have %d keys", len(seen))
	}
}

func TestLinkKeysAreFoundByName(t *testing.T) {
	dialler, both, stranger := mustParse(t, second), mustParse(t, first+"\n"+second), mustParse(t, first)
	if key, err := both.PSK(dialler.PSKName()); err != nil || !bytes.Equal(key, dialler.Keys(secret.Links)[0]) {
		t.Errorf("a ring with the secret in second place gave another key: %v", err)
	}
	if _, err := stranger.PSK(dialler.PSKName()); err == nil {
		t.Error("a ring without the secret gave a key")
	}
}

func TestReloadKeepsTheOldSecretsWhenTheFileIsBad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	write := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write(first)
	ring, err := secret.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		text           string
		changed, fails bool
		keys           int
	}{
		{first + "\n", false, false, 1}, {"", false, true, 1}, {second + "\n" + first, true, false, 2},
		{second + "\n" + first[:20], false, true, 2}, // a copy that stands still
		{second + "\n" + first[:20], false, true, 2},
		{second[:20], false, true, 2},
		{second + "\n", false, false, 2}, // it may be such a copy too
		{second + "\n", true, false, 1},
	} {
		write(step.text)
		changed, err := ring.Reload()
		if keys := len(ring.Keys(secret.Tokens)); changed != step.changed || (err != nil) != step.fails || keys != step.keys {
			t.Errorf("after writing %q: changed %v, error %v, %d keys", step.text, changed, err, keys)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(first + "\r\n# old\n" + second)
	f.Add("\xff\xfea\x00")
	f.Fuzz(func(t *testing.T, text string) {
		if ring, err := secret.Parse(text); err == nil {
			if _, err := ring.PSK(ring.PSKName()); err != nil {
				t.Errorf("the ring lacks its own signing key: %v", err)
			}
		}
	})
}
