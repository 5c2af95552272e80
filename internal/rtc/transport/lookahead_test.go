package transport

import (
	"bytes"
	"testing"

	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/rtc/gcm"
)

func TestLookingAheadChangesNoSealedByte(t *testing.T) {
	var next Conn
	prefetch.Add(next.Footprint(), make([]byte, 5000))
	for _, profile := range []Profile{AESGCM, AESCM} {
		for count := 1; count <= 30; count++ {
			packets := make([]gcm.Packet, count)
			for i := range packets {
				packets[i] = gcm.Packet{Header: [32]byte{0x80, 3: byte(i)}, HeaderSize: 12, Payload: bytes.Repeat([]byte{byte(i)}, 700)}
				packets[i].Nonce.Set(0, uint64(i))
			}
			packets[count-1].Payload = []byte("a short last one")
			plain, interrupted := testkit.Must(NewKeys(sameSecret{}, profile, false)), testkit.Must(NewKeys(sameSecret{}, profile, false))
			_, segment, size := nextTrain(packets, plain.Overhead())
			want, got := make([]byte, size, size+gcm.Slack), make([]byte, size, size+gcm.Slack)
			var l lookahead
			l.expect(&next)
			if plain.sealTrain(want, packets) != nil || l.seal(interrupted, got, packets, segment) != nil || !bytes.Equal(got, want) {
				t.Fatalf("%v: a train of %d differs", profile, count)
			}
			if count == 30 && (l.conn != nil || !l.left.Empty()) {
				t.Errorf("%v: a long train has not fetched all", profile)
			}
		}
	}
}
