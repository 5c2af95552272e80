package node

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/rtc/offer"
)

// maxAnnounced bounds the default: every address is two candidates in every answer.
const maxAnnounced = 4

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// anyPublicClient stands for a client on the internet, of whom nothing more is known.
var anyPublicClient = netip.MustParseAddr("192.0.2.1")

// addresses are where a node listens, and what it tells others of that.
type addresses struct {
	http, admin, media, gossip, link netip.AddrPort

	seeds, voters    []string
	votersFlag       string       // the one that has given the voters
	announce         []netip.Addr // to clients
	advertise        netip.Addr   // to other nodes
	advertiseGuessed bool
	gossipAdvertise  netip.AddrPort

	via, callVia map[string]netip.AddrPort // by the other node's name
}

func (p *plan) readAddresses() (err error) {
	for _, flag := range []struct {
		name, text string
		value      *netip.AddrPort
	}{
		{"http", p.HTTP, &p.http}, {"admin", p.Admin, &p.admin}, {"media", p.Media, &p.media},
		{"gossip", p.Gossip, &p.gossip}, {"link", p.Link, &p.link},
	} {
		if *flag.value, err = Resolve(flag.text); err != nil {
			return fmt.Errorf("--%s: %w", flag.name, err)
		}
	}
	if p.via, err = resolveEach(p.Via); err != nil {
		return fmt.Errorf("--via: %w", err)
	}
	if p.callVia, err = resolveEach(p.CallVia); err != nil {
		return fmt.Errorf("--call-via: %w", err)
	}
	if p.seeds, err = parseSeeds(p.Join); err != nil {
		return fmt.Errorf("--join: %w", err)
	}
	if p.voters, err = parseSeeds(p.Voters); err != nil {
		return fmt.Errorf("--voters: %w", err)
	}
	if p.votersFlag = "--voters"; len(p.voters) == 0 {
		p.voters, p.votersFlag = p.seeds, "--join"
	}
	if len(p.seeds) == 0 {
		p.seeds = p.voters
	}
	if p.announce, err = announced(p.Announce, p.media.Addr()); err != nil {
		return fmt.Errorf("--announce: %w", err)
	}
	if err = p.chooseAdvertised(); err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	p.gossipAdvertise = netip.AddrPortFrom(p.advertise, p.gossip.Port())
	if p.GossipAdvertise != "" {
		if p.gossipAdvertise, err = netip.ParseAddrPort(p.GossipAdvertise); err != nil {
			return fmt.Errorf("--gossip-advertise: %w", err)
		}
	}
	return nil
}

// Resolve reads HOST:PORT. No host means every address, of both families if the machine has IPv6.
func Resolve(text string) (netip.AddrPort, error) {
	if !strings.Contains(text, ":") {
		return netip.AddrPort{}, fmt.Errorf("%q is not HOST:PORT or :PORT", text)
	}
	address, err := net.ResolveTCPAddr("tcp", text)
	if err != nil {
		return netip.AddrPort{}, err
	}
	host := address.AddrPort().Addr().Unmap()
	if address.IP == nil {
		host = netip.IPv4Unspecified()
		if probe, err := net.ListenPacket("udp6", "[::1]:0"); err == nil {
			probe.Close()
			host = netip.IPv6Unspecified()
		}
	}
	return netip.AddrPortFrom(host, uint16(address.Port)), nil
}

func resolveEach(texts map[string]string) (resolved map[string]netip.AddrPort, err error) {
	resolved = map[string]netip.AddrPort{}
	for name, text := range texts {
		if resolved[name], err = Resolve(text); err != nil {
			return nil, err
		}
	}
	return resolved, nil
}

// parseSeeds leaves names unresolved: a seed's name may not exist yet, or may move.
func parseSeeds(texts []string) (seeds []string, err error) {
	for _, text := range texts {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		host, port, _ := net.SplitHostPort(text)
		if number, _ := strconv.ParseUint(port, 10, 32); host == "" || number == 0 || number > 65535 {
			return nil, fmt.Errorf("%q is not HOST:PORT, such as 10.0.0.1:7946 or [fd00::1]:7946", text)
		}
		seeds = append(seeds, text)
	}
	return seeds, nil
}

func announced(texts []string, bound netip.Addr) (announce []netip.Addr, err error) {
	for _, text := range texts {
		address, err := parseHost(text)
		if err != nil {
			return nil, err
		}
		if address.Is6() && bound.Is4() {
			return nil, fmt.Errorf("%v is IPv6, but --media listens on IPv4 only", address)
		}
		announce = append(announce, address)
	}
	if len(announce) == 0 {
		announce = reachableAt(bound)
		slices.SortStableFunc(announce, offer.NearerTo(anyPublicClient))
	}
	return announce, nil
}

func parseHost(text string) (netip.Addr, error) {
	address, err := netip.ParseAddr(strings.TrimSpace(text))
	if address = address.Unmap(); err != nil || address.Zone() != "" || !address.IsGlobalUnicast() && !address.IsLoopback() {
		return netip.Addr{}, fmt.Errorf("%q is not the IP address of one machine, such as 203.0.113.7 or 2001:db8::7, without a port", text)
	}
	return address, nil
}

// reachableAt returns the addresses at which a listener is reached, IPv4 first. There is always one.
func reachableAt(bound netip.Addr) []netip.Addr {
	if !bound.IsUnspecified() {
		return []netip.Addr{bound}
	}
	own := interfaceAddresses()
	found := slices.DeleteFunc(slices.Clone(own), netip.Addr.Is6)
	found = found[:min(len(found), maxAnnounced-1)]
	if bound.Is6() {
		found = append(found, slices.DeleteFunc(own, netip.Addr.Is4)...)
	}
	if len(found) == 0 {
		return []netip.Addr{loopback}
	}
	return found[:min(len(found), maxAnnounced)]
}

func interfaceAddresses() (own []netip.Addr) {
	interfaces, _ := net.Interfaces() // if they cannot be listed, the host check reports the lack
	for _, each := range interfaces {
		networks, _ := each.Addrs()
		for _, network := range networks {
			prefix, err := netip.ParsePrefix(network.String())
			if err == nil && each.Flags&net.FlagRunning != 0 && prefix.Addr().IsGlobalUnicast() {
				own = append(own, prefix.Addr())
			}
		}
	}
	return own
}

// linkAddress is where other nodes reach the link port.
func (p *plan) linkAddress() netip.AddrPort {
	if p.Advertise != "" || p.link.Addr().IsUnspecified() {
		return netip.AddrPortFrom(p.advertise, p.link.Port())
	}
	return p.link
}

// doorURL is where clients reach the front door, or "" if it is not known that they can.
func (p *plan) doorURL() string {
	if p.NoDoor {
		return ""
	}
	if p.URL != "" {
		return p.URL
	}
	host, port := reachableAt(p.http.Addr())[0], strconv.Itoa(int(p.http.Port()))
	if len(p.Announce) > 0 && p.http.Addr().IsUnspecified() {
		host = p.announce[0]
	}
	if host.IsLoopback() && !p.advertise.IsLoopback() {
		return "" // to a client on another machine, that address is its own
	}
	if p.certificate == nil {
		return "http://" + net.JoinHostPort(host.String(), port)
	}
	machine, _ := os.Hostname()
	for _, name := range []string{p.Name, machine, host.String()} {
		if p.certificate.Covers(name) {
			return "https://" + net.JoinHostPort(name, port)
		}
	}
	return ""
}
