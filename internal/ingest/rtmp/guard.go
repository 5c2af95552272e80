package rtmp

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/bluenviron/gortmplib/pkg/message"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

const (
	plainVersion   = 3
	handshakeBytes = 1 + 2*1536 // C0, C1 and C2

	readBufferBytes = 32 << 10
)

// guard stands between a connection and the RTMP library. The library allocates whatever chunk headers announce, up to 10 MB
// on each of 62 chunk streams, and knows neither aggregates nor modifiers. So the guard gives it plain messages, each in one chunk.
// A Read never goes past the end of a message. The guard therefore also knows which one the library has read last.
type guard struct {
	dechunker
	acknowledge func(bytes uint32) error // the library would count only what it is given
	err         error                    // what has ended the input

	window, acknowledged int

	aggregate    aggregate
	latest       rawMessage
	header, body []byte // what has yet to be passed on of it
}

func newGuard(conn io.Reader) *guard {
	g := &guard{dechunker: dechunker{in: bufio.NewReaderSize(conn, readBufferBytes), meter: feed.NewMeter(), chunkBytes: defaultChunkBytes}}
	g.pass(rawMessage{kind: message.TypeSetChunkSize, body: binary.BigEndian.AppendUint32(nil, feed.MaxFrameBytes)})
	return g
}

func (g *guard) Read(p []byte) (n int, err error) {
	switch {
	case g.err != nil:
	case g.received == 0:
		g.err = g.checkVersion()
	case g.received >= handshakeBytes && len(g.header)+len(g.body) == 0:
		g.err = g.advance()
	}
	switch {
	case g.err != nil:
	case g.received < handshakeBytes:
		n, g.err = g.in.Read(p[:min(len(p), handshakeBytes-g.received)])
		g.received += n
	case len(g.header) > 0:
		n = copy(p, g.header)
		g.header = g.header[n:]
	default:
		n = copy(p, g.body)
		g.body = g.body[n:]
	}
	return n, g.err
}

func (g *guard) checkVersion() error {
	const tlsHandshake = 22
	switch version, err := g.in.Peek(1); {
	case err != nil:
		return err
	case version[0] == tlsHandshake:
		return malformed("the caller speaks TLS, and this port takes rtmp://, not rtmps://")
	case version[0] != plainVersion:
		return malformed("the caller does not speak RTMP")
	}
	return nil
}

// advance finds the next message that is the library's to read.
func (g *guard) advance() error {
	for {
		next := g.next
		if len(g.aggregate.body) > 0 {
			next = g.aggregate.next
		}
		m, err := next()
		if err == nil && g.window > 0 && g.received-g.acknowledged >= g.window {
			g.acknowledged, err = g.received, g.acknowledge(uint32(g.received))
		}
		switch {
		case err != nil:
			return err
		case m.kind == typeAggregate:
			g.aggregate = aggregate{rawMessage: m}
		case m.kind == message.TypeSetWindowAckSize && len(m.body) >= 4:
			g.window = int(binary.BigEndian.Uint32(m.body))
		case m.kind != message.TypeSetChunkSize:
			g.pass(m.withoutModifiers())
			return nil
		}
	}
}

// pass makes a message the next that the library reads.
func (g *guard) pass(m rawMessage) {
	const chunkStream = 3
	order := binary.BigEndian
	header := order.AppendUint32(make([]byte, 0, headerBytes[0]+4), chunkStream<<24|min(m.timestamp, extendedTimestamp))
	header = order.AppendUint32(order.AppendUint32(header, uint32(len(m.body))<<8|uint32(m.kind)), m.streamID)
	if m.timestamp >= extendedTimestamp {
		header = order.AppendUint32(header, m.timestamp)
	}
	g.latest, g.header, g.body = m, header, m.body
}

func malformed(format string, args ...any) error {
	return signal.Refuse(signal.BadRequest, format, args...)
}
