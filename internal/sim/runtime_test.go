package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// An edit replaces some text, which must occur once, in a file of Go's own source.
type edit struct{ file, old, new string }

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
	{"runtime/rand.go", "c := &mp.chacha8\n", "c := &mp.chacha8\nif getg().bubble != nil { c = &bubbleRand }\n"},
	{"runtime/rand.go", "var readRandomFailed bool", "var readRandomFailed bool\nvar bubbleRand chacha8rand.State"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = 0"},

	// Time passes while a goroutine waits for a mutex, and a mutex judges fairness by that time.
	{"runtime/runtime2.go", "waitReasonSyncCondWait:          true,", `waitReasonSyncCondWait: true,
		waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,`},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n", "func internal_sync_nanotime() int64 {\nif b := getg().bubble; b != nil { return b.now }\n"},
}

// shortcuts spare a run work that decides nothing in it. journal/simulation.md says what each gains.
var shortcuts = []edit{
	// A short run otherwise spends much of its time in page faults, in growing stacks, and in reading the system's list of file types.
	{"runtime/mem_linux.go", "if debug.disablethp != 0 {\n\t\tsysNoHugePageOS(v, n)", "if true {\nsysHugePageOS(v, n)"},
	{"runtime/stack.go", "stackMin = 2048", "stackMin = 8192"},
	{"mime/type.go", "\tosInitMime()", "setMimeTypes(builtinTypesLower, builtinTypesLower)"},

	// Gossip compresses each packet, with 64 kB of tables, and never blocks in the middle of one.
	{"compress/lzw/writer.go", "func newWriter(dst io.Writer, order Order, litWidth int) *Writer {\n\tw := new(Writer)",
		"var shared Writer\nfunc newWriter(dst io.Writer, order Order, litWidth int) *Writer {\nw := &shared\n*w = Writer{}"},

	// With one P, the locks of channels and timers are never contended, and there is no other P to wake.
	{"runtime/lock_spinbit.go", "\tk8 := key8(&l.key)\n", "if " + inHeap + " { return }\nk8 := key8(&l.key)\n"},
	{"runtime/lock_spinbit.go", "func unlock2(l *mutex) {\n", "func unlock2(l *mutex) {\nif " + inHeap + " { releasem(getg().m); return }\n"},
	{"runtime/proc.go", "func wakep() {\n", "func wakep() {\nif gomaxprocs == 1 && getg().m.p != 0 { return }\n"},

	// The model charges for public-key cryptography, so results of the right size will do. SRTP and TLS's records stay real.
	{"crypto/ecdh/ecdh.go", "return k.curve.ecdh(k, remote)", "secret := make([]byte, 32)\nsubtle.XORBytes(secret, k.publicKey.publicKey[:32], remote.publicKey[:32])\nreturn secret, nil"},
	{"crypto/ecdh/x25519.go", "x25519ScalarMult(publicKey, key, x25519Basepoint[:])", "copy(publicKey, key)\n_ = x25519Basepoint"},
	{"crypto/ecdsa/ecdsa.go", "priv *PrivateKey, hash []byte) ([]byte, error) {\n\tif boring", "priv *PrivateKey, hash []byte) ([]byte, error) {\nreturn encodeSignature(hash[:32], hash[:32])\nif boring"},
	{"crypto/ecdsa/ecdsa.go", "func VerifyASN1(pub *PublicKey, hash, sig []byte) bool {\n", "func VerifyASN1(pub *PublicKey, hash, sig []byte) bool {\nreturn true\n"},
	{"crypto/internal/fips140/edwards25519/scalarmult.go", "func (v *Point) ScalarBaseMult(x *Scalar) *Point {\n", "func (v *Point) ScalarBaseMult(x *Scalar) *Point {\nreturn v.Set(generator)\n"},
	{"crypto/internal/fips140/ed25519/ed25519.go", "func Verify(pub *PublicKey, message, sig []byte) error {\n", "func Verify(pub *PublicKey, message, sig []byte) error {\nreturn nil\n"},
}

// inHeap tells such a lock from the scheduler's own, which idle threads take too.
const inHeap = "uintptr(unsafe.Pointer(l)) > firstmoduledata.end"

// buildWorker builds this package's tests in the directory, with the edits laid over Go's source, which stays as it is.
func buildWorker(dir string, edits []edit) (program string, err error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for _, e := range edits {
		original := filepath.Join(strings.TrimSpace(string(root)), "src", e.file)
		text, err := os.ReadFile(cmp.Or(overlay.Replace[original], original))
		if err != nil {
			return "", err
		}
		if strings.Count(string(text), e.old) != 1 {
			return "", fmt.Errorf("%s does not have %q just once: the edit needs adapting to this version of Go", original, e.old)
		}
		overlay.Replace[original] = filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		if err := os.WriteFile(overlay.Replace[original], []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600); err != nil {
			return "", err
		}
	}
	listing, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "worker")
	if err := os.WriteFile(listing, must(json.Marshal(overlay)), 0o600); err != nil {
		return "", err
	}
	build := exec.Command("go", "test", "-c", "-vet=off", "-overlay", listing, "-o", program)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return program, nil
}
