package sessionlog

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/audience"
)

func TestALineAfterAPowerCutStandsAlone(t *testing.T) {
	const whole = `{"holder":"ann"}` + "\n"
	zeros, next := strings.Repeat("\x00", 10000), string(testkit.Must(json.Marshal(audience.Session{})))+"\n"
	for i, c := range []struct{ left, kept string }{
		{"", ""}, {whole, whole}, {zeros, ""}, {whole + zeros, whole}, {whole + whole[:9] + zeros, whole}, {whole + whole[:9], whole},
		{whole + whole[:len(whole)-1] + zeros, whole + whole}, {"a note", "a note\n"},
	} {
		path := filepath.Join(t.TempDir(), "sessions")
		testkit.Must(0, os.WriteFile(path, []byte(c.left), 0o600))
		log := testkit.Must(Open(path, slog.New(slog.DiscardHandler)))
		testkit.Must(log.Write([]byte(next)))
		if got := string(testkit.Must(os.ReadFile(path))); got != c.kept+next {
			t.Errorf("case %d gives %.80q", i, got)
		}
	}
}
