// Package srt takes encoders' SRT calls, and yields the feed in each one's transport stream. The library gosrt speaks the protocol.
package srt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/ingest/mpegts"
)

const (
	// arrivalPoll is well below the silence after which an encoder gives way to another.
	arrivalPoll = 50 * time.Millisecond
	// bufferPackets must hold a feed for its whole latency. It is 6 s of feed.MaxMbit in full packets, and takes memory only as it fills.
	bufferPackets = 6 * feed.MaxMbit * 1_000_000 / 8 / (7 * 188)
)

// rejections are the handshake's codes for our reasons. SRT carries no text.
var rejections = map[signal.Reason]gosrt.RejectionReason{
	signal.Unauthorized: gosrt.REJX_UNAUTHORIZED, signal.Forbidden: gosrt.REJX_FORBIDDEN, signal.Revoked: gosrt.REJX_FORBIDDEN,
	signal.Full: gosrt.REJX_OVERLOAD, signal.RateLimited: gosrt.REJX_OVERLOAD, signal.Unavailable: gosrt.REJX_DOWN,
	feed.InUse: gosrt.REJX_CONFLICT,
}

// Listener is an SRT port.
type Listener struct {
	gosrt.Listener
	// PicturesProved says that each picture will be proved whole, so that their ends may be inferred sooner. Set it before Next.
	PicturesProved bool
	// Address, if set before Next, is every caller's, whatever its stream id.
	Address string
	// Refused, if set before Next, hears of each caller that the library turns away by itself.
	Refused func(error)

	passphrase string
}

// Listen opens a port. Callers must encrypt with the passphrase, or not at all if it is empty.
// The latency is the least time that is allowed for repairs. A caller may ask for more.
func Listen(address, passphrase string, latency time.Duration) (*Listener, error) {
	if passphrase != "" && (len(passphrase) < gosrt.MIN_PASSPHRASE_SIZE || len(passphrase) >= gosrt.MAX_PASSPHRASE_SIZE) {
		return nil, fmt.Errorf("an SRT passphrase has %d to %d characters", gosrt.MIN_PASSPHRASE_SIZE, gosrt.MAX_PASSPHRASE_SIZE-1)
	}
	config := gosrt.DefaultConfig()
	config.ReceiverLatency, config.ListenerControl = latency, exclusive
	config.FC, config.ReceiverBufferSize = bufferPackets, bufferPackets*config.MSS
	config.UDPReceiveBufferSize = gosrt.DEFAULT_RCVBUF_PACKETS * config.MSS // it would otherwise grow with that buffer
	l := &Listener{passphrase: passphrase}
	config.Logger = handshakeLog{gosrt.NewLogger(nil), l}
	listener, err := gosrt.Listen("srt", address, config)
	if err != nil {
		return nil, err
	}
	l.Listener = listener
	return l, nil
}

// handshakeLog picks the library's refusals out of its log.
type handshakeLog struct {
	gosrt.Logger
	listener *Listener
}

func (h handshakeLog) Print(topic string, _ uint32, _ int, message func() string) {
	if topic == "handshake:recv:error" && h.listener.Refused != nil {
		h.listener.Refused(signal.Refuse(signal.BadRequest, "the SRT handshake failed (%.200s): use SRT 1.4.1 or later in live mode, with tlpktdrop and nakreport on", message()))
	}
}

// Next waits for a caller. The function that it returns checks the caller's passphrase and mode, and must be called.
func (l *Listener) Next() (from net.Addr, answer func() (feed.Call, error), err error) {
	request, err := l.Accept2()
	if err != nil {
		return nil, nil, err
	}
	return request.RemoteAddr(), func() (feed.Call, error) { return l.answer(request) }, nil
}

func (l *Listener) answer(request gosrt.ConnRequest) (feed.Call, error) {
	address, publishes := parseStreamID(request.StreamId())
	switch {
	case request.IsEncrypted() && l.passphrase == "":
		request.Reject(gosrt.REJ_UNSECURE)
		return nil, signal.Refuse(signal.Unauthorized, "the caller has a passphrase, and the gateway has no --srt-passphrase")
	case !request.IsEncrypted() && l.passphrase != "":
		request.Reject(gosrt.REJ_UNSECURE)
		return nil, signal.Refuse(signal.Unauthorized, "the caller has no SRT passphrase")
	case request.IsEncrypted() && request.SetPassphrase(l.passphrase) != nil:
		request.Reject(gosrt.REJ_BADSECRET)
		return nil, signal.Refuse(signal.Unauthorized, "the caller's SRT passphrase is wrong")
	case !publishes:
		request.Reject(gosrt.REJX_BAD_MODE)
		return nil, feed.ErrWantsToPlay
	}
	return &call{request: request, address: cmp.Or(l.Address, address), meter: feed.NewMeter(), proved: l.PicturesProved, ended: make(chan struct{})}, nil
}

