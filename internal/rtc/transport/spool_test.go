package transport

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/rtc/udp"
)

// smallPort is a socket that holds 1,000 datagrams, which are numbered RTP packets.
type smallPort struct {
	host.Port
	host.Machine
	queue          []host.Datagram
	offered, drops int
}

func (p *smallPort) Bind(netip.AddrPort, bool) (host.Port, error) { return p, nil }
func (p *smallPort) Addr() netip.AddrPort                         { return netip.AddrPort{} }

func (p *smallPort) Receive(limit int) (batch []host.Datagram) {
	n := min(limit, len(p.queue))
	batch, p.queue = p.queue[:n], p.queue[n:]
	return batch
}

func (p *smallPort) offer(count int) {
	for range count {
		if p.offered++; len(p.queue) == 1000 {
			p.drops++
		} else {
			p.queue = append(p.queue, host.Datagram{Data: binary.BigEndian.AppendUint64([]byte{0x80, 96, 0, 0}, uint64(p.offered))})
		}
	}
}

func (p *smallPort) socket(t *testing.T) *udp.Socket {
	socket, err := udp.Listen(netip.AddrPort{}, udp.Options{Host: host.Host{Simulated: p}})
	if err != nil {
		t.Fatal(err)
	}
	return socket
}

func TestASpoolingShardLosesNothingOfABurstThatItCannotKeepUpWith(t *testing.T) {
	for _, spools := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			port := new(smallPort)
			s := newShard(&Endpoint{spools: spools}, port.socket(t))
			for range 20 {
				port.offer(3 * batchesPerPass * udp.ReadBatch)
				s.read()
			}
			for more := true; more; {
				more = s.read()
			}
			if handled := int(s.throttle.Media); handled+port.drops != port.offered || spools != (port.drops == 0) {
				t.Errorf("spooling %v: of %d datagrams, %d were handled and %d dropped", spools, port.offered, handled, port.drops)
			}
		})
	}
}

func TestASpoolKeepsOrderAndIsBoundedInSizeAndAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s spool
		port := new(smallPort)
		socket := port.socket(t)
		for range 17 {
			port.offer(1000)
			s.fill(socket.Read)
		}
		if len(s) < maxSpooled || len(s) > maxSpooled+udp.ReadBatch {
			t.Errorf("it holds %d datagrams", len(s))
		}
		var last uint64
		s.drain(len(s)-1, func(_ udp.Path, datagram []byte) {
			if last++; binary.BigEndian.Uint64(datagram[4:]) != last {
				t.Fatalf("datagram %d is %v", last, datagram)
			}
		})
		time.Sleep(maxSpoolWait)
		if s.fill(socket.Read); len(s) != 1 {
			t.Errorf("it took %d more behind one that has waited too long", len(s)-1)
		}
	})
}
