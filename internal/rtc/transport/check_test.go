package transport

import (
	"bytes"
	"testing"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/testkit"
)

func TestACheckIsBuiltInTheSameMessageAgain(t *testing.T) {
	local, peer, id := NewCredentials(), NewCredentials(), stun.NewTransactionID()
	s, role := new(Endpoint).newSession("", local, Remote{Credentials: peer}, nil), []stun.Setter{controllingRole}
	want := stun.MustBuild(stun.BindingRequest, stun.NewTransactionIDSetter(id), stun.NewUsername(peer.Ufrag+":"+local.Ufrag),
		stun.RawAttribute{Type: stun.AttrPriority, Value: []byte(challengePriority)}, controllingRole, stun.NewShortTermIntegrity(peer.Password), stun.Fingerprint)
	var message stun.Message
	var got []byte
	if taken := testkit.BytesPerRun(1000, func() { got = s.buildCheck(&message, id, role) }); taken > 400 || !bytes.Equal(got, want.Raw) {
		t.Errorf("it takes %d bytes to build %x, in place of %x", taken, got, want.Raw)
	}
}
