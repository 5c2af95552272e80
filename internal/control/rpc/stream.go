package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"
)

const (
	// streamProtocol is what an HTTP/1.1 request upgrades its connection to.
	streamProtocol = "spillway-stream"
	// lengthSize is the size of the length that precedes each message.
	lengthSize = 4
	// streamIdleLimit is how long a server keeps a stream on which no call comes.
	streamIdleLimit = time.Minute
)

// Stream names a call that one node makes to another many times a second, and fixes its types. Its calls go one after
// another over a TLS connection of their own, so each costs one write and one read at either end.
// Its packets are small, so that an edge which has lost its feed to a fault of the path's MTU can still hand its sessions over.
type Stream[Request, Reply any] string

func (s Stream[Request, Reply]) path(node string) string { return Method[Request, Reply](s).path(node) }

// layouts keeps each stream's, since a failover dials many nodes at once.
var layouts sync.Map

func (s Stream[Request, Reply]) layout() string {
	layout, known := layouts.Load(s)
	if !known {
		layout, _ = layouts.LoadOrStore(s, layoutOf(reflect.TypeFor[Request](), reflect.TypeFor[Reply]()))
	}
	return layout.(string)
}

// Handle makes the endpoint answer the stream's calls. The handler's context ends when the caller's connection does.
func (s Stream[Request, Reply]) Handle(e *Endpoint, handler func(context.Context, Request) Reply) {
	serving, stop := context.WithCancel(context.Background())
	e.server.RegisterOnShutdown(stop)
	layout := s.layout()
	serve := func(w http.ResponseWriter, r *http.Request) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			http.Error(w, err.Error(), http.StatusUpgradeRequired)
			return
		}
		ctx, cancel := context.WithCancel(serving)
		defer cancel()
		p := newPipe(ctx, e, conn.(*tls.Conn))
		p.echoes = true
		headers := "Connection: Upgrade\r\nUpgrade: " + streamProtocol + "\r\n" + nudgesHeader + ": 1\r\n"
		if r.Header.Get(layoutHeader) == layout {
			p.writeByPosition()
			headers += layoutHeader + ": " + layout + "\r\n"
		}
		_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+headers+"\r\n")
		for err == nil {
			var request Request
			if err = errors.Join(conn.SetDeadline(time.Now().Add(streamIdleLimit)), p.receive(&request)); err == nil {
				err = p.send(handler(ctx, request))
			}
		}
	}
	e.mux.HandleFunc("GET "+s.path(e.config.Name), serve)
	if e.config.Alias != "" {
		e.mux.HandleFunc("GET "+s.path(e.config.Alias), serve)
	}
}

// Dial connects to a node, until the context ends. It returns a function that makes one call at a time. After an error, the caller must dial again.
func (s Stream[Request, Reply]) Dial(ctx context.Context, e *Endpoint, node string) (call func(Request) (Reply, error), err error) {
	p, err := e.upgrade(ctx, node, s.path(node), s.layout())
	if err != nil {
		return nil, fmt.Errorf("calling %s: %w", node, err)
	}
	return func(request Request) (reply Reply, err error) {
		if err = p.send(request); err == nil {
			answered := p.nudger.await()
			err = p.receive(&reply)
			answered()
		}
		return reply, err
	}, nil
}

