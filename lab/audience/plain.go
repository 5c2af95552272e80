package audience

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// messageRoom holds a browser's offer, which then leaves in one write.
	messageRoom = 32 << 10
	// maxReply bounds what is read of a body.
	maxReply = 256 << 10
)

var (
	requestBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, messageRoom) }}
	replyBuffers   = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, messageRoom) }}

	// idleConns are those of all viewers. One that asks again keeps a connection to each door that it has tried,
	// and those must leave files for its sessions' sockets and for the offers that are under way.
	idleConns     atomic.Int64
	mostIdleConns = sync.OnceValue(func() int64 {
		var files syscall.Rlimit
		_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // it fails only for an unknown resource
		return int64(min(files.Cur, math.MaxInt32) / 4)
	})

	errStale = errors.New("the server closed the connection without a reply")
)

// plainTransport is HTTP/1.1 without TLS, on the caller's goroutine. A server sees no difference from an
// http.Transport, whose three goroutines and their buffers for each connection cost a crowd as much as its cryptography.
type plainTransport struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	mu   sync.Mutex
	idle []idleConn
}

type idleConn struct {
	net.Conn
	address string
}

// RoundTrip implements http.RoundTripper. Like a browser, it asks again if the server has closed an idle connection.
func (t *plainTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	address := request.URL.Host
	if request.URL.Port() == "" {
		address += ":80"
	}
	if conn := t.take(address); conn != nil {
		response, err := t.exchange(idleConn{conn, address}, request)
		if !errors.Is(err, errStale) {
			return response, err
		}
		if request.GetBody != nil {
			request = request.Clone(request.Context())
			request.Body, _ = request.GetBody() // it is in memory
		}
	}
	conn, err := t.dial(request.Context(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return t.exchange(idleConn{conn, address}, request)
}

func (t *plainTransport) take(address string) net.Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.idle, func(c idleConn) bool { return c.address == address })
	if i < 0 {
		return nil
	}
	conn := t.idle[i].Conn
	t.idle = slices.Delete(t.idle, i, i+1)
	idleConns.Add(-1)
	return conn
}

// exchange returns a response whose body has been read, and keeps or closes the connection.
func (t *plainTransport) exchange(conn idleConn, request *http.Request) (*http.Response, error) {
	finished := context.AfterFunc(request.Context(), func() { conn.Close() })
	response, err := converse(conn.Conn, request)
	if !finished() {
		return nil, request.Context().Err()
	}
	if err != nil || response.Close {
		conn.Close()
		return response, err
	}
	t.keep(conn)
	return response, nil
}

// keep closes the connection instead if the process cannot spare its file. That only makes the viewer's next request dearer.
func (t *plainTransport) keep(conn idleConn) {
	if idleConns.Add(1) > mostIdleConns() {
		idleConns.Add(-1)
		conn.Close()
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.idle = append(t.idle, conn)
}

func converse(conn net.Conn, request *http.Request) (*http.Response, error) {
	out := requestBuffers.Get().(*bufio.Writer)
	out.Reset(struct{ io.Writer }{conn}) // a ReadFrom would send the head by itself, and allocate a buffer for the body
	// A server may refuse a request by its head, and close before the body is out. So a reply is awaited in any case.
	writeErr := errors.Join(request.Write(out), out.Flush())
	requestBuffers.Put(out)

	var first [1]byte // most of the wait is here, with no buffer held
	if _, err := io.ReadFull(conn, first[:]); err != nil {
		return nil, errors.Join(errStale, writeErr, err)
	}
	in := replyBuffers.Get().(*bufio.Reader)
	defer replyBuffers.Put(in)
	in.Reset(io.MultiReader(bytes.NewReader(first[:]), conn))
	response, err := http.ReadResponse(in, request)
	if err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxReply)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(response.Body, maxReply)); err != nil {
		return nil, err
	}
	response.Body, response.Close = io.NopCloser(body), response.Close || writeErr != nil || body.Len() == maxReply
	return response, nil
}

// CloseIdleConnections is that of an http.Transport.
func (t *plainTransport) CloseIdleConnections() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, conn := range t.idle {
		conn.Close()
	}
	idleConns.Add(-int64(len(t.idle)))
	t.idle = nil
}
