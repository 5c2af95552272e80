package transport

import (
	"slices"
	"testing"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/testkit"
)

// sameSecret stands for a finished handshake.
type sameSecret struct{}

func (sameSecret) ExportKeyingMaterial(_ string, _ []byte, length int) ([]byte, error) {
	return make([]byte, length), nil
}

func TestOnlyAReportThatIsAloneInItsPacketMayBeSkipped(t *testing.T) {
	report := []byte{0x8f, 205, 0, 4, 19: 0}
	nack := testkit.Must((&rtcp.TransportLayerNack{Nacks: make([]rtcp.NackPair, 2)}).Marshal())
	for _, profile := range []Profile{AESGCM, AESCM} {
		keys := testkit.Must(NewKeys(sameSecret{}, profile, true))
		for _, c := range []struct {
			compound []byte
			lone     bool
		}{{report, true}, {nack, false}, {slices.Concat(report, nack), false}, {slices.Concat(nack, report), false}} {
			if sealed := testkit.Must(keys.SealRTCP(slices.Clone(c.compound))); keys.loneReport(sealed) != c.lone {
				t.Errorf("%v: %x is a lone report: %v", profile, c.compound, !c.lone)
			}
		}
	}
}
