package xdp

import (
	"cmp"
	"encoding/binary"
	"math/bits"
)

const (
	ethernetSize, ipv4Size, ipv6Size, udpSize = 14, 20, 40, 8
	ipv4Headers, ipv6Headers                  = ethernetSize + ipv4Size + udpSize, ethernetSize + ipv6Size + udpSize

	ipv4Type, ipv6Type = 0x0800, 0x86dd
	udpProtocol        = 17
	usualHopLimit      = 64
	// largestPacket lets a frame fit a page, whatever the MTU.
	largestPacket = pageSize - lineSize
)

// flow is all that the frames for one peer have in common.
type flow struct {
	route      route
	view       *view // from which the rest was made
	reachable  bool
	largest    int // datagram
	headerSize int
	sum        uint64 // of IPv4's header, without its length and id
	headers    [ipv6Headers]byte
}

func newFlow(e ends, r route, v *view) flow {
	f := flow{route: r, view: v}
	nextHop, known := v.neighbour(r.nextHop)
	if !r.source.IsValid() || !known || v.mtu == 0 {
		return f
	}
	be, hopLimit := binary.BigEndian, byte(cmp.Or(r.hopLimit, usualHopLimit))
	h := append(append(f.headers[:0], nextHop[:]...), v.own[:]...)
	if to := e.to.Addr(); to.Is4() {
		// Routers may fragment it, as they may a socket's.
		source, destination := r.source.As4(), to.As4()
		h = append(be.AppendUint16(h, ipv4Type), 0x45, 0, 0, 0, 0, 0, 0, 0, hopLimit, udpProtocol, 0, 0)
		h = append(append(h, source[:]...), destination[:]...)
		f.sum = uint64(fold(sum(h[ethernetSize:])))
	} else {
		source, destination := r.source.As16(), to.As16()
		h = append(be.AppendUint16(h, ipv6Type), 0x60, 0, 0, 0, 0, 0, udpProtocol, hopLimit)
		h = append(append(h, source[:]...), destination[:]...)
	}
	h = be.AppendUint32(be.AppendUint16(be.AppendUint16(h, e.from.Port()), e.to.Port()), 0)
	f.reachable, f.headerSize = true, len(h)
	f.largest = min(v.mtu, cmp.Or(r.mtu, v.mtu), largestPacket) - (len(h) - ethernetSize)
	return f
}

// writeHeaders completes a frame whose datagram is in place.
func (f *flow) writeHeaders(frame []byte, id uint16) {
	be, le := binary.BigEndian, binary.LittleEndian
	length := uint16(len(frame) - f.headerSize + udpSize)
	if f.headerSize == ipv4Headers {
		h := (*[ipv4Headers]byte)(frame)
		*h = [ipv4Headers]byte(f.headers[:])
		ip := h[ethernetSize:]
		be.PutUint16(ip[2:], ipv4Size+length)
		le.PutUint16(ip[4:], id)
		le.PutUint16(ip[10:], ^fold(f.sum+uint64(bits.ReverseBytes16(ipv4Size+length))+uint64(id)))
		completeUDP(frame[ethernetSize+12:], frame[ethernetSize+ipv4Size:])
		return
	}
	*(*[ipv6Headers]byte)(frame) = f.headers
	ip := frame[ethernetSize:]
	be.PutUint16(ip[4:], length)
	completeUDP(ip[8:], ip[ipv6Size:])
}

// completeUDP writes a datagram's length and checksum. covered begins at the IP header's addresses, which lie just before udp.
// IPv4 may go without the checksum, but a translator to IPv6 may then drop the packet (RFC 7915, 4.5).
func completeUDP(covered, udp []byte) {
	length := uint16(len(udp))
	binary.BigEndian.PutUint16(udp[4:], length)
	// The length and the protocol are the rest of the pseudo-header (RFC 8200, 8.1).
	checksum := ^fold(uint64(fold(sum(covered))) + uint64(bits.ReverseBytes16(length)) + udpProtocol<<8)
	binary.LittleEndian.PutUint16(udp[6:], cmp.Or(checksum, 0xffff))
}

// sum adds bytes up as little-endian words, in ones' complement. The order of bytes makes no difference to a checksum (RFC 1071).
func sum(b []byte) uint64 {
	le := binary.LittleEndian
	var total, carry uint64
	for ; len(b) >= 64; b = b[64:] {
		total, carry = bits.Add64(total, le.Uint64(b), 0)
		total, carry = bits.Add64(total, le.Uint64(b[8:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[16:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[24:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[32:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[40:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[48:]), carry)
		total, carry = bits.Add64(total, le.Uint64(b[56:]), carry)
		total += carry
	}
	for ; len(b) >= 8; b = b[8:] {
		total, carry = bits.Add64(total, le.Uint64(b), 0)
		total += carry
	}
	var last uint64
	for i, c := range b {
		last |= uint64(c) << (8 * i)
	}
	total, carry = bits.Add64(total, last, 0)
	return total + carry
}

// fold reduces a sum to 16 bits.
func fold(total uint64) uint16 {
	half := uint32((total + bits.RotateLeft64(total, 32)) >> 32)
	return uint16((half + bits.RotateLeft32(half, 16)) >> 16)
}
