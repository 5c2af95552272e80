package cascade

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/rtp"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/outbox"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// A link is a DTLS handshake and then SRTP packets, whose format package outbox has.
// The child draws a number for every link that it dials, which is the SSRC of the packets
// and is put before the handshake's datagrams. So a child that dials again from the same
// address gets a new link at once, and no unproved handshake can disturb a standing link.
const (
	toParent     = 'd' // the first byte of a handshake datagram; RTP starts at 128
	toChild      = 'a'
	envelopeSize = 5
)

// linkKey is what a datagram says of its link.
type linkKey struct {
	peer   netip.AddrPort
	number uint32
}

type secureLink struct {
	id       hop.LinkID
	key      linkKey
	path     udp.Path
	dialled  bool
	openedAt mono.Time
	dtls     *transport.DTLS
	keys     *transport.Keys // nil until the handshake is done
	settled  bool
	out      *outbox.Link  // set with the keys
	in       outbox.Reader // this and header belong to whoever reads the socket
	header   rtp.Header
}

// links is the tree's Network over one UDP socket. It belongs to whoever runs the tree.
type links struct {
	socket *udp.Socket
	writer *outbox.Writer // for the links to parents
	outbox *outbox.Outbox // for those to children
	keys   Keys
	via    map[string]netip.AddrPort
	log    *slog.Logger
	// post has that one run a function, from any other goroutine.
	post func(func(now mono.Time))
	node tree.Node
	leaf bool // nobody may dial it

	byID     map[hop.LinkID]*secureLink
	byKey    map[linkKey]*secureLink
	keysMu   sync.Mutex                      // is held to change byKey or a link's keys, and by whoever reads the socket to read them
	arriving transport.HalfOpen[*secureLink] // children's unfinished handshakes
	lastID   hop.LinkID
	failures rate.Sometimes
}

// Dial implements hop.Network.
func (s *links) Dial(peer topology.Peer) hop.LinkID {
	addr, diverted := s.via[peer.Name]
	if !diverted {
		addr = peer.Addr
	}
	path := udp.Path{Peer: netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())}
	return s.add(mono.Now(), path, rand.Uint32(), true).id
}

// Send implements hop.Network. What goes up the tree is little, and never waits behind media.
func (s *links) Send(id hop.LinkID, message []byte) {
	switch l := s.byID[id]; {
	case l == nil || l.keys == nil:
	case l.dialled:
		s.writer.Write(l.out, message)
	default:
		s.outbox.Add(l.out, [][]byte{bytes.Clone(message)})
	}
}

// Push implements hop.Network.
func (s *links) Push(id hop.LinkID, messages [][]byte) {
	if l := s.byID[id]; l != nil && len(messages) > 0 {
		s.outbox.Add(l.out, messages)
	}
}

// SetLossy implements hop.Network.
func (s *links) SetLossy(id hop.LinkID, lossy bool) {
	if l := s.byID[id]; l != nil {
		s.outbox.SetLossy(l.out, lossy)
	}
}

// flush starts all that was sent on its way.
func (s *links) flush(now mono.Time) {
	s.outbox.Flush(now)
	s.socket.Flush()
}

// Close implements hop.Network.
func (s *links) Close(id hop.LinkID) {
	if l := s.byID[id]; l != nil {
		l.dtls.Close()
		s.arriving.Leave(l)
		delete(s.byID, id)
		s.keysMu.Lock()
		defer s.keysMu.Unlock()
		delete(s.byKey, l.key)
	}
}

func (s *links) add(now mono.Time, path udp.Path, number uint32, dialled bool) *secureLink {
	s.lastID++
	key := linkKey{peer: path.Peer, number: number}
	l := &secureLink{id: s.lastID, key: key, path: path, dialled: dialled, openedAt: now}
	config := transport.DTLSConfig{
		Client: dialled, PSK: s.keys.Lookup, Profiles: []transport.Profile{transport.AESGCM},
		Done: func(keys *transport.Keys, err error) {
			s.post(func(now mono.Time) { s.finish(now, l, keys, err) })
		},
	}
	envelope := binary.BigEndian.AppendUint32([]byte{toChild}, key.number)[:envelopeSize:envelopeSize]
	if dialled {
		config.PSKName, envelope[0] = s.keys.Current(), toParent
	}
	config.Send = func(datagram []byte) { s.socket.WriteTo(append(envelope, datagram...), path) }
	l.dtls = transport.StartDTLS(config)
	s.keysMu.Lock()
	defer s.keysMu.Unlock()
	s.byID[l.id], s.byKey[key] = l, l
	return l
}

