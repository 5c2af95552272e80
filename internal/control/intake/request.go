package intake

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/stack"
)

const (
	// requestSize is a handler's goroutine, and fieldSize what a header field takes beside its text.
	requestSize, fieldSize = 8 << 10, 96
	// maxDiscarded is how much of an unread body net/http would itself read, to keep the connection.
	maxDiscarded = 256 << 10
)

// ErrEvicted is the error of reading a body whose memory was needed for newer requests.
var ErrEvicted = errors.New("too many requests are unfinished")

// handler charges each request for its head, and for as much of its body as has been read.
type handler struct {
	next   http.Handler
	memory *ledger
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	stack.Reserve() // HTTP/2 gives each request a new goroutine
	c := r.Context().Value(connKey{}).(*conn)
	c.serving.Add(1)
	defer c.serving.Add(-1)
	c.grow(c.noteRequests(c.served.Add(1)))
	c.account.renew(c.size())
	if r.ContentLength == 0 {
		c.account.pin()
		awaited := &awaitedResponse{w, sync.OnceFunc(c.account.unpin)}
		defer awaited.begin()
		h.next.ServeHTTP(awaited, r)
		return
	}
	control := http.NewResponseController(w)
	account := h.memory.open(func() { _ = control.SetReadDeadline(time.Unix(1, 0)) }) // fails only if the connection is closed
	defer account.close()
	account.charge(headSize(r))
	body := &chargedBody{ReadCloser: r.Body, account: account, conn: c.account}
	defer body.release()
	charged := *r // net/http goes on using its own
	charged.Body = body
	h.next.ServeHTTP(w, &charged)
	if !body.ended && r.ProtoMajor == 1 {
		discard(w, r)
	}
}

// awaitedResponse keeps its connection from being dropped while the wait is the server's own. From its first byte on, it may be a slow reader's.
type awaitedResponse struct {
	http.ResponseWriter
	begin func()
}

func (a *awaitedResponse) Write(p []byte) (int, error) {
	a.begin()
	return a.ResponseWriter.Write(p)
}

func (a *awaitedResponse) Unwrap() http.ResponseWriter { return a.ResponseWriter }

// discard reads the rest of a body while its request is still charged for. A response
// that ends the connection leaves first, and any other once the body is out of the way.
func discard(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Expect") != "" || w.Header().Get("Connection") == "close" {
		_ = http.NewResponseController(w).Flush() // fails only if the client has gone
	}
	_, _ = io.CopyN(io.Discard, r.Body, maxDiscarded) // net/http closes the connection if any is left
}

func headSize(r *http.Request) int {
	size := requestSize + len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += fieldSize + len(name) + len(value)
		}
	}
	return size
}

type chargedBody struct {
	io.ReadCloser
	account *account
	conn    *account
	ended   bool
	excused time.Time // as in Excuse
}

func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !b.account.charge(n) {
		return 0, ErrEvicted
	}
	if errors.Is(err, io.EOF) && !b.ended {
		b.ended = true
		b.account.pin() // the rest of the wait is the server's own
		b.conn.pin()
	}
	return n, err
}

// release lets the connection be dropped again, after all those that are idle already.
func (b *chargedBody) release() {
	if b.ended {
		b.conn.unpin()
	}
}
