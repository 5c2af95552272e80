package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"spillway.example/spillway/internal/repair"
)

// sealer is the sending half of SRTP with AES-GCM (RFC 7714), on the standard library alone.
type sealer struct {
	aead        cipher.AEAD
	salt, nonce [12]byte
	count       int
	sources     [maxSources]struct {
		ssrc  uint32
		index repair.Seq
	}
}

func newSealer(masterKey, masterSalt []byte) (*sealer, error) {
	master, err := aes.NewCipher(masterKey)
	if err != nil {
		return nil, err
	}
	derive := func(label byte) (out [16]byte) { // RFC 3711, section 4.3
		copy(out[:], masterSalt)
		out[7] ^= label
		master.Encrypt(out[:], out[:])
		return out
	}
	key, salt := derive(0), derive(2)
	s := &sealer{salt: [12]byte(salt[:])}
	block, _ := aes.NewCipher(key[:])
	s.aead, err = cipher.NewGCM(block)
	return s, err
}

func (s *sealer) seal(packet []byte) []byte {
	ssrc, seq := binary.BigEndian.Uint32(packet[8:]), binary.BigEndian.Uint16(packet[2:])
	i := 0
	for i < s.count && s.sources[i].ssrc != ssrc {
		i++
	}
	source := &s.sources[i]
	if i == s.count {
		source.ssrc, source.index = ssrc, repair.Seq(seq)
		s.count++
	}
	index := source.index.Nearest(seq)
	source.index = max(source.index, index)
	binary.BigEndian.PutUint32(s.nonce[:], binary.BigEndian.Uint32(s.salt[:])^ssrc>>16)
	binary.BigEndian.PutUint64(s.nonce[4:], binary.BigEndian.Uint64(s.salt[4:])^uint64(ssrc)<<48^uint64(index))
	header := headerLength(packet)
	return s.aead.Seal(packet[:header], s.nonce[:], packet[header:], packet[:header])
}
