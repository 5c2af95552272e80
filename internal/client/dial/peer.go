package dial

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

// ErrClosedByServer ends a session whose server said goodbye with a DTLS alert.
var ErrClosedByServer = errors.New("the server closed the session")

// ErrEdgeFailed ends a session whose backup edge has aborted the handshake.
var ErrEdgeFailed = errors.New("the edge failed during the handshake")

// maxEarly bounds the packets kept while the keys are still being derived. A
// server may send from the moment that its own side of the handshake is done.
const maxEarly = 512

// lostAfter is the silence from which the handshake's last flight goes again with every check.
// An edge that is only busy answers checks sooner, however long its handshakes wait.
const lostAfter = 400 * time.Millisecond

// Wire carries one session's datagrams.
type Wire interface {
	// Send transmits a datagram, which it must not keep.
	Send(to transport.Candidate, datagram []byte)
	// Post runs f soon, in order, as the Peer's owner. Any goroutine may call it.
	Post(f func(now mono.Time))
	// Close may be called more than once. Later sends are dropped.
	Close()
}

// Handler hears what happens on a Peer. Slices are valid only during the call.
type Handler interface {
	Connected(now mono.Time)
	RTP(now mono.Time, header *rtp.Header, payload []byte)
	RTCP(now mono.Time, compound []byte)
	// Failed is the last call. The owner still has to close the Peer.
	Failed(now mono.Time, err error)
}

// Handshake is what a Peer uses of a transport.DTLS.
type Handshake interface {
	Receive(datagram []byte)
	Repeat()
	Settle()
	Close()
	AfterClose(func())
}

// Options narrow how a Peer connects.
type Options struct {
	// CounterMode offers only AES-CM with SHA-1, as older clients do.
	CounterMode bool
	// TCP uses only the server's TCP candidates. Otherwise they are tried when UDP gets no answer.
	TCP bool
	// Browser does nothing that a page cannot make a browser do: checks keep to a browser's pace, and nothing is sent in copies.
	Browser bool
	// Opened, if set, is where RTP is opened and RTCP sealed, with a transport.Opener. Peers of one owner may share it.
	Opened *transport.Opened
	// Handshake, if set, starts a client's handshake in place of transport.StartDTLS.
	Handshake func(transport.DTLSConfig) Handshake
	// Wire, if set, gives Connect a wire in place of real sockets.
	Wire func(*Loop, Receiver) Wire
}

// Peer is the client's end of one session: ICE, DTLS and SRTP. It does no I/O
// and belongs to one owner at a time.
type Peer struct {
	wire    Wire
	handler Handler
	ice     agent
	config  transport.DTLSConfig
	start   func(transport.DTLSConfig) Handshake
	dtls    Handshake
	keys    *transport.Keys
	opener  *transport.Opener
	opened  *transport.Opened
	early   []earlyPacket
	header  rtp.Header
	settled bool
	over    bool
}

// earlyPacket keeps its time. Reported as having come all at once, a viewer's first packets would make any link look fast.
type earlyPacket struct {
	arrived  mono.Time
	datagram []byte
}

// NewPeer prepares a session. Its first Tick sends the first checks.
func NewPeer(now mono.Time, local Local, answer *Answer, options Options, wire Wire, handler Handler) *Peer {
	p := &Peer{wire: wire, handler: handler, ice: newAgent(now, wire, local.Credentials, answer)}
	p.ice.browser, p.opened = options.Browser, options.Opened
	if options.TCP {
		p.ice.keepTCP(now)
	}
	p.config = transport.DTLSConfig{
		Client:            !answer.Active,
		Identity:          local.Identity,
		RemoteFingerprint: answer.Fingerprint,
		Send: func(datagram []byte) {
			datagram = bytes.Clone(datagram)
			wire.Post(func(mono.Time) { wire.Send(p.ice.path, datagram) })
		},
		Done: func(keys *transport.Keys, err error) {
			wire.Post(func(now mono.Time) { p.finishHandshake(now, keys, err) })
		},
		PeerClosed: func() {
			wire.Post(func(now mono.Time) { p.fail(now, ErrClosedByServer) })
		},
	}
	if p.start = options.Handshake; p.start == nil || answer.Active {
		p.start = func(config transport.DTLSConfig) Handshake { return transport.StartDTLS(config) }
	}
	if options.CounterMode {
		p.config.Profiles = []transport.Profile{transport.AESCM}
	}
	return p
}

