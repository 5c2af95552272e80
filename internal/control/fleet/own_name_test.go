package fleet

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAMachinesOwnNameLeadsToItsNodeThoughItsHostsFileSaysLoopback(t *testing.T) {
	own := netip.MustParseAddr("10.0.0.1")
	for _, c := range []struct {
		host, found string
		leads       bool
	}{{"a.internal", "127.0.1.1", true}, {"b.internal", "10.0.0.2", false}, {"localhost", "127.0.0.1", false}} {
		if got := asOthersFind(c.host, []string{c.found}, own); slices.Contains(got, own.String()) != c.leads {
			t.Errorf("%s leads to %v", c.host, got)
		}
	}
}
