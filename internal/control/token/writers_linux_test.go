package token_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
)

// beginCopy truncates or creates a file, writes to it, and leaves it open.
func beginCopy(t *testing.T, path, start string) *os.File {
	file := testkit.Must(os.Create(path))
	t.Cleanup(func() { file.Close() })
	testkit.Must(file.WriteString(start))
	return file
}

func (r revoking) reloadOften() (problem error) {
	for range 4 {
		_, problem = r.Revocations.Reload()
	}
	return problem
}

func TestACopyThatStallsAtAnyByteRevokesNobodyElseAndLetsNobodyBackIn(t *testing.T) {
	const old, copied = "buyer-1001\nzed\n", "buyer-1001\n\"Zoë-77\"\nbuyer-8888\nzed\nbuyer-99"
	wanted := map[string]bool{"buyer-1001": true, "zoë-77": true, "buyer-8888": true, "zed": true, "buyer-99": true}
	for name, begin := range map[string]func(r *revoking, start string) *os.File{
		"in place": func(r *revoking, start string) *os.File { return beginCopy(t, r.path, start) },
		"renamed while open": func(r *revoking, start string) *os.File {
			defer func() { testkit.Must(0, os.Rename(r.path+".new", r.path)) }()
			return beginCopy(t, r.path+".new", start)
		},
		"behind a new symbolic link": func(r *revoking, start string) *os.File {
			target := filepath.Join(t.TempDir(), "target")
			testkit.Must(0, os.Symlink(target, r.path+".new"))
			testkit.Must(0, os.Rename(r.path+".new", r.path))
			return beginCopy(t, target, start)
		},
	} {
		for cut := range len(copied) + 1 {
			r := newRevoking(t, old)
			file := begin(&r, copied[:cut])
			problem := r.reloadOften()
			for entry := range r.Revocations.Entries() {
				if !wanted[entry] {
					t.Errorf("%s, after %q: %s is revoked", name, copied[:cut], entry)
				}
			}
			if !r.refuses(signFor("zed")) || cut < len(copied)-len("d\nbuyer-99") && problem == nil {
				t.Errorf("%s, after %q: %v are in force, and the problem is %v", name, copied[:cut], r.Revocations.Entries(), problem)
			}
			testkit.Must(file.WriteString(copied[cut:]))
			file.Close()
			_, _ = r.Revocations.Reload()
			if _, problem := r.Revocations.Reload(); problem != nil || r.Revocations.Len() != len(wanted) || !r.refuses(signFor("buyer-99")) {
				t.Errorf("%s, finished after %q: %v are in force, and the problem is %v", name, copied[:cut], r.Revocations.Entries(), problem)
			}
		}
	}
}

func TestANodeThatStartsDuringACopyWaitsForItsLastName(t *testing.T) {
	for rest, want := range map[string]string{"": "buyer-88", "88\n": "buyer-8888"} {
		r := newRevoking(t, "")
		file := beginCopy(t, r.path, "ann\nbuyer-88")
		r.Revocations = testkit.Must(token.LoadRevocations(r.path))
		if r.refuses(signFor("buyer-88")) || !r.refuses(signFor("ann")) || !token.IsDoubt(r.reloadOften()) || r.Revocations.Len() != 1 {
			t.Errorf("%v are in force, and the problem is %v", r.Revocations.Entries(), r.Revocations.Problem())
		}
		testkit.Must(file.WriteString(rest))
		file.Close()
		if _, problem := r.Revocations.Reload(); problem != nil || !r.refuses(signFor(want)) || r.Revocations.Len() != 2 {
			t.Errorf("once it is closed, %v are in force, and the problem is %v", r.Revocations.Entries(), problem)
		}
	}
}

func TestANodeThatDoesNotOwnTheFileFollowsItsWriter(t *testing.T) {
	r := newRevoking(t, "ann\n")
	for _, path := range []string{r.path, filepath.Dir(r.path), filepath.Dir(filepath.Dir(r.path))} {
		testkit.Must(0, os.Chmod(path, 0o755))
	}
	if os.Chown(r.path, os.Getuid()+1, -1) != nil {
		t.Skip("only root can give a file away")
	}
	runtime.LockOSThread() // and never unlocked, so the thread ends with the test
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	testkit.Must(0, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_LEASE
	testkit.Must(0, unix.Capset(&header, &capabilities[0]))
	r.Revocations = testkit.Must(token.LoadRevocations(r.path))

	for _, name := range []string{"buyer-88", "buyer-77"} {
		file := beginCopy(t, r.path, "ann\n"+name)
		if _ = r.reloadOften(); r.refuses(signFor(name)) {
			t.Errorf("%s is refused while the file is open", name)
		}
		file.Close()
		testkit.Must(0, os.Chtimes(r.path, time.Time{}, time.Now().Add(-time.Hour))) // as an archiver does
		if _, problem := r.Revocations.Reload(); problem != nil || !r.refuses(signFor(name)) {
			t.Errorf("once it is closed, %v are in force, and the problem is %v", r.Revocations.Entries(), problem)
		}
		testkit.Must(0, os.WriteFile(r.path+".new", []byte("ann\n"+name), 0o644))
		testkit.Must(0, os.Chown(r.path+".new", os.Getuid()+1, -1))
		testkit.Must(0, os.Rename(r.path+".new", r.path))
		_ = r.reloadOften()
	}
}

func TestRevokeDoesNotCompleteTheNameThatACopyHasBegun(t *testing.T) {
	t.Parallel()
	r := newRevoking(t, "")
	beginCopy(t, r.path, "buyer-88")
	if _, err := token.Revoke(r.path, "", testkit.Must(token.ParseRevocation("ann"))); err == nil || string(testkit.Must(os.ReadFile(r.path))) != "buyer-88" {
		t.Errorf("the error is %v", err)
	}
}
