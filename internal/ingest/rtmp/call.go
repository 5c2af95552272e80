// Package rtmp takes an encoder's RTMP connection, enhanced RTMP with several tracks included, and yields its feed.
// The library gortmplib speaks the protocol. This package bounds its memory and turns its messages into packets.
package rtmp

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
)

// lingerTime is how long an encoder is given to read why it is refused. Closing sooner would reset the connection first.
const lingerTime = time.Second

// call implements feed.Call.
type call struct {
	conn   net.Conn
	guard  *guard
	server *gortmplib.ServerConn
}

// Answer shakes hands and reads as far as the encoder's request to publish. It closes the connection if that fails, or the context ends first.
// No error quotes what the encoder has sent, which holds its token.
func Answer(ctx context.Context, conn net.Conn) (answered feed.Call, _ error) {
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	defer func() {
		if answered == nil {
			conn.Close()
		}
	}()
	c := &call{conn: conn, guard: newGuard(conn)}
	c.server = &gortmplib.ServerConn{RW: struct {
		io.Reader
		io.Writer
	}{c.guard, conn}}
	c.guard.acknowledge = func(bytes uint32) error { return c.server.Write(&message.Acknowledge{Value: bytes}) }
	err := c.server.Initialize()
	if err == nil {
		err = c.server.AcceptConn()
	}
	switch {
	case !keep():
		return nil, context.Cause(ctx)
	case errors.As(c.guard.err, new(tls.RecordHeaderError)):
		return nil, malformed("the caller does not speak TLS, and this port takes rtmps://, not rtmp://")
	case c.guard.err != nil:
		return nil, c.guard.err
	case err != nil:
		return nil, malformed("the caller's RTMP handshake, connect command or address is malformed")
	case !c.server.Publish:
		c.End(ctx, feed.ErrWantsToPlay)
		return nil, feed.ErrWantsToPlay
	}
	return c, nil
}

func (c *call) Address() string { return strings.TrimPrefix(c.server.URL.RequestURI(), "/") }

func (c *call) Accept() (feed.Source, error) {
	c.guard.accepted = true
	if err := errors.Join(c.conn.SetDeadline(time.Now().Add(lingerTime)), c.server.AcceptAction(), c.conn.SetDeadline(time.Time{})); err != nil {
		return nil, err
	}
	return newSource(c.read, c.guard), nil
}

// read returns the next message that the library can read.
func (c *call) read() (message.Message, error) {
	for {
		switch msg, err := c.server.Read(); {
		case err == nil:
			return msg, nil
		case c.guard.err != nil:
			return nil, c.guard.err
		case !c.guard.latest.dispensable():
			if header, _ := c.guard.latest.splitAudio(); len(header) == multitrackAudioBytes && header[1]>>4 == 0 {
				return &unreadableAudio{fourCC: message.FourCC(binary.BigEndian.Uint32(header[2:])), number: header[6]}, nil
			}
			return nil, malformed("an RTMP message cannot be read (%v): send H.264, HEVC or AV1 with AAC or Opus", err)
		}
	}
}

func (c *call) Interrupt() { _ = c.conn.SetDeadline(time.Now()) }

func (c *call) End(ctx context.Context, cause *signal.Refusal) {
	defer c.conn.Close()
	defer context.AfterFunc(ctx, func() { c.conn.Close() })()
	if cause == nil {
		return
	}
	const statusChunkStream, publishedStream = 5, 0x1000000
	code := "NetStream.Publish.Rejected"
	if cause.Reason == signal.Unauthorized || cause.Reason == signal.Forbidden || cause.Reason == signal.Revoked {
		code = "NetStream.Publish.Denied"
	}
	_ = c.conn.SetDeadline(time.Now().Add(lingerTime))
	_ = c.server.Write(&message.CommandAMF0{ChunkStreamID: statusChunkStream, MessageStreamID: publishedStream, Name: "onStatus", Arguments: []any{
		nil, amf0.Object{{Key: "level", Value: "error"}, {Key: "code", Value: code}, {Key: "description", Value: cause.Detail}},
	}})
	_, _ = io.CopyN(io.Discard, c.conn, maxOpenBytes)
}
