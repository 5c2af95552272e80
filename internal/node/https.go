package node

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"spillway.example/spillway/internal/control/acme"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/turnrelay"
)

// relaysPerCore keeps the relay to about a quarter of the processor, with viewers of 6 Mbit/s.
const relaysPerCore = 25

func (p *plan) readACME() (err error) {
	switch {
	case p.ACME == "":
		return nil
	case p.TLSCert != "" || p.NoDoor:
		return errors.New("--acme cannot go with --tls-cert or --no-door")
	}
	p.acme, err = acme.New(p.ACME, p.ACMEDirectory)
	p.URL = cmp.Or(p.URL, "https://"+p.ACME)
	return err
}

func (n *Node) openHTTPS() (err error) {
	p := n.plan
	switch {
	case p.acme != nil && p.StateDir == "":
		return errors.New("--acme needs --state-dir, to keep its certificate")
	case p.acme != nil:
		p.acme.Open(p.statePath("acme"), p.http, n.log)
		n.tls = p.acme.TLSConfig()
	case p.certificate != nil && !p.NoDoor:
		n.tls = p.certificate.TLSConfig()
	}
	if n.tls == nil || len(p.TURN) > 0 || n.machine.Host.Simulated != nil { // a relay has real sockets
		return nil
	}
	address := netip.IPv4Unspecified()
	if i := slices.IndexFunc(p.announce, netip.Addr.Is4); i >= 0 {
		address = p.announce[i]
	}
	config := turnrelay.Config{Ring: n.ring, Address: address, Most: relaysPerCore * n.machine.Host.Cores()}
	// The relay gets its connections from the door's listener, which is served later.
	config.Ended = func(session string) bool { return n.door.SessionEnded(session) }
	config.Disowned = func(session string) bool { return n.door.SessionDisowned(session) }
	if n.relay, err = turnrelay.New(config); err == nil {
		n.onClose(n.relay.Close)
	}
	return err
}

// doorService returns what runs the door's server on a listener that intake guards.
func (n *Node) doorService(server *http.Server, listener net.Listener) (serve func() error) {
	if n.plan.acme != nil {
		n.runUntilClosed(n.plan.acme.Manage) // the authority's call waits in the listener's queue
	}
	switch server.TLSConfig = n.tls; {
	case n.tls == nil:
		return func() error { return server.Serve(listener) }
	case n.relay == nil:
		return func() error { return server.ServeTLS(listener, "", "") }
	}
	if n.tls.NextProtos == nil {
		n.tls.NextProtos = []string{"h2", "http/1.1"}
	}
	return func() error { return server.Serve(intake.Divert(listener, n.tls, n.relay.Diversion())) }
}

func (n *Node) relayWarnings() []string {
	if n.relay != nil {
		if _, room := n.relay.Relays(); !room {
			return []string{"its TURN relay is full, so more viewers behind strict firewalls cannot play: add doors, or give --turn a server of its own"}
		}
	}
	return nil
}

func (s series) relay(relay *turnrelay.Relay) {
	count := 0
	if relay != nil {
		count, _ = relay.Relays()
	}
	s.gauge("door_relays", "Viewers' connections to the door's own TURN relay.", float64(count))
}
