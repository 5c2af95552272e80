package testkit

import (
	"errors"
	"testing"
)

func TestATestThatFailsForItsReasonPasses(t *testing.T) {
	t.Run("with (odd) signs", func(t *testing.T) {
		if ExpectFailure(t, `frame \d+ came twice`) {
			return
		}
		t.Fatal("frame 7 came twice")
	})
}

func TestOnlyTheStatedFailureIsExpected(t *testing.T) {
	failed := errors.New("exit status 1")
	if judgeFailure([]byte("frame 7 came twice"), nil, "came twice") == nil {
		t.Error("a test that passed was taken for an expected failure")
	}
	if judgeFailure([]byte("address in use"), failed, "came twice") == nil {
		t.Error("a failure for another reason was taken for the expected one")
	}
	for _, more := range []string{"panic: nil map", "fatal error: out of memory", "WARNING: DATA RACE", "    a_test.go:1: no known issue excuses this: P1"} {
		if judgeFailure([]byte("frame 7 came twice\n"+more), failed, "came twice") == nil {
			t.Errorf("the expected failure hid %q", more)
		}
	}
}
