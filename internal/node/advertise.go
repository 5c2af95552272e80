package node

import (
	"net"
	"net/netip"
	"time"
)

const (
	// resolveWithin keeps a slow name server from holding up the start.
	resolveWithin = time.Second
	// seedPatience is how long a machine with several addresses waits for a route to a seed. It cannot change its choice later.
	seedPatience = 30 * time.Second
)

// chooseAdvertised sets the address at which other nodes reach this one.
func (p *plan) chooseAdvertised() (err error) {
	switch {
	case p.Advertise != "":
		p.advertise, err = parseHost(p.Advertise)
	case p.gossip.Addr().IsUnspecified():
		p.advertise, p.advertiseGuessed = towardsSeeds(p.seeds, reachableAt(p.gossip.Addr()), routeTo)
	default:
		p.advertise = p.gossip.Addr()
	}
	return err
}

// towardsSeeds returns the address that leads to a seed, or else the first of its own. That is a guess if no seed could be found and it has a choice.
func towardsSeeds(seeds []string, own []netip.Addr, route func(seed string) (netip.Addr, error)) (address netip.Addr, guessed bool) {
	hasChoice := len(own) > 1 && own[0].Is4() == own[1].Is4()
	for giveUp := time.Now().Add(seedPatience); ; time.Sleep(resolveWithin / 4) {
		unknown := 0
		for _, seed := range seeds {
			if local, err := route(seed); err != nil {
				unknown++
			} else if local.IsGlobalUnicast() {
				return local, false
			}
		}
		if guessed = unknown > 0 && hasChoice; !guessed || !time.Now().Before(giveUp) {
			return own[0], guessed
		}
	}
}

// routeTo has the kernel pick the route. Connecting a UDP socket sends nothing.
func routeTo(seed string) (netip.Addr, error) {
	route, err := net.DialTimeout("udp", seed, resolveWithin)
	if err != nil {
		return netip.Addr{}, err
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}
