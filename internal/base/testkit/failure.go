package testkit

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// ExpectFailure marks a test that shows one of the bugs in docs/known-issues.md. The test is written for the right outcome,
// and begins with
//
//	if testkit.ExpectFailure(t, `frame \d+ came twice`) {
//		return
//	}
//
// It runs again in a process of its own, in which the result is false. Here it passes only if it failed there, with
// output that matches the reason, and without a crash, a data race or a call of Unexpected. So it fails once the bug is gone, and then these lines are all that has to go.
func ExpectFailure(t *testing.T, reason string) (judged bool) {
	t.Helper()
	const marker = "SPILLWAY_TEST_EXPECTS_FAILURE"
	if os.Getenv(marker) != "" {
		return false
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+Only(t))
	cmd.Env = append(os.Environ(), marker+"=1")
	output, err := cmd.CombinedOutput()
	if err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" ") {
		t.Skipf("%s", output)
	}
	if wrong := judgeFailure(output, err, reason); wrong != nil {
		t.Errorf("%v\n%s", wrong, output)
	}
	return true
}

// Unexpected fails a test in a way that ExpectFailure does not excuse.
func Unexpected(t *testing.T, format string, args ...any) {
	t.Helper()
	t.Errorf("no known issue excuses this: "+format, args...)
}

var inexcusable = regexp.MustCompile(`(?m)^panic: |^fatal error: |^WARNING: DATA RACE|no known issue excuses this: `)

// Only returns the value of -test.run that runs this test alone.
func Only(t *testing.T) string {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	return strings.Join(levels, "/")
}

// judgeFailure says how a test's run differs from a failure for the reason.
func judgeFailure(output []byte, exit error, reason string) error {
	switch {
	case exit == nil:
		return errors.New("the test passes: remove its ExpectFailure, and its entry in docs/known-issues.md")
	case inexcusable.Match(output):
		return errors.New("the test failed in a way that its known issue does not explain")
	case !regexp.MustCompile(reason).Match(output):
		return fmt.Errorf("the test failed (%w), but not with %q", exit, reason)
	}
	return nil
}
