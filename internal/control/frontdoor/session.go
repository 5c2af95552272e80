package frontdoor

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// A session's URL is its own authority: it cannot be guessed, and it keeps
// working after the token that opened the session has expired.

// sessionCallWithin bounds a call to the node that holds a session.
const sessionCallWithin = 2 * time.Second

var errNoSession = signal.Refuse(signal.NoSession, "there is no such session")

// callNode calls a node that a session's URL names.
func callNode[Request, Reply any](ctx context.Context, d *Door, node, id string, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	leave, err := d.limits.call(node)
	if err != nil {
		return reply, err
	}
	defer leave()
	// A page that is closing sends DELETE and does not wait, so the call goes on without it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sessionCallWithin)
	defer cancel()
	done, err := d.sessionPace.await(ctx, d.config.Members(), heldSession{node, id}, token.IsSessionID(d.config.Tokens.Ring, id))
	if err != nil {
		return reply, err
	}
	defer done()
	reply, err = method.Call(ctx, d.config.Calls, node, request)
	for _, namesake := range d.config.Members().Namesakes(node) { // another door may know it by that name
		if signal.IsRefusal(err) && signal.AsRefusal(err).Reason == signal.NoSession {
			reply, err = method.Call(ctx, d.config.Calls, namesake.Name, request)
		}
	}
	switch {
	case errors.Is(err, rpc.ErrUnknownNode) && !d.config.MayLackMembers():
		err = errNoSession
	case err != nil && !signal.IsRefusal(err):
		err = signal.Refuse(signal.Unavailable, "the node that holds the session does not answer")
	}
	return reply, err
}

// findSession has no content, as RFC 9725 asks, unless a sender asks for its status by accepting JSON alone.
func (d *Door) findSession(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Cache-Control", "no-store")
	if r.Header.Get("Accept") == jsonType {
		status, err := callHolder(d, r, statusCall, r.PathValue("session"))
		if err == nil {
			w.Header().Set("Content-Type", jsonType)
			_ = json.NewEncoder(w).Encode(status) // fails only if the client has gone
		}
		if err == nil || signal.AsRefusal(err).Reason != signal.NoSession {
			return err
		}
	}
	if _, err := callHolder(d, r, findCall, r.PathValue("session")); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (d *Door) endSession(_ http.ResponseWriter, r *http.Request) error {
	call := endCall
	if r.URL.Query().Has("failed") {
		call = failedCall
	}
	_, err := callHolder(d, r, call, r.PathValue("session"))
	return err
}

// abandon frees the seat of a session whose answer no client will see.
func (d *Door) abandon(node, session string) {
	ctx, cancel := context.WithTimeout(context.Background(), sessionCallWithin)
	defer cancel()
	_, _ = endCall.Call(ctx, d.config.Calls, node, session) // failing that, the seat times out
}

func (d *Door) patchSession(w http.ResponseWriter, r *http.Request) error {
	switch mediaType(r) {
	case fragmentType:
		return d.patchICE(w, r)
	case jsonType:
		return d.patchJSON(w, r)
	case sdpType:
		return signal.Refuse(signal.UnexpectedSDP, "the session has its answer, and cannot be negotiated again")
	}
	w.Header().Set("Accept-Patch", patchTypes)
	return signal.Refuse(signal.UnsupportedType, "Content-Type must be one of %s", patchTypes)
}

func (d *Door) patchICE(w http.ResponseWriter, r *http.Request) error {
	fragment, err := readBody(w, r, maxPatch)
	if err != nil {
		return err
	}
	reply, err := callToChange(d, r, iceCall, iceRequest{
		Session: r.PathValue("session"), IfMatch: strings.Join(r.Header.Values("If-Match"), ","), Fragment: fragment,
	})
	if err != nil {
		return err
	}
	if reply.Fragment == "" {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	w.Header().Set("Content-Type", fragmentType)
	w.Header().Set("ETag", reply.ETag)
	_, _ = io.WriteString(w, reply.Fragment) // fails only if the client has gone
	return nil
}

// patchJSON renews a session's token, changes what its viewer wants, or has it migrate.
func (d *Door) patchJSON(w http.ResponseWriter, r *http.Request) error {
	body, err := readBody(w, r, maxPatch)
	if err != nil {
		return err
	}
	var change struct {
		signal.Choice
		Renew, Migrate bool
	}
	malformed := json.Unmarshal([]byte(body), &change)
	request := layersRequest{Session: r.PathValue("session"), Choice: change.Choice, Whole: true}
	switch chooses := len(request.touches()) > 0; {
	case malformed == nil && change.Migrate && !change.Renew && !chooses:
		if _, err = callHolder(d, r, rehearseCall, request.Session); err == nil {
			w.WriteHeader(http.StatusAccepted)
		}
		return err
	case malformed != nil || change.Migrate || change.Renew == chooses:
		return errBadChoice
	case change.Renew:
		return d.renewToken(w, r, change.Serial)
	}
	return d.choose(w, r, request)
}
