package udp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// groupStride holds the largest train. It is no power of two, so that the
	// buffers' first bytes do not all fall into the same cache sets.
	groupStride = 1<<16 + 21*64
	// expectedFiles is about what one process can keep busy. Where the limit is lower, the table grows as needed.
	expectedFiles = 1 << 14
)

// Group is thousands of client sockets that one goroutine reads by polling.
// Nothing ever waits on them, so a datagram wakes no thread; on loopback the
// sender would pay for that.
type Group struct {
	epoll   int
	members map[*Member]struct{}
	events  []unix.EpollEvent
	drops   uint64
	epoch   mono.Time // the wall clock's zero, as of the last poll

	headers   [ReadBatch]header
	envelopes [ReadBatch]envelope
	buffers   []byte
	out       rawAddress
}

// Member is one socket of a group.
type Member struct {
	group *Group
	fd    int // -1 once closed
	drops uint32
	peer  netip.AddrPort // if it is connected
}

// NewGroup returns an empty group.
func NewGroup() (*Group, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll: %w", err)
	}
	// Each doubling of the table of open files would hold up every Open for some 30 ms, so it is grown now.
	if highest, err := unix.FcntlInt(uintptr(epoll), unix.F_DUPFD_CLOEXEC, expectedFiles); err == nil {
		unix.Close(highest)
	}
	g := &Group{epoll: epoll, members: map[*Member]struct{}{}, buffers: make([]byte, ReadBatch*groupStride)}
	for i := range ReadBatch {
		g.reset(i)
	}
	if err := g.holdStamps(); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

// Open adds a socket that can reach the given address, and that Poll reports by its tag.
// With coalesce it takes whole trains from the kernel (UDP_GRO).
func (g *Group) Open(to netip.Addr, coalesce bool, tag int32) (*Member, error) {
	m, err := g.socket(to, coalesce)
	if err != nil {
		return nil, err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: tag}
	if err := unix.EpollCtl(g.epoll, unix.EPOLL_CTL_ADD, m.fd, &event); err != nil {
		m.Close()
		return nil, fmt.Errorf("udp socket: %w", err)
	}
	if len(g.events) < len(g.members) {
		g.events = make([]unix.EpollEvent, 2*len(g.members))
	}
	return m, nil
}

// socket adds a socket that Poll does not watch.
func (g *Group) socket(to netip.Addr, coalesce bool) (*Member, error) {
	m := &Member{group: g}
	var err error
	if m.fd, err = unix.Socket(int(familyOf(to)), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return nil, fmt.Errorf("udp socket: %w", err)
	}
	set := func(level, option, value int) { err = errors.Join(err, unix.SetsockoptInt(m.fd, level, option, value)) }
	set(unix.SOL_SOCKET, unix.SO_RCVBUF, BufferSize)
	set(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	set(unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
	if coalesce {
		set(unix.SOL_UDP, unix.UDP_GRO, 1)
	}
	if err != nil {
		m.Close()
		return nil, fmt.Errorf("udp socket: %w", err)
	}
	g.members[m] = struct{}{}
	return m, nil
}

// Poll reports the tags of the sockets at which datagrams have arrived since the last call. It never blocks.
func (g *Group) Poll(ready func(tag int32)) {
	if len(g.events) == 0 {
		return
	}
	// The kernel stamps datagrams with the wall clock.
	g.epoch = mono.Now() - mono.Time(time.Now().UnixNano())
	count, _ := unix.EpollWait(g.epoll, g.events, 0) // without a wait there is nothing to interrupt
	for _, event := range g.events[:max(count, 0)] {
		ready(event.Fd)
	}
}

// Read hands over every datagram that is waiting. It never blocks. The reader may open and close members, but not read one.
func (m *Member) Read(reader Reader) {
	for full := true; full && m.fd >= 0; {
		full = m.group.readBatch(m, reader) == ReadBatch
	}
}

func (g *Group) readBatch(m *Member, reader Reader) int {
	n, errno := batchCall(unix.SYS_RECVMMSG, m.fd, g.headers[:])
	if errno != 0 && errno != unix.EAGAIN { // a connected socket reports a closed port once, ahead of its datagrams
		n, _ = batchCall(unix.SYS_RECVMMSG, m.fd, g.headers[:])
	}
	for i := range n {
		data, from := g.buffers[i*groupStride:][:g.headers[i].length], g.envelopes[i].address.get()
		stamp, segment := g.readControls(i, m)
		for len(data) > 0 {
			size := min(segment, len(data))
			reader(g.epoch+mono.Time(stamp), from, data[:size:size])
			data = data[size:]
		}
		g.reset(i)
	}
	return n
}

// readControls returns a message's wall-clock time and segment size, and counts the drops that it reports.
func (g *Group) readControls(i int, m *Member) (stamp int64, segment int) {
	segment = groupStride
	for kind, data := range g.headers[i].controls() {
		switch kind {
		case controlKind{unix.SOL_SOCKET, unix.SCM_TIMESTAMPNS}:
			stamp = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case controlKind{unix.SOL_UDP, unix.UDP_GRO}:
			segment = int(binary.NativeEndian.Uint32(data))
		case controlKind{unix.SOL_SOCKET, unix.SO_RXQ_OVFL}:
			drops := binary.NativeEndian.Uint32(data)
			g.drops, m.drops = g.drops+uint64(drops-m.drops), drops
		}
	}
	return stamp, segment
}

func (g *Group) reset(i int) {
	g.headers[i] = g.envelopes[i].receiving(g.buffers[i*groupStride:][:groupStride])
}

// Drops returns how many datagrams the group's sockets have lost, in either direction.
func (g *Group) Drops() uint64 { return g.drops }

// Overflowed reports whether the socket has lost a datagram that came before the one being read.
func (m *Member) Overflowed() bool { return m.drops > 0 }

// Close closes the group and its sockets.
func (g *Group) Close() {
	for m := range g.members {
		m.Close()
	}
	unix.Close(g.epoll)
}

// Connect makes writing to one peer cheaper. From then on the socket hears only the address that it last wrote to.
func (m *Member) Connect(to netip.AddrPort) {
	if m.peer != to && unix.Connect(m.fd, familyOf(to.Addr()).sockaddr(to)) == nil {
		m.peer = to
	}
}

// WriteTo sends one datagram.
func (m *Member) WriteTo(datagram []byte, to netip.AddrPort) {
	g := m.group
	if m.peer.IsValid() {
		m.Connect(to)
	}
	var address *rawAddress
	var size uintptr
	if m.peer != to {
		address, size = &g.out, unsafe.Sizeof(g.out)
		address.set(to)
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(m.fd), uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)),
		0, uintptr(unsafe.Pointer(address)), size)
	// Other errors mean that the address cannot be reached, which is no fault of the socket.
	if errno == unix.EAGAIN || errno == unix.ENOBUFS {
		g.drops++
	}
}

// Close closes the socket. Its reader may still get the rest of a batch.
func (m *Member) Close() {
	if m.fd >= 0 {
		delete(m.group.members, m)
		unix.Close(m.fd)
		m.fd = -1
	}
}