// Accepts reports whether a node's machine takes a connection for it. That shows that its process exists, even if it is not running.
func (e *Endpoint) Accepts(ctx context.Context, node string) bool {
	address, ok := e.config.Find(node)
	if !ok {
		return false
	}
	conn, err := e.dial(ctx, "tcp", address.String())
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (e *Endpoint) upgrade(ctx context.Context, node, path, layout string) (*pipe, error) {
	address, ok := e.config.Find(node)
	if !ok {
		return nil, ErrUnknownNode
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address.String()+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(protocolHeader, e.versions)
	request.Header.Set(layoutHeader, layout)
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", streamProtocol)
	plain, err := e.dialWith(ctx, e.config.Host.DialSmall, address.String())
	if err != nil {
		return nil, err
	}
	config := e.keyed.Load().identity.tlsConfig()
	config.NextProtos = nil
	p := newPipe(ctx, e, tls.Client(plain, config))
	if err := request.Write(p.conn); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(p.reader, request)
	if err != nil {
		return nil, err
	}
	if response.Body.Close(); response.StatusCode != http.StatusSwitchingProtocols {
		return nil, errors.New(response.Status)
	}
	if response.Header.Get(nudgesHeader) != "" {
		p.nudger = newNudger(p.nudge)
	}
	if response.Header.Get(layoutHeader) == layout {
		p.writeByPosition()
	}
	return p, nil
}

// pipe is one end of a stream's connection.
type pipe struct {
	endpoint *Endpoint
	conn     *tls.Conn
	reader   *bufio.Reader
	verified *keyed    // the secrets under which the peer was last accepted
	nudger   *nudger   // at the caller's end, unless the other would not understand it
	echoes   bool      // this is the other end
	wroteAt  time.Time // when that last sent a reply or an echo

	// These are kept between messages, because new ones must look up how to code each type.
	encoder     *codec.Encoder
	decoder     *codec.Decoder
	body, frame []byte
}

// newPipe returns a pipe that closes when the context ends.
func newPipe(ctx context.Context, e *Endpoint, conn *tls.Conn) *pipe {
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	return &pipe{endpoint: e, conn: conn, reader: bufio.NewReader(conn), encoder: codec.NewEncoderBytes(new([]byte), format), decoder: codec.NewDecoderBytes(nil, format)}
}

func (p *pipe) writeByPosition() { p.encoder = codec.NewEncoderBytes(new([]byte), byPosition) }

// verify checks the peer again whenever the secrets have changed, since a connection can outlive the secret that opened it.
func (p *pipe) verify() error {
	if keyed := p.endpoint.keyed.Load(); keyed != p.verified {
		if err := keyed.identity.verify(p.conn.ConnectionState()); err != nil {
			return err
		}
		p.verified = keyed
	}
	return nil
}

func (p *pipe) send(message any) error {
	p.wroteAt = time.Now()
	p.encoder.ResetBytes(&p.body)
	if err := errors.Join(p.encoder.Encode(message), p.verify()); err != nil {
		return err
	}
	p.endpoint.config.Exchanged(len(p.body))
	p.frame = append(binary.BigEndian.AppendUint32(p.frame[:0], uint32(len(p.body))), p.body...)
	_, err := p.conn.Write(p.frame)
	return err
}

// nudge sends an empty message. If that fails, so does the next read.
func (p *pipe) nudge() { _, _ = p.conn.Write(make([]byte, lengthSize)) }

// nextSize returns the size of the next message that is not a nudge.
func (p *pipe) nextSize() (uint32, error) {
	for {
		var length [lengthSize]byte
		_, err := io.ReadFull(p.reader, length[:])
		if size := binary.BigEndian.Uint32(length[:]); size > 0 || err != nil {
			return size, err
		}
		// Nudges that have waited, as for a paused process, are read right after the reply. They say nothing about its loss.
		if p.echoes && time.Since(p.wroteAt) >= nudgeSlack/2 {
			p.nudge()
			p.wroteAt = time.Now()
		}
	}
}

func (p *pipe) receive(message any) error {
	size, err := p.nextSize()
	if err != nil {
		return err
	}
	if size > maxStreamMessage {
		return fmt.Errorf("a message has over %d bytes", maxStreamMessage)
	}
	p.endpoint.config.Exchanged(int(size))
	p.frame = slices.Grow(p.frame[:0], int(size))[:size]
	if _, err := io.ReadFull(p.reader, p.frame); err != nil {
		return err
	}
	p.decoder.ResetBytes(p.frame) // it copies what it keeps
	return errors.Join(p.decoder.Decode(message), p.verify())
}
