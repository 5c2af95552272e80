package node

import (
	"fmt"
	"net"
	"net/netip"

	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/rtc/udp"
)

// portAttempts is how many of the kernel's choices are tried for a port that both TCP and UDP need.
const portAttempts = 10

// listeners are opened before anything is said of them to the fleet.
type listeners struct {
	http, admin, calls net.Listener
	links              *udp.Socket // for the node's highest place in the cascade
}

func (n *Node) listen() (err error) {
	if !n.plan.NoDoor {
		if n.listeners.http, err = n.listenTCP(&n.plan.http); err != nil {
			return fmt.Errorf("--http: %w", err)
		}
	}
	if n.listeners.admin, err = n.listenTCP(&n.plan.admin); err != nil {
		return fmt.Errorf("--admin: %w", err)
	}
	for attempt := 1; ; attempt++ {
		if err = n.listenLink(n.plan.link); err == nil {
			return nil
		}
		if n.plan.link.Port() != 0 || attempt == portAttempts {
			return fmt.Errorf("--link: %w", err)
		}
	}
}

// listenTCP fills in the address's port, if it was left to the kernel.
func (n *Node) listenTCP(address *netip.AddrPort) (net.Listener, error) {
	listener, err := n.machine.Host.Listen(*address)
	if err != nil {
		return nil, err
	}
	n.onClose(func() { listener.Close() })
	*address = netip.AddrPortFrom(address.Addr(), listener.Addr().(*net.TCPAddr).AddrPort().Port())
	return listener, nil
}

func (n *Node) listenLink(address netip.AddrPort) error {
	calls, err := n.listenTCP(&address)
	if err != nil {
		return err
	}
	links, err := cascade.OpenPort(address, n.machine.Host, n.log)
	if err != nil {
		calls.Close()
		return err
	}
	n.onClose(func() { links.Close() })
	n.listeners.calls, n.listeners.links, n.plan.link = calls, links, address
	return nil
}
