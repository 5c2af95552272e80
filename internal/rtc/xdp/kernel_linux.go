//go:build !standin

package xdp

import (
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// The kernel frees a queue some time after its last owner has ended.
	bindPatience = 3 * time.Second
	// maxTxBudget is XDP_MAX_TX_SKB_BUDGET. Before Linux 6.17, a call copies 32 frames at most.
	maxTxBudget = 9
)

// openRings binds a socket for each shard.
func (c *Card) openRings(device *netlink.LinkAttrs, shards int) (rings []*Ring, err error) {
	defer func() {
		if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) {
			err = fmt.Errorf("the node needs the capabilities CAP_NET_RAW, CAP_NET_ADMIN, CAP_BPF and CAP_IPC_LOCK: %w", err)
		}
	}()
	queues, buffers, err := queuesOf(device.Name)
	if err != nil {
		return nil, err
	}
	sockets := make([]*socket, shards)
	for shard := range sockets {
		s, err := c.openSocket()
		if err != nil {
			return nil, err
		}
		if sockets[shard] = s; shard >= queues {
			s.pool = sockets[shard%queues].pool
		} else if s.pool, err = c.newPool(s, buffers); err != nil {
			return nil, err
		}
	}
	// What follows may restart the interface, which a node that lacks a privilege must not do at each of its starts.
	if err := c.attachProgram(device); err != nil {
		return nil, err
	}
	for shard, s := range sockets {
		address := &unix.SockaddrXDP{Ifindex: uint32(device.Index), QueueID: uint32(shard % queues), Flags: unix.XDP_USE_NEED_WAKEUP}
		if shard >= queues {
			address.Flags, address.SharedUmemFD = unix.XDP_SHARED_UMEM, uint32(sockets[shard%queues].fd)
		}
		if err := s.bind(address); err != nil {
			return nil, err
		}
		rings = append(rings, &Ring{driver: s, pool: s.pool, tx: s.tx})
	}
	options, err := unix.GetsockoptInt(sockets[0].fd, unix.SOL_XDP, unix.XDP_OPTIONS)
	c.zeroCopy = options&unix.XDP_OPTIONS_ZEROCOPY != 0
	return rings, err
}

// attachProgram gives the device a program that passes every packet on to the kernel, since drivers serve no ring without one.
// Another's program does as well. Ours goes when the process ends, however that happens.
func (c *Card) attachProgram(device *netlink.LinkAttrs) error {
	if device.Xdp != nil && device.Xdp.Attached {
		return nil
	}
	const pass = 2 // XDP_PASS
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "spillway", Type: ebpf.XDP, Instructions: asm.Instructions{asm.Mov.Imm(asm.R0, pass), asm.Return()}})
	if errors.Is(err, unix.EPERM) {
		err = unix.EPERM // the library adds advice that fits only kernels before 5.11
	}
	if err != nil {
		return fmt.Errorf("loading an XDP program: %w", err)
	}
	defer program.Close()
	attached, err := link.AttachXDP(link.XDPOptions{Program: program, Interface: device.Index})
	if errors.Is(err, unix.EPERM) {
		return fmt.Errorf("attaching an XDP program: %w", err)
	} else if err != nil {
		return fmt.Errorf("its driver takes no XDP program; many need an MTU under 3,500 (it has %d), or half of their queues left unused: %w", device.MTU, err)
	}
	c.onClose(attached.Close)
	return nil
}

// queuesOf returns how many of a device's queues both send and receive, and how many buffers each keeps for receiving.
// A driver that does not tell has one queue, and is no real card's.
func queuesOf(device string) (queues, buffers int, err error) {
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return 0, 0, err
	}
	defer tool.Close()
	channels, _ := tool.GetChannels(device)
	ring, _ := tool.GetRing(device)
	return max(int(channels.CombinedCount+min(channels.RxCount, channels.TxCount)), 1), int(ring.RxPending), nil
}

func (c *Card) mapMemory(fd int, place int64, size, flags int) ([]byte, error) {
	memory, err := unix.Mmap(fd, place, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, fmt.Errorf("mapping %d bytes: %w", size, err)
	}
	c.onClose(func() error { return unix.Munmap(memory) })
	return memory, nil
}

// socket is an AF_XDP socket that only sends.
type socket struct {
	fd      int
	offsets unix.XDPMmapOffsets
	tx      circle[descriptor]
	pool    *pool
}

