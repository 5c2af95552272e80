package frontdoor

import (
	"net/http"
	"net/netip"
	"strings"
)

// senderAddress returns the IP address from which a sender calls, or nothing if the door may see only a proxy's.
// It only orders that sender's candidates, so a false X-Forwarded-For harms nobody else.
func (d *Door) senderAddress(r *http.Request) string {
	first, _, _ := strings.Cut(r.Header.Get("X-Forwarded-For"), ",")
	if forwarded, err := netip.ParseAddr(strings.TrimSpace(first)); err == nil {
		return forwarded.WithZone("").String()
	}
	peer, err := netip.ParseAddrPort(r.RemoteAddr)
	if err != nil || peer.Addr().IsLoopback() || d.config.Proxied && peer.Addr().IsPrivate() {
		return ""
	}
	return peer.Addr().String()
}
