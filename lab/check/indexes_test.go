package check_test

import (
	"net/netip"
	"testing"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/check"
)

// sealer is one edge of a session. All have the same key.
type sealer struct {
	*srtp.Context
	tap  *check.IndexTap
	addr netip.AddrPort
}

// media sends RTP with the sequence numbers from first up to end, and returns how many packets the tap objects to.
func (s sealer) media(ssrc uint32, first, end int, payload string) (reused int) {
	for n := first; n < end; n++ {
		packet := rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: 96, Marker: n%2 == 0, SSRC: ssrc, SequenceNumber: uint16(n)}, Payload: []byte(payload)}
		if s.tap.Note(s.addr, testkit.Must(s.EncryptRTP(nil, testkit.Must(packet.Marshal()), nil))) != nil {
			reused++
		}
	}
	return reused
}

func (s sealer) report(ssrc uint32, at uint64) (reused int) {
	if s.tap.Note(s.addr, testkit.Must(s.EncryptRTCP(nil, testkit.Must((&rtcp.SenderReport{SSRC: ssrc, NTPTime: at}).Marshal()), nil))) != nil {
		return 1
	}
	return 0
}

// handBack gives an edge the rollover counter of another.
func handBack(from, to sealer) sealer {
	to.Context = from.Context
	return to
}

func TestTheTapFindsAnIndexThatTwoPacketsShare(t *testing.T) {
	for name, c := range map[string]struct {
		send func(owner, backup sealer) int
		want int
	}{
		"exact copies": {func(a, b sealer) int { return a.media(7, 0, 9, "a") + a.media(7, 5, 9, "a") + b.media(7, 5, 9, "a") }, 0},
		"separate runs": {func(a, _ sealer) int {
			return a.media(7, 0, 9, "a") + a.media(8, 0, 9, "b") + a.report(7, 1) + a.report(7, 2) + a.report(8, 3)
		}, 0},
		"two wraps": {func(a, _ sealer) int { return a.media(7, 65_000, 132_000, "a") }, 0},
		"a backup above the owner, which wakes far behind": {func(a, b sealer) int {
			return a.media(7, 0, 100, "a") + b.media(7, 9000, 40_000, "b") + a.media(7, 100, 110, "a") + b.media(7, 40_000, 66_000, "b")
		}, 0},
		"an owner that is handed the session back much later": {func(a, b sealer) int {
			return a.media(7, 0, 40_000, "a") + b.media(7, 44_200, 73_500, "b") + handBack(b, a).media(7, 73_500, 74_500, "c")
		}, 0},
		"the same, too low": {func(a, b sealer) int {
			return a.media(7, 0, 30_000, "a") + b.media(7, 34_000, 80_000, "b") + handBack(b, a).media(7, 79_996, 81_000, "c")
		}, 4},
		"a changed retransmission":     {func(a, _ sealer) int { return a.media(7, 0, 30_000, "a") + a.media(7, 5, 6, "b") }, 1},
		"a backup that starts too low": {func(a, b sealer) int { return a.media(7, 0, 500, "a") + b.media(7, 497, 600, "b") }, 3},
		"an owner that passes its lease": {func(a, b sealer) int {
			return a.media(7, 0, 9, "a") + b.media(7, 300, 900, "b") + a.media(7, 9, 302, "a")
		}, 2},
		"a backup that counts its reports anew": {func(a, b sealer) int { return a.report(7, 1) + b.report(7, 2) + b.report(7, 3) }, 1},
	} {
		for _, profile := range []srtp.ProtectionProfile{srtp.ProtectionProfileAeadAes128Gcm, srtp.ProtectionProfileAes128CmHmacSha1_80} {
			tap := new(check.IndexTap)
			edge := func(port uint16) sealer {
				context := testkit.Must(srtp.CreateContext(make([]byte, 16), make([]byte, testkit.Must(profile.SaltLen())), profile))
				return sealer{context, tap, netip.AddrPortFrom(netip.IPv6Loopback(), port)}
			}
			if got := c.send(edge(1), edge(2)); got != c.want {
				t.Errorf("%s, %v: %d packets reuse an index, want %d", name, profile, got, c.want)
			}
		}
	}
}