// Tick does what is due, and returns when to call it next.
func (p *Peer) Tick(now mono.Time) mono.Time {
	if p.over {
		return mono.Never
	}
	if p.dtls != nil && !p.ice.browser && now >= p.ice.due() && now.Sub(p.ice.heard) >= lostAfter {
		p.dtls.Repeat()
	}
	return p.ice.tick(now)
}

// Receive takes a datagram from the wire, and may change it in place.
func (p *Peer) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if p.over {
		return
	}
	switch kind := transport.Classify(datagram); kind {
	case transport.KindSTUN:
		p.ice.receive(now, from, datagram)
		if p.ice.selected && p.dtls == nil {
			p.dtls = p.start(p.config)
		}
	case transport.KindDTLS:
		if p.keys == nil && transport.IsAbort(datagram) {
			p.fail(now, ErrEdgeFailed)
		} else if p.dtls != nil {
			p.dtls.Receive(datagram)
		}
	case transport.KindRTP, transport.KindRTCP:
		if p.keys != nil {
			p.open(now, kind, datagram)
		} else if p.dtls != nil && len(p.early) < maxEarly {
			p.early = append(p.early, earlyPacket{now, bytes.Clone(datagram)})
		}
	}
}

func (p *Peer) open(now mono.Time, kind transport.Kind, packet []byte) {
	if kind == transport.KindRTCP {
		if compound, err := p.keys.OpenRTCP(packet); err == nil {
			p.hear(now)
			p.handler.RTCP(now, compound)
		}
	} else if header, payload, err := p.openRTP(packet); err == nil {
		p.hear(now)
		p.handler.RTP(now, header, payload)
	}
}

func (p *Peer) openRTP(packet []byte) (*rtp.Header, []byte, error) {
	if p.opener != nil {
		payload, err := p.opener.Open(packet, p.opened)
		return &p.opened.Header, payload, err
	}
	payload, err := p.keys.OpenRTP(packet, &p.header)
	return &p.header, payload, err
}

func (p *Peer) hear(now mono.Time) {
	p.ice.heard = now
	if !p.settled {
		p.settled = true
		p.dtls.Settle()
	}
}

func (p *Peer) finishHandshake(now mono.Time, keys *transport.Keys, err error) {
	if err != nil {
		p.fail(now, fmt.Errorf("DTLS handshake: %w", err))
	}
	if p.over {
		return
	}
	p.keys, p.ice.secured = keys, true
	if p.opened != nil {
		p.opener = keys.Opener()
	}
	p.handler.Connected(now)
	for _, packet := range p.early {
		p.Receive(packet.arrived, p.ice.path, packet.datagram)
	}
	p.early = nil
}

func (p *Peer) fail(now mono.Time, err error) {
	if !p.over {
		p.over = true
		p.handler.Failed(now, err)
	}
}

// WriteRTP encrypts a packet in place, using its spare capacity for the tag,
// and sends it. Before the handshake is done it sends nothing.
func (p *Peer) WriteRTP(packet []byte) { p.write((*transport.Keys).SealRTP, packet) }

// WriteRTCP is WriteRTP for a compound RTCP packet.
func (p *Peer) WriteRTCP(compound []byte) { p.write(p.sealRTCP, compound) }

func (p *Peer) sealRTCP(keys *transport.Keys, compound []byte) ([]byte, error) {
	if p.opener != nil {
		return p.opener.SealRTCP(compound, p.opened)
	}
	return keys.SealRTCP(compound)
}

func (p *Peer) write(seal func(*transport.Keys, []byte) ([]byte, error), packet []byte) {
	if p.keys == nil || p.over {
		return
	}
	if sealed, err := seal(p.keys, packet); err == nil {
		p.wire.Send(p.ice.path, sealed)
	}
}

// Path returns the server's address in use, once a check has been answered.
func (p *Peer) Path() (path transport.Candidate, ok bool) { return p.ice.path, p.ice.selected }

// RTT returns the round trip of the last answered check.
func (p *Peer) RTT() time.Duration { return p.ice.rtt }

// Heard returns when the server last answered a check or sent an authentic packet.
func (p *Peer) Heard() mono.Time { return p.ice.heard }

// Close says goodbye to the server and closes the wire. The handler hears no more.
func (p *Peer) Close() {
	p.over = true
	closeWire := func() { p.wire.Post(func(mono.Time) { p.wire.Close() }) } // behind the goodbye
	if p.dtls == nil {
		closeWire()
		return
	}
	p.dtls.Close()
	p.dtls.AfterClose(closeWire)
}

// Abandon is Close without the goodbye.
func (p *Peer) Abandon() {
	p.wire.Close()
	p.Close()
}

// Prefetch starts loading the keys.
func (p *Peer) Prefetch() { p.opener.Prefetch() }
