package xdp

import (
	"encoding/binary"
	"net/netip"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// router asks the kernel for one route at a time. The kernel answers within the call and takes no lock for it, so a shard may ask.
// netlink.RouteGet would leave 64 kB of garbage for each viewer.
type router struct {
	fd, device int
	reply      [4096]byte
}

func newRouter(device int) (*router, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	return &router{fd: fd, device: device}, err
}

func (r *router) close() error { return unix.Close(r.fd) }

// ask returns the zero route unless the peer is reached through the device.
func (r *router) ask(from, to netip.Addr) route {
	if from.IsUnspecified() {
		from = netip.Addr{}
	}
	query := &nl.RtMsg{RtMsg: unix.RtMsg{Family: uint8(nl.GetIPFamily(to.AsSlice())), Dst_len: uint8(to.BitLen()), Src_len: uint8(from.BitLen())}}
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, 0)
	request.AddData(query)
	request.AddData(nl.NewRtAttr(unix.RTA_DST, to.AsSlice()))
	if from.IsValid() {
		request.AddData(nl.NewRtAttr(unix.RTA_SRC, from.AsSlice()))
	}
	if _, err := unix.Write(r.fd, request.Serialize()); err != nil {
		return route{}
	}
	size, _ := unix.Read(r.fd, r.reply[:])
	replies, _ := syscall.ParseNetlinkMessage(r.reply[:max(size, 0)])
	if len(replies) != 1 || replies[0].Header.Type != unix.RTM_NEWROUTE || nl.DeserializeRtMsg(replies[0].Data).Type != unix.RTN_UNICAST {
		return route{}
	}
	found, device := readRoute(replies[0].Data[unix.SizeofRtMsg:], route{source: from, nextHop: to})
	if device != r.device || found.source.Is4() != to.Is4() {
		return route{}
	}
	return found
}

// readRoute completes a route from the kernel's attributes, and returns its device. One that leads into a tunnel has none.
func readRoute(data []byte, found route) (_ route, device int) {
	attributes, _ := nl.ParseRouteAttr(data)
	for _, a := range attributes {
		switch a.Attr.Type & nl.NLA_TYPE_MASK {
		case unix.RTA_OIF:
			device = int(binary.NativeEndian.Uint32(a.Value))
		case unix.RTA_GATEWAY:
			found.nextHop, _ = netip.AddrFromSlice(a.Value)
		case unix.RTA_VIA: // a next hop of the other family, after two bytes that say which
			found.nextHop, _ = netip.AddrFromSlice(a.Value[2:])
		case unix.RTA_PREFSRC:
			if !found.source.IsValid() {
				found.source, _ = netip.AddrFromSlice(a.Value)
			}
		case unix.RTA_METRICS:
			metrics, _ := nl.ParseRouteAttr(a.Value)
			for _, m := range metrics {
				switch m.Attr.Type {
				case unix.RTAX_MTU:
					found.mtu = int(binary.NativeEndian.Uint32(m.Value))
				case unix.RTAX_HOPLIMIT:
					found.hopLimit = int(binary.NativeEndian.Uint32(m.Value))
				}
			}
		case unix.RTA_ENCAP:
			return route{}, 0
		}
	}
	return found, device
}
