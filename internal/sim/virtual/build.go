package virtual

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"spillway.example/spillway/internal/base/testkit"
)

// An edit replaces some text, which must occur once, in a file of Go's own source.
type edit struct{ File, Old, New string }

// editedRelease is the release of Go for which the edits were written.
const editedRelease = "go1.26"

// apply returns the edited text of a file.
func (e edit) apply(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", misfit(err)
	}
	if count := strings.Count(string(text), e.Old); count != 1 {
		return "", misfit(fmt.Errorf("%s has %q %d times, and should have it once", e.File, e.Old, count))
	}
	return strings.Replace(string(text), e.Old, e.New, 1), nil
}

// misfit explains an error that comes from editing a release of Go whose source has changed.
func misfit(cause error) error {
	return fmt.Errorf("the simulation's edits to Go's own source were written for %[1]s, and do not fit %[2]s. "+
		"Run the tests with GOTOOLCHAIN=%[1]s.8, or adapt the edits in internal/sim: %[3]w", editedRelease, runtime.Version(), cause)
}

// determinism makes a run depend on its seed alone. Under plain synctest two runs of one seed part within
// their first second, and time stands still for good once a goroutine waits for a mutex whose holder sleeps.
var determinism = []edit{
	// One goroutine runs at a time, until it blocks, in the order in which they became ready.
	{"runtime/proc.go", `const haveSysmon = GOARCH != "wasm"`, `const haveSysmon = false`},
	{"runtime/proc.go", `if pp.schedtick%61 == 0 && !sched.runq.empty() {`, `if false {`},
	{"runtime/debug.go", `if GOARCH == "wasm" && n > 1 {`, `if n > 1 {`},
	{"runtime/proc.go", "func LockOSThread() {\n", "func LockOSThread() {\nif getg().bubble != nil { return }\n"},

	// Maps, selects, timers that fall due together and math/rand draw from one fixed sequence.
	{"runtime/rand.go", "globalRand.state.Init(*seed)\n", "globalRand.state.Init([32]byte{})\nbubbleRand.Init([32]byte{1})\n"},
	{"runtime/rand.go", "c := &mp.chacha8\n", "c := &mp.chacha8\nif getg().bubble != nil { c = &bubbleRand } else if getg() == mp.curg { c = &outsideRand }\n"},
	{"runtime/rand.go", "var readRandomFailed bool", "var readRandomFailed bool\nvar bubbleRand, outsideRand chacha8rand.State"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = 0"},

	// What is drawn before a run, as by a package's init, comes from a second sequence, and not from that of the thread. Starting a thread
	// draws from neither, since that happens when the kernel pleases. Each package begins the sequence anew, so that no other can shift its numbers.
	{"runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = bootstrapRand()"},
	after("runtime/proc.go", "t.state = 1 // initialization in progress\n", "outsideRand.Init([32]byte{2})"),
	// Libraries also seed themselves from crypto/rand in their init, before a test can replace it.
	before("crypto/internal/sysrand/rand.go", "var testingOnlyFailRead bool", "//go:linkname runtimeRand runtime.rand\nfunc runtimeRand() uint64"),
	after("crypto/internal/sysrand/rand.go", "func Read(b []byte) {\n", "for i := range b { b[i] = byte(runtimeRand()) }\nif true { return }"),

	// Time passes while a goroutine waits for a mutex, and a mutex judges fairness by that time.
	{"runtime/runtime2.go", "waitReasonSyncCondWait:          true,", `waitReasonSyncCondWait: true,
		waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,`},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n", "func internal_sync_nanotime() int64 {\nif b := getg().bubble; b != nil { return b.now }\n"},
}

// Build builds the tests of the package that is being tested, in a directory, with or without the shortcuts.
func Build(dir string, takeShortcuts bool) (program string, err error) {
	listing, err := writeOverlay(dir, slices.Concat(determinism, addressFree, shortcuts))
	if err != nil {
		return "", err
	}
	linking := []string{"-w"}
	if takeShortcuts {
		for _, e := range shortcuts {
			linking = append(linking, "-X", path.Dir(e.File)+".shortcut=yes")
		}
	}
	program = filepath.Join(dir, "worker")
	return program, runGo("test", "-c", "-vet=off", "-overlay", listing, "-ldflags", strings.Join(linking, " "), "-o", program)
}

// writeOverlay writes edited copies of Go's source, which stays as it is, and returns the file that lists them for the go command.
func writeOverlay(dir string, edits []edit) (listing string, err error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	var packages []string
	for _, e := range edits {
		original := filepath.Join(strings.TrimSpace(string(root)), "src", e.File)
		edited, err := e.apply(cmp.Or(overlay.Replace[original], original))
		if err != nil {
			return "", err
		}
		if name := path.Dir(e.File); !slices.Contains(packages, name) {
			packages, edited = append(packages, name), edited+"\nvar shortcut string\n"
		}
		overlay.Replace[original] = filepath.Join(dir, strings.ReplaceAll(e.File, "/", "-"))
		if err := os.WriteFile(overlay.Replace[original], []byte(edited), 0o600); err != nil {
			return "", err
		}
	}
	listing = filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(listing, testkit.Must(json.Marshal(overlay)), 0o600); err != nil {
		return "", err
	}
	// The edited packages are compiled by themselves, to tell their errors from those of the tests.
	if err := runGo("build", append([]string{"-overlay", listing}, packages...)...); err != nil {
		return "", misfit(err)
	}
	return listing, nil
}

// runGo runs a go command that compiles. Debugging information is left out to save time.
func runGo(verb string, arguments ...string) error {
	command := exec.Command("go", append([]string{verb, "-gcflags=all=-dwarf=false"}, arguments...)...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOGC=400") // the compiler otherwise spends a fifth of its time collecting garbage
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
