package node

import (
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeWithSeveralAddressesWaitsForItsSeedsName(t *testing.T) {
	public, private := netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("10.0.0.1")
	for name, c := range map[string]struct {
		own          []netip.Addr
		comes, waits time.Duration
		want         netip.Addr
		guessed      bool
	}{
		"a late name":       {[]netip.Addr{public, private}, 3 * time.Second, 3 * time.Second, private, false},
		"one that never is": {[]netip.Addr{public, private}, time.Hour, seedPatience, public, true},
		"a single address":  {[]netip.Addr{public, netip.MustParseAddr("2001:db8::1")}, time.Hour, 0, public, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			got, guessed := towardsSeeds([]string{"seed.example:7946"}, c.own, func(string) (netip.Addr, error) {
				if time.Since(start) < c.comes {
					return netip.Addr{}, errors.New("no such host")
				}
				return private, nil
			})
			if got != c.want || guessed != c.guessed || time.Since(start) != c.waits {
				t.Errorf("%s: %v after %v, guessed %v", name, got, time.Since(start), guessed)
			}
		})
	}
}
