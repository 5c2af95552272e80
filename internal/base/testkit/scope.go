package testkit

import (
	"flag"
	"os"
	"testing"
)

// fullVariable, if it is 1, asks for the full run: every seed, and the slow tests too. CI makes both runs.
const fullVariable = "SPILLWAY_TEST_FULL"

// quickSeeds is how many seeds a random test tries in the quick run.
const quickSeeds = 2

// Full reports whether this is the full run, and not the quick one that plain "go test" makes.
// Tests that are chosen with -run are run in full, unless the variable is 0.
func Full() bool {
	if setting := os.Getenv(fullVariable); setting != "" {
		return setting == "1"
	}
	return flag.Lookup("test.run").Value.String() != ""
}

// Seeds returns how many seeds a random test should try: all of them in the full run, and the first few otherwise.
// It suits tests that judge each seed alone. One that judges a share of its seeds needs them all, and calls Slow.
func Seeds[N ~int | ~uint64](all N) N {
	if Full() {
		return all
	}
	return min(all, quickSeeds)
}

// Slow leaves a test to the full run. It is for tests that take a core or the clock several seconds.
func Slow(t testing.TB) {
	t.Helper()
	if !Full() {
		t.Skipf("this test is slow, and runs only with %s=1", fullVariable)
	}
}
