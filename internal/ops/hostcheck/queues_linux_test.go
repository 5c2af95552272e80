package hostcheck

import (
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/rtc/udp"
)

func TestDropsInAnInterfacesQueueAreCounted(t *testing.T) {
	const network = `ip link add name near type veth peer name far
		ip address add 10.9.0.1/24 dev near
		ip link set near up
		ip link set far up
		ip neighbour add 10.9.0.2 lladdr 02:00:00:00:00:02 dev near`
	if !testkit.OwnNetwork(t, network) {
		return
	}
	socket, err := udp.Listen(netip.MustParseAddrPort("10.9.0.1:0"), udp.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	tc := func(args string) {
		if output, err := exec.CommandContext(t.Context(), "tc", strings.Fields(args)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	var drops QueueDrops
	for round := range uint64(3) { // the first round's drops come before the count begins
		tc("qdisc add dev near root tbf rate 10kbit burst 10kb limit 10kb")
		for range 500 {
			socket.WriteTo(make([]byte, 1200), udp.Path{Peer: netip.MustParseAddrPort("10.9.0.2:9")})
		}
		if got, err := drops.Count(); err != nil || got < round*450 || got > round*510 {
			t.Errorf("after %d rounds of about 480 drops: %d, %v", round, got, err)
		}
		tc("qdisc delete dev near root")
	}
}
