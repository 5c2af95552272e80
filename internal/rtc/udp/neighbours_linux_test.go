package udp

import (
	"net/netip"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestHostsThatHaveLeftTheLocalNetworkTakeNothingFromOthers(t *testing.T) {
	const emptyNetwork = `ip link add name near type veth peer name far
		ip address add 10.9.0.1/24 dev near
		ip address add fd00::1/64 dev near nodad
		ip link set near up
		ip link set far up`
	if !testkit.OwnNetwork(t, emptyNetwork) {
		return
	}
	train := slices.Repeat([]int{1200}, 4)
	for _, first := range []string{"10.9.0.2", "fd00::2"} {
		from, well := listen(t, "[::]:0", Options{}), listen(t, testkit.Quiet, Options{})
		for range 40 {
			for host, n := netip.MustParseAddr(first), 0; n < 100; host, n = host.Next(), n+1 {
				for _, size := range train {
					from.Queue(Path{Peer: netip.AddrPortFrom(host, 9)}, size)
				}
				if n%10 == 0 {
					exchange(t, from, well, train...)
				}
			}
		}
	}
}

// This is one of the known issues.
func TestPeersBehindAFullInterfaceTakeNothingFromOthers(t *testing.T) {
	testkit.Slow(t)
	const slowTunnel = `ip link add name near type veth peer name far
		ip address add 10.9.0.1/24 dev near
		ip link set near up
		ip link set far up
		ip neighbour add 10.9.0.2 lladdr 02:00:00:00:00:02 dev near
		tc qdisc add dev near root tbf rate 100kbit burst 10kb limit 100mb`
	if testkit.ExpectFailure(t, `\d of 4 datagrams arrived`) || !testkit.OwnNetwork(t, slowTunnel) {
		return
	}
	train := slices.Repeat([]int{1200}, 4)
	from, well := listen(t, "[::]:0", Options{}), listen(t, testkit.Quiet, Options{})
	for range 4000 {
		for _, size := range train {
			from.Queue(Path{Peer: netip.MustParseAddrPort("10.9.0.2:9")}, size)
		}
		exchange(t, from, well, train...)
	}
}
