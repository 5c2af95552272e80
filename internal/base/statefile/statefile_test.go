package statefile_test

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/base/testkit"
)

func TestNoChangedBitGivesAnotherValue(t *testing.T) {
	file, value := statefile.File[map[string]int]{Path: filepath.Join(t.TempDir(), "state"), Version: 1}, map[string]int{"<Zoë>\u2028&": 1040}
	testkit.Must(0, file.Save(value))
	sound := testkit.Must(os.ReadFile(file.Path))
	var earlier struct { // as a release without checksums reads it
		Version int
		State   map[string]int
	}
	if err := json.Unmarshal(sound, &earlier); err != nil || earlier.Version != 1 || !maps.Equal(earlier.State, value) || !maps.Equal(testkit.Must(file.Load()), value) {
		t.Fatalf("the file is %s", sound)
	}
	for bit := range 8 * len(sound) {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		testkit.Must(0, os.WriteFile(file.Path, damaged, 0o600))
		if got, err := file.Load(); err == nil && !maps.Equal(got, value) {
			t.Fatalf("%s is read as %v", damaged, got)
		}
	}
}

func TestAWriteThatHangsIsAProblemUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var health statefile.Health
		testkit.Must(0, health.Watch(func() error {
			for _, hangs := range []bool{false, true} {
				if time.Sleep(3 * time.Second); (health.Problem() != nil) != hangs {
					t.Errorf("the problem is %v", health.Problem())
				}
			}
			return nil
		}))
		testkit.Must(0, health.Problem())
	})
}
