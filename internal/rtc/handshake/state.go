package handshake

import (
	"bytes"
	"encoding/gob"

	message "github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// state has the fields of Pion's serialised dtls.State that a finished handshake needs, under the same names.
type state struct {
	HandshakeComplete, IsClient bool
	LocalEpoch, RemoteEpoch     uint16
	LocalRandom, RemoteRandom   [message.RandomLength]byte
	CipherSuiteID               uint16
	MasterSecret                []byte
	SequenceNumber              uint64
	SRTPProtectionProfile       uint16
}

// MarshalBinary writes the secrets of a handshake that is done, as Pion's dtls.State reads them. That is what edges give their backups.
func (c *Conn) MarshalBinary() ([]byte, error) {
	if !c.done {
		return nil, errNoKeys
	}
	const size = 512
	data := bytes.NewBuffer(make([]byte, 0, size))
	err := gob.NewEncoder(data).Encode(&state{
		HandshakeComplete: true, IsClient: c.client, LocalEpoch: sealed, RemoteEpoch: sealed, LocalRandom: c.ours, RemoteRandom: c.theirs,
		CipherSuiteID: ecdsaSuite, MasterSecret: c.master, SequenceNumber: c.records.next[sealed], SRTPProtectionProfile: uint16(c.profile),
	})
	return data.Bytes(), err
}
