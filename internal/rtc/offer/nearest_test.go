package offer

import (
	"net/netip"
	"strings"
	"testing"

	"spillway.example/spillway/internal/rtc/transport"
)

func TestTheCandidateThatASenderCanReachComesFirst(t *testing.T) {
	var local transport.Local
	for address := range strings.FieldsSeq("172.17.0.1 10.1.0.1 10.9.0.1 100.100.0.1 fd00::1 2001:db8::1 198.51.100.1 203.0.113.1") {
		local.Candidates = append(local.Candidates, transport.Candidate{Addr: netip.AddrPortFrom(netip.MustParseAddr(address), 5004)})
	}
	for client, want := range map[string]string{
		"": "172.17.0.1", "203.0.113.9": "198.51.100.1", "10.9.0.2": "10.9.0.1", "::ffff:10.1.7.7": "10.1.0.1", "100.64.0.9": "100.100.0.1",
		"192.168.1.2": "198.51.100.1", "2001:db8:7::9": "2001:db8::1", "fd12::9%eth0": "fd00::1",
	} {
		if got := NearestFirst(local, client).Candidates; got[0].Addr.Addr().String() != want || len(got) != len(local.Candidates) {
			t.Errorf("%q gets %v", client, got)
		}
	}
}
