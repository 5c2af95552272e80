package hostcheck_test

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"spillway.example/spillway/internal/ops/hostcheck"
	"spillway.example/spillway/internal/rtc/udp"
)

func TestAdviceNamesTheSettingToChange(t *testing.T) {
	good := hostcheck.Host{ReceiveBuffer: udp.BufferSize, SendBuffer: udp.BufferSize, OpenFiles: 65536, Segments: true}
	good.Interfaces = []net.Interface{{Name: "wg0", MTU: 1280, Flags: net.FlagUp}, {Name: "down0", MTU: 576}}
	if advice := good.Advice(); len(advice) != 0 {
		t.Errorf("a good host is told %q", advice)
	}
	for want, spoil := range map[string]func(*hostcheck.Host){
		"208 kB":                  func(h *hostcheck.Host) { h.ReceiveBuffer = 208 << 10 },
		"sysctl -w":               func(h *hostcheck.Host) { h.SendBuffer = 208 << 10 },
		"ulimit -n":               func(h *hostcheck.Host) { h.OpenFiles = 1024 },
		"tun0 has an MTU of 1200": func(h *hostcheck.Host) { h.Interfaces = []net.Interface{{Name: "tun0", MTU: 1200, Flags: net.FlagUp}} },
		"offload":                 func(h *hostcheck.Host) { h.Segments = false },
	} {
		host := good
		spoil(&host)
		if advice := host.Advice(); len(advice) != 1 || !strings.Contains(advice[0], want) {
			t.Errorf("got %q, want one line with %q", advice, want)
		}
	}
}

func TestInspectMeasuresThisMachine(t *testing.T) {
	host, err := hostcheck.Inspect()
	if err != nil || host.OpenFiles == 0 || host.ReceiveBuffer <= 0 || host.ReceiveBuffer > udp.BufferSize {
		t.Errorf("got %+v, %v", host, err)
	}
}

func TestAddressAdvice(t *testing.T) {
	inside, outside := netip.MustParseAddr("10.0.0.5"), netip.MustParseAddr("203.0.113.7")
	if advice := hostcheck.AddressAdvice([]netip.Addr{inside}); len(advice) != 1 || !strings.Contains(advice[0], "--announce") {
		t.Errorf("a private address alone: %q", advice)
	}
	if advice := hostcheck.AddressAdvice([]netip.Addr{inside, netip.MustParseAddr("100.64.0.9")}); len(advice) != 1 {
		t.Errorf("with an address of the shared space: %q", advice)
	}
	if advice := hostcheck.AddressAdvice([]netip.Addr{inside, outside}); len(advice) != 0 {
		t.Errorf("with a public address: %q", advice)
	}
}
