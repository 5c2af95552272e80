//go:build !linux

package hostcheck

import "net/netip"

// FindCard knows no card, since only Linux can be asked.
func FindCard([]netip.Addr) (Card, error) { return Card{}, nil }