// finish takes the outcome of a handshake. The tree times out its own dials that fail.
func (s *links) finish(now mono.Time, l *secureLink, keys *transport.Keys, err error) {
	switch {
	case s.byID[l.id] == nil:
	case err != nil:
		s.failures.Do(func() {
			s.log.Warn("a link's handshake failed; do both nodes hold the same cluster secret?", "peer", l.key.peer, "error", err)
		})
	default:
		s.keysMu.Lock()
		l.keys, l.out = keys, outbox.NewLink(keys, l.path, l.key.number)
		s.keysMu.Unlock()
		s.arriving.Leave(l)
		s.node.Connected(now, l.id)
	}
}

func (s *links) receive(now mono.Time, from udp.Path, datagram []byte) {
	if isHandshake(datagram) {
		s.receiveHandshake(now, from, datagram)
		return
	}
	s.open(from, datagram, func(l *secureLink, message []byte) {
		l.settle()
		s.node.Receive(now, l.id, message)
	})
}

func isHandshake(datagram []byte) bool {
	return len(datagram) > outbox.HeaderSize && (datagram[0] == toParent || datagram[0] == toChild)
}

// open delivers the messages that a datagram completes, if it is authentic. Each is valid only during the call.
// It is for whoever reads the socket, who need not be the one that runs the tree.
func (s *links) open(from udp.Path, datagram []byte, deliver func(l *secureLink, message []byte)) {
	if len(datagram) <= outbox.HeaderSize || transport.Classify(datagram) != transport.KindRTP {
		return
	}
	s.keysMu.Lock()
	l := s.byKey[linkKey{peer: from.Peer, number: binary.BigEndian.Uint32(datagram[outbox.NumberOffset:])}]
	keyed := l != nil && l.keys != nil
	if s.keysMu.Unlock(); !keyed {
		return
	}
	if payload, err := l.keys.OpenRTP(datagram, &l.header); err == nil {
		l.in.Read(&l.header, payload, func(message []byte) { deliver(l, message) })
	}
}

// settle notes that the peer has finished its handshake too.
func (l *secureLink) settle() {
	if !l.settled {
		l.settled = true
		l.dtls.Settle()
	}
}

func (s *links) receiveHandshake(now mono.Time, from udp.Path, datagram []byte) {
	number, dialled, record := binary.BigEndian.Uint32(datagram[1:]), datagram[0] == toChild, datagram[envelopeSize:]
	l := s.byKey[linkKey{peer: from.Peer, number: number}]
	if l == nil && !dialled && !s.leaf && isClientHello(record) {
		l = s.add(now, from, number, false)
		if displaced, ok := s.arriving.Enter(from.Peer.Addr(), l); ok {
			s.Close(displaced.id)
		}
	}
	if l != nil && l.dialled == dialled && !l.settled {
		l.dtls.Receive(record)
	}
}

// isClientHello reports whether a datagram could open a handshake (RFC 6347, 4.1 and 4.2.2).
func isClientHello(record []byte) bool {
	const recordHeaderSize, handshake, clientHello = 13, 22, 1
	return len(record) > recordHeaderSize && record[0] == handshake && record[recordHeaderSize] == clientHello
}

// expire abandons the handshakes that have taken too long.
func (s *links) expire(now mono.Time) {
	for l, ok := s.arriving.Oldest(); ok && now.Sub(l.openedAt) >= hop.DialTimeout+time.Second; l, ok = s.arriving.Oldest() {
		s.Close(l.id)
	}
}

func (s *links) closeAll() {
	for id := range s.byID {
		s.Close(id)
	}
}
