package hostcheck

import (
	"net"
	"net/netip"
	"slices"

	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
)

// FindCard asks the card behind the addresses that a node announces. If there are several, it returns one without offload if it can.
func FindCard(announced []netip.Addr) (card Card, err error) {
	links, err := netlink.LinkList()
	if err != nil {
		return Card{}, err
	}
	indexes, err := egressLinks(links, announced)
	if err != nil {
		return Card{}, err
	}
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return Card{}, err
	}
	defer tool.Close()
	for _, link := range withLowerLinks(links, indexes) {
		features, err := tool.Features(link.Attrs().Name)
		if err != nil {
			return Card{}, err
		}
		if lacks := !features["tx-udp-segmentation"]; lacks || !card.Unsegmented {
			card = Card{Name: link.Attrs().Name, Unsegmented: lacks}
		}
	}
	return card, nil
}

// egressLinks returns the interface that has the announced addresses. If none has, as behind NAT, or several have, the default routes decide.
func egressLinks(links []netlink.Link, announced []netip.Addr) (indexes []int, err error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		if slices.ContainsFunc(addresses, func(address netlink.Addr) bool {
			ip, _ := netip.AddrFromSlice(address.IP)
			// A public address on the loopback interface is reached through another.
			return address.LinkIndex == link.Attrs().Index && slices.Contains(announced, ip.Unmap()) && ip.IsLoopback() == (link.Attrs().Flags&net.FlagLoopback != 0)
		}) {
			indexes = append(indexes, link.Attrs().Index)
		}
	}
	if len(indexes) == 1 {
		return indexes, nil
	}
	if routed, err := defaultLinks(); err != nil || len(routed) > 0 {
		return routed, err
	}
	return indexes, nil
}

func defaultLinks() (indexes []int, err error) {
	routes, err := netlink.RouteList(nil, netlink.FAMILY_ALL)
	for _, route := range routes {
		if route.Dst == nil || route.Dst.IP.IsUnspecified() {
			indexes = append(indexes, route.LinkIndex)
			for _, hop := range route.MultiPath {
				indexes = append(indexes, hop.LinkIndex)
			}
		}
	}
	return indexes, err
}

// withLowerLinks returns some interfaces and then those below them. The cards under a bond, a bridge or a VLAN are the ones that segment.
func withLowerLinks(links []netlink.Link, indexes []int) []netlink.Link {
	found := slices.DeleteFunc(slices.Clone(links), func(link netlink.Link) bool { return !slices.Contains(indexes, link.Attrs().Index) })
	for i := 0; i < len(found); i++ {
		upper := found[i].Attrs()
		for _, link := range links {
			// A tap in a bridge leads to a virtual machine. A veth's parent is its peer.
			member := link.Attrs().MasterIndex == upper.Index && link.Type() != "tuntap"
			parent := link.Attrs().Index == upper.ParentIndex && upper.NetNsID < 0 && link.Attrs().ParentIndex != upper.Index
			if (member || parent) && !slices.Contains(found, link) {
				found = append(found, link)
			}
		}
	}
	return found
}