// parseStreamID takes a bare address, or SRT's access control form: #!::r=ADDRESS,m=publish.
func parseStreamID(id string) (address string, publishes bool) {
	pairs, structured := strings.CutPrefix(id, "#!::")
	if !structured {
		return id, true
	}
	values, key := map[string]string{"m": "publish"}, ""
	for item := range strings.SplitSeq(pairs, ",") {
		if name, value, ok := strings.Cut(item, "="); ok && !strings.Contains(name, "&") {
			key, values[name] = name, value
		} else {
			values[key] += "," + item // a comma within the address, as in languages=en,es
		}
	}
	return values["r"], values["m"] == "publish"
}

// call implements feed.Call.
type call struct {
	request gosrt.ConnRequest
	address string
	meter   feed.Meter
	proved  bool // as Listener.PicturesProved
	ended   chan struct{}

	conn    gosrt.Conn // nil until it is accepted
	stream  *mpegts.Reader
	current packet.Packet
	unread  []byte // of current
}

func (c *call) Address() string { return c.address }

func (c *call) Accept() (_ feed.Source, err error) {
	if c.conn, err = c.request.Accept(); err != nil {
		return nil, err
	}
	widenReadQueue(c.conn)
	if c.stream = mpegts.NewReader(c); c.proved {
		c.stream.TrustStuffing()
	}
	s := &source{Reader: c.stream}
	s.arrivedAt.Store(int64(mono.Now()))
	go s.watchArrivals(c.conn, c.ended)
	return s, nil
}

// source implements feed.Buffered, since SRT holds each packet for its whole latency.
type source struct {
	*mpegts.Reader
	arrivedAt atomic.Int64 // a mono.Time
}

func (s *source) Silence() time.Duration { return mono.Now().Sub(mono.Time(s.arrivedAt.Load())) }

// watchArrivals reads the library's count of packets, which is the only sign that it gives of them.
func (s *source) watchArrivals(conn gosrt.Conn, ended <-chan struct{}) {
	var stats gosrt.Statistics
	for {
		select {
		case <-ended:
			return
		case <-time.After(arrivalPoll):
		}
		before := stats.Accumulated.PktRecv
		if conn.Stats(&stats); stats.Accumulated.PktRecv != before {
			s.arrivedAt.Store(int64(mono.Now()))
		}
	}
}

// Read yields the transport stream, and tells its reader of each packet that SRT has given up.
func (c *call) Read(p []byte) (int, error) {
	for len(c.unread) == 0 {
		next, err := c.conn.ReadPacket()
		if err != nil {
			if reason := c.conn.CloseReason(); reason != nil && !errors.Is(reason, gosrt.ErrPeerShutdown) {
				err = reason
			}
			return 0, err
		}
		if c.current != nil {
			if !next.Header().PacketSequenceNumber.Equals(c.current.Header().PacketSequenceNumber.Inc()) {
				c.stream.Lost()
			}
			c.current.Decommission()
		}
		c.current, c.unread = next, next.Data()
		if err := c.meter.Add(len(c.unread)); err != nil {
			return 0, err
		}
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *call) Interrupt() { _ = c.conn.SetReadDeadline(time.Now()) }

func (c *call) End(_ context.Context, cause *signal.Refusal) {
	switch {
	case c.conn != nil:
		close(c.ended)
		c.conn.Close()
	case cause != nil:
		c.request.Reject(cmp.Or(rejections[cause.Reason], gosrt.REJX_BAD_REQUEST))
	default:
		c.request.Reject(gosrt.REJ_CLOSE)
	}
}

// exclusive undoes the library's SO_REUSEADDR, with which a second gateway could open the same UDP port and take the first one's packets.
func exclusive(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0) })
	return cmp.Or(controlErr, err)
}
