package hostcheck

import (
	"net/netip"
	"testing"

	"github.com/safchain/ethtool"

	"spillway.example/spillway/internal/base/testkit"
)

func TestTheCardThatCarriesTheMediaIsAsked(t *testing.T) {
	const network = `for name in public private member; do ip link add name $name up type veth peer name $name-far; ip link set $name-far up; done
		ip link add name both up type bridge
		ip link set member master both
		ip address add 10.9.0.1/24 dev public
		ip address add fd00::1/64 dev public nodad
		ip address add 10.9.1.1/24 dev private
		ip address add 10.9.2.1/24 dev both
		ip address add 10.9.3.1/32 dev lo
		ip route add default via 10.9.0.2`
	if !testkit.OwnNetwork(t, network) {
		return
	}
	tool := testkit.Must(ethtool.NewEthtool())
	defer tool.Close()
	cards := []string{"public", "private", "member"}
	for _, lacking := range cards {
		for _, name := range cards {
			if err := tool.Change(name, map[string]bool{"tx-udp-segmentation": name != lacking}); err != nil {
				t.Fatal(err)
			}
		}
		for _, c := range []struct {
			layout, card string
			announced    []string
		}{
			{"its own address", "public", []string{"10.9.0.1"}},
			{"IPv6", "public", []string{"fd00::1"}},
			{"an audience inside", "private", []string{"10.9.1.1"}},
			{"two cards", "public", []string{"10.9.1.1", "10.9.0.1"}},
			{"NAT", "public", []string{"203.0.113.7"}},
			{"a service address on lo", "public", []string{"10.9.3.1"}},
			{"a bridge", "member", []string{"10.9.2.1"}},
			{"a trial", "lo", []string{"127.0.0.1"}},
		} {
			var announced []netip.Addr
			for _, text := range c.announced {
				announced = append(announced, netip.MustParseAddr(text))
			}
			if got, err := FindCard(announced); err != nil || got != (Card{c.card, c.card == lacking}) {
				t.Errorf("%s, while %s lacks the offload: %v, %v", c.layout, lacking, got, err)
			}
		}
	}
}
