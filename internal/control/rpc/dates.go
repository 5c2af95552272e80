package rpc

import (
	"context"
	"net/http"
	"strconv"

	"spillway.example/spillway/internal/base/mono"
)

// A call can be held up for any time on its way, and arrive after its caller has given it up. A dated call tells its handler
// when its cause occurred. No two nodes' clocks need agree, since the caller reads that of the node just before it calls.
const (
	clockHeader = "Spillway-Clock" // in the answer to a HEAD
	dateHeader  = "Spillway-Date"  // in a call, by the clock of the node that is called
)

// datingKey and dateKey are apart so that a handler's own calls do not inherit its date.
type (
	datingKey struct{}
	dateKey   struct{}
)

// Dated returns a context whose calls carry a time. Each takes one more round trip.
func Dated(ctx context.Context, at mono.Time) context.Context {
	return context.WithValue(ctx, datingKey{}, at)
}

// DateOf returns the time of a handler's call by this node's clock, which may be early by the way back to the caller, but is never late.
// A call without a date has occurred just now.
func DateOf(ctx context.Context) mono.Time {
	if at, ok := ctx.Value(dateKey{}).(mono.Time); ok {
		return min(at, mono.Now()) // the node may have started again since its clock was read
	}
	return mono.Now()
}

// date gives a call the date of its context, if that has one.
func (e *Endpoint) date(call *http.Request) error {
	at, ok := call.Context().Value(datingKey{}).(mono.Time)
	if !ok {
		return nil
	}
	question, err := http.NewRequestWithContext(call.Context(), http.MethodHead, "https://"+call.URL.Host, nil)
	if err != nil {
		return err
	}
	question.Header.Set(protocolHeader, e.versions)
	answer, err := e.keyed.Load().transport.RoundTrip(question)
	if err != nil {
		return err
	}
	if clock, err := strconv.ParseInt(answer.Header.Get(clockHeader), 10, 64); err == nil { // release 0.7.0 does not give it
		call.Header.Set(dateHeader, strconv.FormatInt(clock-int64(mono.Now().Sub(at)), 10))
	}
	return answer.Body.Close()
}

// tellClock answers a caller that is about to date a call.
func tellClock(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodHead {
		w.Header().Set(clockHeader, strconv.FormatInt(int64(mono.Now()), 10))
	}
}

// contextOf returns the context for the handler of another node's call.
func contextOf(call *http.Request) context.Context {
	if at, err := strconv.ParseInt(call.Header.Get(dateHeader), 10, 64); err == nil {
		return context.WithValue(call.Context(), dateKey{}, mono.Time(at))
	}
	return call.Context()
}

// ownContext returns the context for the handler of a node's call to itself.
func ownContext(ctx context.Context) context.Context {
	if at := ctx.Value(datingKey{}); at != nil {
		return context.WithValue(context.WithValue(ctx, datingKey{}, nil), dateKey{}, at)
	}
	return ctx
}