func (c *Card) openSocket() (s *socket, err error) {
	s = new(socket)
	if s.fd, err = unix.Socket(unix.AF_XDP, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0); errors.Is(err, unix.EAFNOSUPPORT) {
		return nil, fmt.Errorf("the kernel has no AF_XDP, or the service may not use it: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("opening an AF_XDP socket: %w", err)
	}
	c.onClose(func() error { return unix.Close(s.fd) })
	size := uint32(unsafe.Sizeof(s.offsets))
	if _, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_MMAP_OFFSETS,
		uintptr(unsafe.Pointer(&s.offsets)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		return nil, fmt.Errorf("asking for the rings' layout: %w", errno)
	}
	// The send buffer and the budget only matter to a kernel that copies.
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, poolSize)
	s.tx, err = mapCircle[descriptor](c, s.fd, unix.XDP_TX_RING, unix.XDP_PGOFF_TX_RING, s.offsets.Tx)
	_ = unix.SetsockoptInt(s.fd, unix.SOL_XDP, maxTxBudget, 2*framesPerFlush)
	return s, err
}

// newPool registers a queue's memory. A driver with zero-copy also receives into that, so buffers for this lie behind the pool.
// The kernel copies each packet out of them and gives them straight back to the driver, so they are handed over only once.
func (c *Card) newPool(s *socket, buffers int) (*pool, error) {
	buffers = min(2<<bits.Len(uint(max(buffers, 1)-1)), slots) // twice what the driver holds, since it refills in batches
	memory, err := c.mapMemory(-1, 0, poolSize+buffers*pageSize, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // small pages work too
	region := unix.XDPUmemReg{Addr: uint64(uintptr(unsafe.Pointer(&memory[0]))), Len: uint64(len(memory)), Size: pageSize}
	switch _, _, errno := unix.Syscall6(unix.SYS_SETSOCKOPT, uintptr(s.fd), unix.SOL_XDP, unix.XDP_UMEM_REG, uintptr(unsafe.Pointer(&region)), unsafe.Sizeof(region), 0); errno {
	case 0:
	case unix.ENOBUFS:
		return nil, fmt.Errorf("the node needs the capability CAP_IPC_LOCK, to lock %d MiB for each queue: %w", len(memory)>>20, errno)
	default:
		return nil, fmt.Errorf("registering memory: %w", errno)
	}
	fill, err := mapCircle[uint64](c, s.fd, unix.XDP_UMEM_FILL_RING, unix.XDP_UMEM_PGOFF_FILL_RING, s.offsets.Fr)
	if err != nil {
		return nil, err
	}
	for i := range buffers {
		fill.slots[i] = uint64(poolSize + i*pageSize)
	}
	fill.producer.Store(uint32(buffers))
	completed, err := mapCircle[uint64](c, s.fd, unix.XDP_UMEM_COMPLETION_RING, unix.XDP_UMEM_PGOFF_COMPLETION_RING, s.offsets.Cr)
	return newPool(memory, completed), err
}

func mapCircle[T any](c *Card, fd, option int, place int64, layout unix.XDPRingOffset) (ring circle[T], err error) {
	if err := unix.SetsockoptInt(fd, unix.SOL_XDP, option, slots); err != nil {
		return ring, fmt.Errorf("making a ring: %w", err)
	}
	memory, err := c.mapMemory(fd, place, int(layout.Desc)+int(unsafe.Sizeof(*ring.slots)), unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return ring, err
	}
	counter := func(offset uint64) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&memory[offset])) }
	return circle[T]{counter(layout.Producer), counter(layout.Consumer), counter(layout.Flags), (*[slots]T)(unsafe.Pointer(&memory[layout.Desc]))}, nil
}

// bind takes the queue. The kernel uses zero-copy if the driver can.
func (s *socket) bind(address *unix.SockaddrXDP) error {
	for deadline := time.Now().Add(bindPatience); ; time.Sleep(20 * time.Millisecond) {
		switch err := unix.Bind(s.fd, address); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EBUSY):
			return fmt.Errorf("binding queue %d: %w", address.QueueID, err)
		case time.Now().After(deadline):
			return fmt.Errorf("another program has an AF_XDP socket on queue %d: %w", address.QueueID, err)
		}
	}
}

// wake calls the kernel if that has asked for it. One that copies always does, and takes only so many frames a call.
func (s *socket) wake() (dropped int) {
	for s.tx.flags.Load()&unix.XDP_RING_NEED_WAKEUP != 0 {
		taken := s.tx.consumer.Load()
		_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), 0, 0, unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 || s.tx.consumer.Load() == taken {
			break
		}
		if errno == unix.EBUSY {
			dropped++
		}
	}
	return dropped
}

func (*socket) pause() { pause() }
