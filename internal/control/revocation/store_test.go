package revocation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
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

// Those commits' programs wrote the directories, as Ann, Zoë and bob were revoked and bob was let back in.
func TestStateDirectoriesOfEarlierReleasesOpenWhole(t *testing.T) {
	for commit, members := range map[string][]string{"f187c207": nil, "1483a7da": {"edge-1", "origin-1"}} {
		directory := t.TempDir()
		testkit.Must(0, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", commit))))
		for range 2 { // the second time, this release has written the file
			store := testkit.Must(Open(filepath.Join(directory, "revocations.json")))
			bob, _ := store.entries.Get("bob")
			if got := store.Revoked(); len(got) != 2 || got[0].Holder != "Ann" || got[1].Note != "posted in the chat" || !store.has(signal.Holder{Name: "ZOË"}) || !bob.Restored {
				t.Errorf("that of %s has %v", commit, store.entries.All())
			}
			testkit.Must(0, store.Close())
		}
		synctest.Test(t, func(t *testing.T) { // whose clock is before the members' dates
			wantRunning(t, "from "+commit, testkit.Must(OpenRoll("", filepath.Join(directory, "members.json"))), members...)
		})
	}
}
