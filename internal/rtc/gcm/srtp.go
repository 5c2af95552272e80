package gcm

import (
	"crypto/aes"
	"encoding/binary"
	"unsafe"

	"spillway.example/spillway/internal/base/prefetch"
)

// The labels of the keys (RFC 3711, section 4.3.2). A salt's is toSalt higher.
const (
	rtpLabel  = 0
	rtcpLabel = 3
	toSalt    = 2
)

// Init derives the key for RTP from one direction's master key and salt.
// It works in place, so that a Key can lie beside its user's other state.
func (k *Key) Init(masterKey [16]byte, masterSalt [12]byte) {
	k.derive(masterKey, masterSalt, rtpLabel)
}

// InitRTCP is Init for RTCP.
func (k *Key) InitRTCP(masterKey [16]byte, masterSalt [12]byte) {
	k.derive(masterKey, masterSalt, rtcpLabel)
}

// PrefetchShort starts loading what a packet of up to 200 bytes will touch, which is the key's end.
func (k *Key) PrefetchShort() {
	const touched = 448
	whole := unsafe.Slice((*byte)(unsafe.Pointer(k)), unsafe.Sizeof(*k))
	prefetch.Slice(whole[max(0, len(whole)-touched):])
}

func (k *Key) derive(masterKey [16]byte, masterSalt [12]byte, keyLabel byte) {
	master, _ := aes.NewCipher(masterKey[:]) // the size is right
	derive := func(label byte) (block [blockSize]byte) {
		const labelAt = 7
		copy(block[:], masterSalt[:])
		block[labelAt] ^= label
		master.Encrypt(block[:], block[:])
		return block
	}
	salt := derive(keyLabel + toSalt)
	k.init(derive(keyLabel), Nonce(salt[:]), chosen())
}

// Set makes the nonce that of an RTP packet (RFC 7714, section 8.1). The index is its sequence number, unwrapped to 48 bits.
func (n *Nonce) Set(ssrc uint32, index uint64) {
	binary.BigEndian.PutUint64(n[:], uint64(ssrc)<<16|index>>32&0xffff)
	binary.BigEndian.PutUint32(n[8:], uint32(index))
}

// Packet returns what Set was given.
func (n *Nonce) Packet() (ssrc uint32, index uint64) {
	return binary.BigEndian.Uint32(n[2:]), binary.BigEndian.Uint64(n[4:]) & (1<<48 - 1)
}
