package testkit

import (
	"os"
	"strings"
	"testing"
)

// GoldenAdvice ends the message of a test that finds a format changed.
const GoldenAdvice = "The previous release could not share a fleet with this one: see docs/contributing/compatibility.md. " +
	"If no release has had the old format, record the new one by running this test with SPILLWAY_TEST_RECORD=1."

// Golden returns the recorded lines of a format between nodes. With SPILLWAY_TEST_RECORD=1, it records the present ones first.
func Golden(t *testing.T, path string, present []string) (recorded []string) {
	t.Helper()
	if os.Getenv("SPILLWAY_TEST_RECORD") != "" {
		if err := os.WriteFile(path, []byte(strings.Join(present, "\n")+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return strings.Split(strings.TrimSpace(string(Must(os.ReadFile(path)))), "\n")
}
