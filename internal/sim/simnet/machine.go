package simnet

import (
	"io"
	"net/netip"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Machine is one process on a machine of one core. It implements host.Machine.
type Machine struct {
	Behind []*Bottleneck // on the way to it

	network         *Network
	addr            netip.Addr
	costs           Costs
	usage           Usage
	path            path
	processor       processor
	shard           *task // that of the socket on the media port
	dead            bool
	heldOut, heldIn mono.Time // packets wait until then

	receivers map[uint16]func(*packet)
	listeners map[uint16]*listener
	conns     []*conn
	lastPort  uint16

	gossipBlocked bool
}

// Add puts a machine at an address, in place of any that was there. Work takes it no time if its costs are zero.
func (n *Network) Add(addr netip.Addr, way Path, costs Costs) *Machine {
	const firstEphemeralPort = 32768
	m := &Machine{
		network: n, addr: addr, costs: costs, lastPort: firstEphemeralPort,
		receivers: map[uint16]func(*packet){}, listeners: map[uint16]*listener{},
	}
	m.path, m.processor = path{Path: way, usage: &m.usage}, processor{usage: &m.usage, planned: n.newTimer(m.processor.finish)}
	n.machines[addr] = m
	return m
}

// Addr returns the machine's address.
func (m *Machine) Addr() netip.Addr { return m.addr }

// Usage returns what the machine has used so far.
func (m *Machine) Usage() Usage {
	m.processor.credit(mono.Now())
	return m.usage
}

// Cores implements host.Machine, as Yield does.
func (m *Machine) Cores() int { return 1 }

// Yield waits for a thread, behind the work that is waiting already.
func (m *Machine) Yield() { m.spend(1) }

// HasDropped reports whether its path has ever overflowed.
func (m *Machine) HasDropped() bool { return m.usage.Dropped > 0 }

// SetPath changes the machine's path.
func (m *Machine) SetPath(way Path) { m.path.Path = way }

// Hold keeps the packets that leave the machine, and those that come to it, waiting for a time from now.
func (m *Machine) Hold(out, in time.Duration) {
	m.heldOut, m.heldIn = mono.Now().Add(out), mono.Now().Add(in)
}

// SetCosts changes what its work takes.
func (m *Machine) SetCosts(costs Costs) { m.costs = costs }

// FavourShard does what host.Favour does for the thread of the socket on the media port.
func (m *Machine) FavourShard() { m.processor.change(func() { m.shard.favoured = true }) }

// Pause stops each of the process's goroutines at its next use of a socket. The kernel goes on queueing what arrives.
func (m *Machine) Pause() { m.processor.change(func() { m.processor.stopped = true }) }

// Resume ends a pause.
func (m *Machine) Resume() { m.processor.change(func() { m.processor.stopped = m.dead }) }

// AwaitResume blocks for as long as the process is paused or dead.
func (m *Machine) AwaitResume() { m.spend(0) }

// Kill ends the process. The kernel closes its connections, resets those with unread bytes, and refuses new ones.
func (m *Machine) Kill() {
	m.dead = true
	m.Pause()
	clear(m.receivers)
	clear(m.listeners)
	for _, c := range m.conns {
		if c.unread.Len() > 0 {
			c.hangUp(errReset)
		} else {
			c.hangUp(io.EOF)
		}
	}
}

// spend takes processor time on behalf of a goroutine that has no thread.
func (m *Machine) spend(cost time.Duration) {
	if cost > 0 || m.processor.stopped {
		m.processor.spend(new(task), cost)
	}
}

// choosePort fills in an address's port, if it has none.
func (m *Machine) choosePort(port uint16) netip.AddrPort {
	if port == 0 {
		m.lastPort++
		port = m.lastPort
	}
	return netip.AddrPortFrom(m.addr, port)
}
