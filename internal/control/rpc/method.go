package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/hashicorp/go-msgpack/v2/codec"

	"spillway.example/spillway/internal/base/stack"
	"spillway.example/spillway/internal/control/signal"
)

// ErrUnknownNode is returned for a call to a node that is not in the member list.
var ErrUnknownNode = errors.New("no such node is known")

// ErrUnknownMethod is returned if the node at that address does not take the call, as one of an older release may not.
var ErrUnknownMethod = errors.New("404 Not Found")

// Method names a call and fixes its types.
type Method[Request, Reply any] string

// Handler answers a call. The caller gets its reply even beside an error, and
// gets the error as a *signal.Refusal.
type Handler[Request, Reply any] func(context.Context, Request) (Reply, error)

type envelope[Reply any] struct {
	Reply   Reply
	Refusal *signal.Refusal
}

func (h Handler[Request, Reply]) answer(ctx context.Context, request Request) envelope[Reply] {
	reply, err := h(ctx, request)
	return envelope[Reply]{reply, signal.AsRefusal(err)}
}

func (e envelope[Reply]) open() (Reply, error) {
	if e.Refusal != nil {
		return e.Reply, e.Refusal.Known()
	}
	return e.Reply, nil
}

// path names the node too, so that one which has taken over another's address does not answer for it.
func (m Method[Request, Reply]) path(node string) string { return "/" + node + "/" + string(m) }

// Handle makes the endpoint answer the method.
func (m Method[Request, Reply]) Handle(e *Endpoint, handler Handler[Request, Reply]) {
	e.handlers.Store(string(m), handler)
	serve := func(w http.ResponseWriter, r *http.Request) {
		e.config.Exchanged(int(r.ContentLength))
		stack.Reserve()
		var request Request
		if err := decode(r.Body, r.ContentLength, &request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		body, err := encode(handler.answer(contextOf(r), request))
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		e.config.Exchanged(len(body))
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body) // fails only if the caller has gone
	}
	e.mux.HandleFunc("POST "+m.path(e.config.Name), serve)
	if e.config.Alias != "" {
		e.mux.HandleFunc("POST "+m.path(e.config.Alias), serve)
	}
}

// Call runs the method on the named node, in process if that is this one. The
// error is a *signal.Refusal if the node answered, and any other if it did not.
func (m Method[Request, Reply]) Call(ctx context.Context, e *Endpoint, node string, request Request) (Reply, error) {
	own, _ := e.handlers.Load(string(m))
	if handler, ok := own.(Handler[Request, Reply]); ok && node == e.config.Name {
		return handler.answer(ownContext(ctx), request).open()
	}
	var answer envelope[Reply]
	if err := e.post(ctx, node, m.path(node), request, &answer); err != nil {
		return answer.Reply, fmt.Errorf("calling %s: %w", node, err)
	}
	return answer.open()
}

func (e *Endpoint) post(ctx context.Context, node, path string, request, answer any) error {
	address, ok := e.config.Find(node)
	if !ok {
		return ErrUnknownNode
	}
	body, err := encode(request)
	if err != nil {
		return err
	}
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address.String()+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if err := e.date(call); err != nil {
		return err
	}
	call.Header.Set(protocolHeader, e.versions)
	e.config.Exchanged(len(body))
	return e.roundTrip(call, answer)
}

func (e *Endpoint) roundTrip(call *http.Request, answer any) error {
	response, err := e.keyed.Load().transport.RoundTrip(call)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return ErrUnknownMethod
	} else if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200)) // whatever arrives will do for a message
		return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(text))
	}
	e.config.Exchanged(int(response.ContentLength))
	return decode(response.Body, response.ContentLength, answer)
}

// format copies an offer as it is, where JSON would scan and escape it at both ends.
var format = new(codec.MsgpackHandle)

func encode(message any) (body []byte, err error) {
	err = codec.NewEncoderBytes(&body, format).Encode(message)
	return body, err
}

// scratch holds room for messages while they are decoded. The decoder copies what it keeps.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func decode(from io.Reader, size int64, message any) error {
	if size < 0 || size > maxMessage {
		return fmt.Errorf("a message must state a length of at most %d bytes", maxMessage)
	}
	room := scratch.Get().(*[]byte)
	defer scratch.Put(room)
	*room = slices.Grow((*room)[:0], int(size))[:size]
	if _, err := io.ReadFull(from, *room); err != nil {
		return err
	}
	return codec.NewDecoderBytes(*room, format).Decode(message)
}
