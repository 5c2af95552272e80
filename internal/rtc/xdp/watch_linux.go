package xdp

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// lookGap is the least time between two views. After a change of routes, a shard asks again for each of its viewers.
	lookGap = 200 * time.Millisecond
	// forgetEvery is how often rings forget their routes unprompted, and with them the peers that have left.
	forgetEvery = time.Minute

	// usable are the states of a neighbour in which the kernel itself sends to its address.
	usable = unix.NUD_REACHABLE | unix.NUD_STALE | unix.NUD_DELAY | unix.NUD_PROBE | unix.NUD_PERMANENT | unix.NUD_NOARP
)

// watcher keeps the view of a device up to date. The kernel's news only says when to look again, so no news that is lost leaves it wrong.
type watcher struct {
	device   int
	latest   atomic.Pointer[view]
	news     *nl.NetlinkSocket
	rerouted atomic.Bool
	changed  chan struct{}
	closed   chan struct{}
	running  sync.WaitGroup
}

func watch(device int) (w *watcher, err error) {
	w = &watcher{device: device, changed: make(chan struct{}, 1), closed: make(chan struct{})}
	if w.news, err = nl.Subscribe(unix.NETLINK_ROUTE, unix.RTNLGRP_LINK, unix.RTNLGRP_NEIGH, unix.RTNLGRP_NEXTHOP,
		unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE); err != nil {
		return nil, err
	}
	if err := w.look(0); err != nil {
		w.news.Close()
		return nil, err
	}
	w.running.Go(w.listen)
	w.running.Go(w.follow)
	return w, nil
}

func (w *watcher) listen() {
	for {
		messages, _, err := w.news.Receive()
		select {
		case <-w.closed:
			return
		default:
		}
		if err != nil { // news was lost
			w.note(true)
		}
		for _, m := range messages {
			switch m.Header.Type {
			case unix.RTM_NEWNEIGH, unix.RTM_DELNEIGH, unix.RTM_GETNEIGH:
				if w.concerns(m) {
					w.note(false)
				}
			default:
				w.note(true)
			}
		}
	}
}

func (w *watcher) concerns(m syscall.NetlinkMessage) bool {
	neighbour, err := netlink.NeighDeserialize(m.Data)
	return err != nil || neighbour.LinkIndex == w.device
}

func (w *watcher) note(rerouted bool) {
	if rerouted {
		w.rerouted.Store(true)
	}
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

func (w *watcher) follow() {
	forget := time.NewTicker(forgetEvery)
	defer forget.Stop()
	for routing := 0; ; {
		select {
		case <-w.closed:
			return
		case <-forget.C:
			w.rerouted.Store(true)
		case <-w.changed:
		}
		if w.rerouted.Swap(false) {
			routing++
		}
		if err := w.look(routing); err != nil {
			w.note(false)
		}
		select {
		case <-w.closed:
		case <-time.After(lookGap):
		}
	}
}

// look publishes a new view. What it cannot learn is left out, and so is not sent to by ring.
func (w *watcher) look(routing int) error {
	v := &view{routing: routing, neighbours: map[netip.Addr]hardwareAddr{}}
	defer w.latest.Store(v)
	link, err := netlink.LinkByIndex(w.device)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil
	} else if err != nil {
		return err
	}
	device := link.Attrs()
	if copy(v.own[:], device.HardwareAddr); device.Flags&net.FlagRunning != 0 {
		v.mtu, v.mirror = device.MTU, device.RawFlags&unix.IFF_NOARP != 0
	}
	neighbours, err := netlink.NeighList(w.device, netlink.FAMILY_ALL)
	for _, n := range neighbours {
		if addr, ok := netip.AddrFromSlice(n.IP); ok && n.State&usable != 0 && len(n.HardwareAddr) == len(hardwareAddr{}) {
			v.neighbours[addr.Unmap()] = hardwareAddr(n.HardwareAddr)
		}
	}
	return err
}

func (w *watcher) close() error {
	close(w.closed)
	w.news.Close()
	w.running.Wait()
	return nil
}
