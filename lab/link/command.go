package link

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
)

// Command is a link run from the command line. Its tags are for the kong flag parser.
type Command struct {
	Target   string `arg:"" help:"A WHIP/WHEP server's base URL, or HOST:PORT to relay plain UDP to."`
	Settings string `arg:"" optional:"" help:"The link, such as 'delay: 20ms, loss: 2%, burst: 4, rate: 3.5Mbit'. Each line on standard input replaces it; an empty line prints the counters."`
	Listen   string `default:"127.0.0.1:0" help:"The address that clients use."`
	Seed     uint64 `default:"1" help:"The same seed and traffic lose the same packets."`
}

// running is a Proxy or a Front.
type running interface {
	Set(Settings)
	Counters() Traffic
	Close()
}

// Serve runs the link until ctx ends. It takes new settings from in, a line each.
func (c Command) Serve(ctx context.Context, in io.Reader, out io.Writer) error {
	link, address, err := c.start()
	if err != nil {
		return err
	}
	defer link.Close()
	fmt.Fprintf(out, "%s leads to %s\n", address, c.Target)

	lines := make(chan string)
	go func() {
		for scanner := bufio.NewScanner(in); scanner.Scan(); {
			select {
			case lines <- scanner.Text():
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		select {
		case line := <-lines:
			obey(link, line, out)
		case <-ctx.Done():
			printTraffic(out, link.Counters())
			return nil
		}
	}
}

func (c Command) start() (link running, address string, err error) {
	settings, err := Parse(c.Settings)
	if err != nil {
		return nil, "", err
	}
	listen, err := resolve(c.Listen)
	if err != nil {
		return nil, "", err
	}
	if strings.Contains(c.Target, "://") {
		front, err := ListenFront(FrontConfig{Listen: listen, Server: c.Target, Settings: settings, Seed: c.Seed})
		if err != nil {
			return nil, "", err
		}
		return front, front.URL(), nil
	}
	target, err := resolve(c.Target)
	if err != nil {
		return nil, "", err
	}
	proxy, err := Listen(ProxyConfig{Listen: listen, Target: target, Settings: settings, Seed: c.Seed})
	if err != nil {
		return nil, "", err
	}
	return proxy, proxy.Addr().String(), nil
}

// resolve reads HOST:PORT. An empty host stands for all of this machine's addresses.
func resolve(hostPort string) (netip.AddrPort, error) {
	addr, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	if addr.IP == nil {
		addr.IP = net.IPv4zero
	}
	return netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), uint16(addr.Port)), nil
}

func obey(link running, line string, out io.Writer) {
	if strings.TrimSpace(line) == "" {
		printTraffic(out, link.Counters())
		return
	}
	settings, err := Parse(line)
	if err != nil {
		fmt.Fprintf(out, "unchanged: %s\n", strings.Join(strings.Fields(err.Error()), " "))
		return
	}
	link.Set(settings)
	fmt.Fprintln(out, "changed")
}

func printTraffic(out io.Writer, t Traffic) {
	for _, way := range []struct {
		Direction
		Counters
	}{{Up, t.Up}, {Down, t.Down}} {
		fmt.Fprintf(out, "%-4s %d packets, %d bytes, %d lost, %d overflowed\n",
			way.Direction, way.Packets, way.Bytes, way.Lost, way.Overflowed)
	}
}
