package udp

import (
	"net/netip"
	"time"

	"spillway.example/spillway/internal/base/host"
)

// device is what a Socket stands on: the kernel's socket, or a simulated machine's port.
// It branches once a batch. An interface would move every caller's closure to the heap.
type device struct {
	*system
	port host.Port // nil on a real machine
}

func openDevice(addr netip.AddrPort, options Options) (d device, bound netip.AddrPort, err error) {
	if machine := options.Host.Simulated; machine != nil {
		if d.port, err = machine.Bind(addr, options.ReusePort); err != nil {
			return d, addr, err
		}
		return d, netip.AddrPortFrom(addr.Addr(), d.port.Addr().Port()), nil
	}
	d.system, bound, err = open(addr, options)
	return d, bound, err
}

func (d device) canSegment() bool { return d.port != nil || d.system.canSegment() }

func (d device) read(handle func(Path, []byte)) int {
	if d.port == nil {
		return d.system.read(handle)
	}
	batch := d.port.Receive(ReadBatch)
	for _, datagram := range batch {
		handle(Path{Peer: datagram.From}, datagram.Data)
	}
	return len(batch)
}

func (d device) wait(limit time.Duration) {
	if d.port == nil {
		d.system.wait(limit)
	} else {
		d.port.Wait(limit)
	}
}

// Nap sleeps for a few milliseconds, whatever arrives.
func (s *Socket) Nap(d time.Duration) {
	if s.sys.port == nil {
		nap(d)
	} else {
		time.Sleep(d)
	}
}

func (d device) wake() {
	if d.port == nil {
		d.system.wake()
	} else {
		d.port.Wake()
	}
}

func (d device) send(trains []train) (sent int, err error) {
	if d.port == nil {
		return d.system.send(trains)
	}
	for _, t := range trains {
		d.port.Send(t.to.Peer, t.data, t.segment)
	}
	return len(trains), nil
}

func (d device) writeTo(datagram []byte, to Path) error {
	if d.port == nil {
		return d.system.writeTo(datagram, to)
	}
	d.port.SendOne(to.Peer, datagram)
	return nil
}

func (d device) readDrops() uint64 {
	if d.port == nil {
		return d.system.readDrops()
	}
	return d.port.Drops()
}

// ThreadTime returns the processor time that the socket's owner has used, if that has locked itself to its thread.
func (s *Socket) ThreadTime() time.Duration {
	if s.sys.port == nil {
		return host.ThreadTime()
	}
	return s.sys.port.ThreadTime()
}

func (d device) close() error {
	if d.port == nil {
		return d.system.close()
	}
	return d.port.Close()
}
