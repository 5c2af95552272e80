package virtual

import (
	"runtime"
	"strings"
	"testing"
)

func TestAnEditThatDoesNotFitThisGoSaysSo(t *testing.T) {
	for name, e := range map[string]edit{
		"the text is gone":      {"runtime/proc.go", "no such text", ""},
		"the text occurs twice": {"runtime/proc.go", "func ", ""},
		"the file is gone":      {"runtime/gone.go", "text", ""},
		"it does not compile":   {"runtime/proc.go", "func wakep() {\n", "func wakep() {\nrenamed()\n"},
	} {
		_, err := writeOverlay(t.TempDir(), []edit{e})
		if err == nil || !strings.Contains(err.Error(), "do not fit "+runtime.Version()) || !strings.Contains(err.Error(), "GOTOOLCHAIN=") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
