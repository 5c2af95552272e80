package token_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
)

func revoke(path, note, who string) (token.Revoked, error) {
	return token.Revoke(path, note, testkit.Must(token.ParseRevocation(who)))
}

func inUTF16(order unicode.Endianness, text string) string {
	return testkit.Must(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text))
}

func TestRevokeAddsALineInTheFilesOwnForm(t *testing.T) {
	for before, want := range map[string]string{
		"":              "Zoë  # her link\n",
		"bob":           "bob\nZoë  # her link\n",
		"bob\n# a note": "bob\n# a note\nZoë  # her link\n",
		"\ufeffbob\r\n": "\ufeffbob\r\nZoë  # her link\r\n",
		"ZOË":           "ZOË",
		inUTF16(unicode.LittleEndian, "cy\r\nbob"): inUTF16(unicode.LittleEndian, "cy\r\nbob\r\nZoë  # her link\r\n"),
		inUTF16(unicode.BigEndian, "bob\n"):        inUTF16(unicode.BigEndian, "bob\nZoë  # her link\n"),
	} {
		r := newRevoking(t, before)
		testkit.Must(0, os.Symlink(r.path, r.path+".link"))
		_, err := revoke(r.path+".link", "her\nlink", " Zoë\n")
		if got := string(testkit.Must(os.ReadFile(r.path))); err != nil || got != want {
			t.Errorf("%q became %q: %v", before, got, err)
		}
	}
}

func TestRevokeKeepsOnlyTheFingerprintOfAToken(t *testing.T) {
	r, leaked := newRevoking(t, ""), signFor("ann")
	testkit.Must(revoke(r.path, "", "https://example.com/watch/cup#token="+leaked))
	testkit.Must(r.Revocations.Reload())
	if content := string(testkit.Must(os.ReadFile(r.path))); !r.refuses(leaked) || r.refuses(signFor("ann")) || strings.Contains(content, "eyJ") {
		t.Errorf("the file is %q", content)
	}
}

func TestRevokeRefusesWhatANodeWouldNotObey(t *testing.T) {
	for _, who := range []string{"", "# ann", "ann#1234", "ann#EXT#@example.com", "ann # a note", "ann,", "ann'", "ann smith", "ann\nbob", "ann # a note\nbob", signFor("ann")[:90], "https://example.com/watch/cup"} {
		if got, err := token.ParseRevocation(who); err == nil {
			t.Errorf("%q is read as %q", who, got.Text)
		}
	}
	for _, content := range []string{"#" + strings.Repeat("x", 1<<20-3), inUTF16(unicode.LittleEndian, "bob\n") + "cy\n"} {
		r := newRevoking(t, "")
		r.write(t, content)
		if _, err := revoke(r.path, "", "ann"); err == nil || string(testkit.Must(os.ReadFile(r.path))) != content {
			t.Errorf("%.20q: %v", content, err)
		}
	}
}

func TestRevokeRefusesAPathThatWouldKeepNothing(t *testing.T) {
	if _, err := revoke(os.DevNull, "", "ann"); err == nil || !strings.Contains(err.Error(), "not a regular file") {
		t.Errorf("got %v", err)
	}
}

func TestRevocationsThatAreMadeTogetherAreEachAddedOnce(t *testing.T) {
	const names = 20
	r := newRevoking(t, "bob")
	var all sync.WaitGroup
	for i := range 3 * names {
		all.Go(func() {
			if _, err := revoke(r.path, "", fmt.Sprint("buyer-", i/3)); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	content := string(testkit.Must(os.ReadFile(r.path)))
	if _, err := r.Revocations.Reload(); err != nil || r.Revocations.Len() != names+1 || strings.Count(content, "\n") != names+1 {
		t.Errorf("the file is %q: %v", content, err)
	}
}
