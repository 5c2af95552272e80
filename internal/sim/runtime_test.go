package sim

import "spillway.example/spillway/internal/sim/virtual"

// shortcuts spare a run work that decides nothing in it. journal/simulation.md says what each gains.
var shortcuts = []virtual.Edit{
	// A short run otherwise spends much of its time in page faults, in growing stacks, and in reading the system's list of file types.
	{File: "runtime/mem_linux.go", Old: "if debug.disablethp != 0 {\n\t\tsysNoHugePageOS(v, n)", New: "if true {\nsysHugePageOS(v, n)"},
	{File: "runtime/stack.go", Old: "stackMin = 2048", New: "stackMin = 8192"},
	{File: "mime/type.go", Old: "\tosInitMime()", New: "setMimeTypes(builtinTypesLower, builtinTypesLower)"},

	// Gossip compresses each packet, with 64 kB of tables, and never blocks in the middle of one.
	{File: "compress/lzw/writer.go", Old: "func newWriter(dst io.Writer, order Order, litWidth int) *Writer {\n\tw := new(Writer)",
		New: "var shared Writer\nfunc newWriter(dst io.Writer, order Order, litWidth int) *Writer {\nw := &shared\n*w = Writer{}"},

	// With one P, the locks of channels and timers are never contended, and there is no other P to wake.
	{File: "runtime/lock_spinbit.go", Old: "\tk8 := key8(&l.key)\n", New: "if " + inHeap + " { return }\nk8 := key8(&l.key)\n"},
	{File: "runtime/lock_spinbit.go", Old: "func unlock2(l *mutex) {\n", New: "func unlock2(l *mutex) {\nif " + inHeap + " { releasem(getg().m); return }\n"},
	{File: "runtime/proc.go", Old: "func wakep() {\n", New: "func wakep() {\nif gomaxprocs == 1 && getg().m.p != 0 { return }\n"},

	// The model charges for public-key cryptography, so results of the right size will do. SRTP and TLS's records stay real.
	{File: "crypto/ecdh/ecdh.go", Old: "return k.curve.ecdh(k, remote)", New: "secret := make([]byte, 32)\nsubtle.XORBytes(secret, k.publicKey.publicKey[:32], remote.publicKey[:32])\nreturn secret, nil"},
	{File: "crypto/ecdh/x25519.go", Old: "x25519ScalarMult(publicKey, key, x25519Basepoint[:])", New: "copy(publicKey, key)\n_ = x25519Basepoint"},
	{File: "crypto/ecdsa/ecdsa.go", Old: "priv *PrivateKey, hash []byte) ([]byte, error) {\n\tif boring", New: "priv *PrivateKey, hash []byte) ([]byte, error) {\nreturn encodeSignature(hash[:32], hash[:32])\nif boring"},
	{File: "crypto/ecdsa/ecdsa.go", Old: "func VerifyASN1(pub *PublicKey, hash, sig []byte) bool {\n", New: "func VerifyASN1(pub *PublicKey, hash, sig []byte) bool {\nreturn true\n"},
	{File: "crypto/internal/fips140/edwards25519/scalarmult.go", Old: "func (v *Point) ScalarBaseMult(x *Scalar) *Point {\n", New: "func (v *Point) ScalarBaseMult(x *Scalar) *Point {\nreturn v.Set(generator)\n"},
	{File: "crypto/internal/fips140/ed25519/ed25519.go", Old: "func Verify(pub *PublicKey, message, sig []byte) error {\n", New: "func Verify(pub *PublicKey, message, sig []byte) error {\nreturn nil\n"},
}

// inHeap tells such a lock from the scheduler's own, which idle threads take too.
const inHeap = "uintptr(unsafe.Pointer(l)) > firstmoduledata.end"
