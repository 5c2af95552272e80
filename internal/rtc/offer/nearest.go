package offer

import (
	"cmp"
	"net/netip"
	"slices"

	"spillway.example/spillway/internal/rtc/transport"
)

// sharedSpace is not routed on the internet either (RFC 6598). Clouds and overlay networks use it as a private range.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// IsPrivate reports whether the internet cannot reach an address.
func IsPrivate(a netip.Addr) bool { return a.IsPrivate() || a.IsLoopback() || sharedSpace.Contains(a) }

// NearestFirst orders the candidates for a client at an IP address, or leaves them if that is not known. ffmpeg tries only the first.
func NearestFirst(local transport.Local, client string) transport.Local {
	if address, err := netip.ParseAddr(client); err == nil {
		compare := NearerTo(address)
		local.Candidates = slices.SortedStableFunc(slices.Values(local.Candidates), func(a, b transport.Candidate) int { return compare(a.Addr.Addr(), b.Addr.Addr()) })
	}
	return local
}

// NearerTo returns a comparison that puts first the addresses that a client is likelier to reach.
func NearerTo(client netip.Addr) func(a, b netip.Addr) int {
	return func(a, b netip.Addr) int {
		return cmp.Compare(nearness(client.Unmap(), b.Unmap()), nearness(client.Unmap(), a.Unmap()))
	}
}

// nearness ranks a private address for a private client by the prefix that they share. A public address comes after any that shares
// a whole private range, and before the rest.
func nearness(client, own netip.Addr) int {
	const unreachable, otherFamily, public = -2, -1, 6 // the widest private range has a prefix of 7 bits
	switch sameFamily := client.Is4() == own.Is4(); {
	case IsPrivate(own) && (!IsPrivate(client) || !sameFamily):
		return unreachable
	case !sameFamily:
		return otherFamily
	case !IsPrivate(own):
		return public
	}
	bits := own.BitLen()
	for !netip.PrefixFrom(own, bits).Contains(client.WithZone("")) {
		bits--
	}
	return bits
}
