package frontdoor

import (
	"cmp"
	"context"
	"strings"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// patchICE confirms a viewer's restart only as the session's present owner.
func (d SessionService) patchICE(ctx context.Context, request iceRequest) (reply iceReply, err error) {
	session, ok := d.Session(request.Session)
	if !ok {
		return reply, errNoSession
	}
	fragment, malformed := offer.ParseFragment(request.Fragment)
	if malformed != nil {
		return reply, cmp.Or(checkIfMatch(request.IfMatch, entityTag(session.Local().Ufrag)), malformed)
	}
	isViewer := false
	if d.Edge != nil && (asksRestart(session, fragment.Credentials) || repeatsRestart(session, fragment.Credentials, request.IfMatch)) {
		if isViewer, err = d.Edge.ConfirmOwner(ctx, request.Session); err != nil {
			return reply, err
		}
		if _, ok := d.Session(request.Session); !ok {
			return reply, errNoSession
		}
	}
	local, err := d.restartICE(session, fragment.Credentials, request.IfMatch)
	if local == nil {
		return reply, err
	}
	if reply = (iceReply{Fragment: fragment.Reply(*local), ETag: entityTag(local.Ufrag)}); isViewer {
		reply.Fragment, err = d.Edge.RelistBackups(ctx, request.Session, reply.Fragment)
	}
	return reply, err
}

// restartICE follows RFC 9725, section 4.3, and returns nil unless the request is a restart. Trickled candidates are accepted and
// not used: an ICE-lite server learns addresses only from checks.
func (d SessionService) restartICE(session Session, peer transport.Credentials, ifMatch string) (*transport.Local, error) {
	d.restarting.Lock()
	defer d.restarting.Unlock()
	if repeatsRestart(session, peer, ifMatch) {
		return new(session.Local()), nil
	}
	if err := checkIfMatch(ifMatch, entityTag(session.Local().Ufrag)); err != nil || !asksRestart(session, peer) {
		return nil, err
	}
	return new(session.Restart(peer)), nil
}

func asksRestart(session Session, peer transport.Credentials) bool {
	return peer.Ufrag != "" && peer != session.Peer()
}

// repeatsRestart reports whether a client whose reply was lost asks again. It gets the same credentials.
func repeatsRestart(session Session, peer transport.Credentials, ifMatch string) bool {
	before := session.RestartedFrom()
	return before != "" && peer == session.Peer() && checkIfMatch(ifMatch, entityTag(before)) == nil
}

// entityTag names an ICE session by our user name fragment, and so changes with each restart.
func entityTag(ufrag string) string { return `"` + ufrag + `"` }

func checkIfMatch(header, current string) error {
	if header == "" {
		return signal.Refuse(signal.NeedsETag, `If-Match must give the session's ETag, or "*" to restart ICE`)
	}
	for tag := range strings.SplitSeq(header, ",") {
		// RFC 9725 writes the wildcard in quotes and RFC 9110 without, so clients send both.
		if tag = strings.TrimSpace(tag); tag == current || tag == "*" || tag == `"*"` {
			return nil
		}
	}
	return signal.Refuse(signal.StaleETag, "If-Match does not name the current ICE session")
}
