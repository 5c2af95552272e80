package node

import (
	"os"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// Permissions do not stop root, so no test can make a directory read-only.
func TestLockingAStateDirectoryWritesNothing(t *testing.T) {
	p := &plan{Config: Config{StateDir: t.TempDir()}}
	first, second := &Node{plan: p}, &Node{plan: p}
	testkit.Must(0, first.lockState())
	if files, err := testkit.Must(os.ReadDir(p.StateDir)), second.lockState(); len(files) > 0 || err == nil {
		t.Errorf("the directory of %p has %v, and a second node got %v", first, files, err)
	}
}
