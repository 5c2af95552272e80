package fleet

import (
	"bytes"
	"errors"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/memberlist"
)

const (
	// portAttempts is how many of the kernel's choices are tried for a port that both TCP and UDP need.
	portAttempts = 10
	// receiveBuffer holds the gossip of a large fleet's start.
	receiveBuffer = 2 << 20
	// acceptRetry is the pause after an error such as running out of files.
	acceptRetry = 100 * time.Millisecond
)

// sockets is a memberlist.Transport on this machine. The library's own takes a new buffer of 64 kB for each datagram,
// which was a tenth of an edge's garbage (journal/a-viewers-memory.md).
type sockets struct {
	advertise netip.AddrPort
	tcp       *net.TCPListener
	udp       *net.UDPConn
	packets   chan *memberlist.Packet
	streams   chan net.Conn
	readers   sync.WaitGroup
}

// openSockets advertises the kernel's choice of a port, if that is left to it.
func openSockets(listen, advertise netip.AddrPort) (*sockets, error) {
	s := &sockets{advertise: advertise, packets: make(chan *memberlist.Packet), streams: make(chan net.Conn)}
	err := s.bind(listen)
	for attempt := 1; err != nil && listen.Port() == 0 && attempt < portAttempts; attempt++ {
		err = s.bind(listen)
	}
	if err != nil {
		return nil, err
	}
	if listen.Port() == 0 {
		s.advertise = netip.AddrPortFrom(advertise.Addr(), s.port())
	}
	for size := receiveBuffer; size > 0 && s.udp.SetReadBuffer(size) != nil; { // only Linux lowers it by itself
		size /= 2
	}
	s.readers.Go(s.accept)
	s.readers.Go(s.read)
	return s, nil
}

func (s *sockets) bind(listen netip.AddrPort) (err error) {
	if s.tcp, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(listen)); err != nil {
		return err
	}
	if s.udp, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(listen.Addr(), s.port()))); err != nil {
		s.tcp.Close()
	}
	return err
}

func (s *sockets) port() uint16 { return s.tcp.Addr().(*net.TCPAddr).AddrPort().Port() }

func (s *sockets) accept() {
	for {
		switch conn, err := s.tcp.Accept(); {
		case err == nil:
			s.streams <- conn
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetry)
		}
	}
}

func (s *sockets) read() {
	for buffer := make([]byte, math.MaxUint16); ; {
		n, from, err := s.udp.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && n > 0 {
			s.packets <- &memberlist.Packet{Buf: bytes.Clone(buffer[:n]), From: from, Timestamp: time.Now()}
		}
	}
}

func (s *sockets) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return s.advertise.Addr().Unmap().AsSlice(), int(s.advertise.Port()), nil
}

func (s *sockets) WriteTo(datagram []byte, address string) (time.Time, error) {
	to, err := net.ResolveUDPAddr("udp", address)
	if err == nil {
		_, err = s.udp.WriteTo(datagram, to)
	}
	return time.Now(), err
}

func (s *sockets) DialTimeout(address string, timeout time.Duration) (net.Conn, error) {
	return net.DialTimeout("tcp", address, timeout)
}

func (s *sockets) PacketCh() <-chan *memberlist.Packet { return s.packets }
func (s *sockets) StreamCh() <-chan net.Conn           { return s.streams }

// Shutdown waits for the readers, whose channels memberlist reads until it has returned.
func (s *sockets) Shutdown() error {
	defer s.readers.Wait()
	return errors.Join(s.tcp.Close(), s.udp.Close())
}
