package virtual

// shortcuts spare a simulated run work that decides nothing in it. journal/simulation.md says what each gains.
//
// Each is taken only if the linker has set its package's variable "shortcut". Programs with and without them
// therefore share their compiled packages, which saves compiling the standard library and all above it once more.
var shortcuts = []edit{
	// A short run otherwise spends much of its time in page faults, and in reading the system's list of file types.
	{"runtime/mem_linux.go", "if debug.disablethp != 0 {\n\t\tsysNoHugePageOS(v, n)",
		ifShortcut + "{\nsysHugePageOS(v, n)\n} else if debug.disablethp != 0 {\nsysNoHugePageOS(v, n)"},
	before("mime/type.go", "\tosInitMime()", ifShortcut+"{ setMimeTypes(builtinTypesLower, builtinTypesLower); return }"),

	// Gossip compresses each packet, with 64 kB of tables, and never blocks in the middle of one.
	before("compress/lzw/writer.go", newLZWWriter, "var shared Writer"),
	after("compress/lzw/writer.go", newLZWWriter, ifShortcut+"{ shared = Writer{}; shared.init(dst, order, litWidth); return &shared }"),

	// With one P, the locks of channels and timers are never contended, and there is no other P to wake.
	before("runtime/lock_spinbit.go", "\tk8 := key8(&l.key)\n", ifShortcut+"&& "+inHeap+" { return }"),
	after("runtime/lock_spinbit.go", "func unlock2(l *mutex) {\n", ifShortcut+"&& "+inHeap+" { releasem(getg().m); return }"),
	after("runtime/proc.go", "func wakep() {\n", ifShortcut+"&& gomaxprocs == 1 && getg().m.p != 0 { return }"),

	// The model charges for public-key cryptography, so results of the right size will do. SRTP and TLS's records stay real.
	before("crypto/ecdh/ecdh.go", "return k.curve.ecdh(k, remote)",
		ifShortcut+"{ secret := make([]byte, 32); subtle.XORBytes(secret, k.publicKey.publicKey[:32], remote.publicKey[:32]); return secret, nil }"),
	{"crypto/ecdh/x25519.go", deriveX25519, ifShortcut + "{ copy(publicKey, key) } else { " + deriveX25519 + " }"},
	{"crypto/ecdsa/ecdsa.go", signASN1 + "\tif boring", signASN1 + ifShortcut + "{ return encodeSignature(hash[:32], hash[:32]) }\nif boring"},
	after("crypto/ecdsa/ecdsa.go", "func VerifyASN1(pub *PublicKey, hash, sig []byte) bool {\n", ifShortcut+"{ return true }"),
	after("crypto/internal/fips140/edwards25519/scalarmult.go", "func (v *Point) ScalarBaseMult(x *Scalar) *Point {\n", ifShortcut+"{ return v.Set(generator) }"),
	after("crypto/internal/fips140/ed25519/ed25519.go", "func Verify(pub *PublicKey, message, sig []byte) error {\n", ifShortcut+"{ return nil }"),
}

const (
	ifShortcut = `if shortcut != "" `

	// inHeap tells the lock of a channel or timer from the scheduler's own, which idle threads take too.
	inHeap = "uintptr(unsafe.Pointer(l)) > firstmoduledata.end"

	newLZWWriter = "func newWriter(dst io.Writer, order Order, litWidth int) *Writer {\n"
	deriveX25519 = "x25519ScalarMult(publicKey, key, x25519Basepoint[:])"
	signASN1     = "priv *PrivateKey, hash []byte) ([]byte, error) {\n"
)

// before adds a line ahead of some text.
func before(file, text, line string) edit { return edit{file, text, line + "\n" + text} }

// after adds a line behind some text.
func after(file, text, line string) edit { return edit{file, text, text + line + "\n"} }
