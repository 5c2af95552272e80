package senders

import (
	"net/netip"
	"sync"

	"spillway.example/spillway/lab/link"
)

// uplink puts one link in front of whichever origins a sender is sent to.
type uplink struct {
	seed uint64

	mu       sync.Mutex
	settings link.Settings
	proxies  map[netip.AddrPort]*link.Proxy
	closed   bool
}

// via returns the address of the proxy that leads to an origin. If there can be
// none it returns no address, so that the attempt fails rather than avoids the link.
func (u *uplink) via(origin netip.AddrPort) netip.AddrPort {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.proxies[origin] == nil && !u.closed {
		if proxy, err := link.Listen(link.ProxyConfig{Target: origin, Settings: u.settings, Seed: u.seed}); err == nil {
			u.proxies[origin] = proxy
		}
	}
	if proxy := u.proxies[origin]; proxy != nil {
		return proxy.Addr()
	}
	return netip.AddrPort{}
}

func (u *uplink) set(settings link.Settings) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.settings = settings
	for _, proxy := range u.proxies {
		proxy.Set(settings)
	}
}

func (u *uplink) dropped() (packets int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, proxy := range u.proxies {
		traffic := proxy.Counters()
		packets += traffic.Up.Dropped() + traffic.Down.Dropped()
	}
	return packets
}

func (u *uplink) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.closed = true
	for _, proxy := range u.proxies {
		proxy.Close()
	}
}
