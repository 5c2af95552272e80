package revocation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAWriteUnderAnotherDirectoryDoesNotCount(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "revocations.json")
	store := testkit.Must(Open(path))
	testkit.Must(0, errors.Join(os.Rename(directory, directory+".away"), os.Mkdir(directory, 0o700)))
	store.entries.Merge(Entry{Key: "ann", Holder: "ann", Stamp: 1})
	if store.save() == nil || store.Problem() == nil {
		t.Error("the write has counted")
	}
	testkit.Must(0, errors.Join(os.RemoveAll(directory), os.Rename(directory+".away", directory), store.save()))
	if kept := testkit.Must(Open(path)).Revoked(); len(kept) != 1 {
		t.Errorf("the next start has %v", kept)
	}
}
