package frontdoor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/turnrelay"
)

// needsRelay reports whether a viewer is to be told of the door's own TURN server. A browser connects to every one that it is told of,
// which would double a door's handshakes. So only one whose last session has come to nothing is told, and from then on.
func (d *Door) needsRelay(r *http.Request, c caller, query url.Values) bool {
	failed := strings.HasPrefix(r.UserAgent(), "Mozilla/") && (c.stumbled || c.left().Brief())
	return d.config.Relays && r.TLS != nil && (failed || c.ticket.Relayed || query.Get("relay") == "1")
}

// SessionDisowned reports whether all the edges that a relay's pass names say that they do not have its session.
func (d *Door) SessionDisowned(session string) bool {
	edges, id, _ := strings.Cut(session, "/")
	return errors.Is(d.findAtAny(strings.Split(edges, holderSeparator), id), errNoSession)
}

// SessionEnded is SessionDisowned, but does not need the word of an edge that gossip has given up, which may never come.
// A new relay would be of no use for reaching such an edge.
func (d *Door) SessionEnded(session string) bool {
	names, id, _ := strings.Cut(session, "/")
	edges := strings.Split(names, holderSeparator)
	present := slices.DeleteFunc(slices.Clone(edges), d.config.Members().IsAbsent)
	return errors.Is(d.findAtAny(present, id), errNoSession) && (len(present) == len(edges) || d.findAtAny(edges, id) != nil)
}

func (d *Door) findAtAny(edges []string, session string) error {
	if len(edges) == 0 {
		return errNoSession
	}
	_, _, err := callAnyHolder(context.Background(), d, edges, session, findCall, session)
	return err
}

// AskToLeaveRelay has the viewer of a session that a pass names open another, and reports whether it may. A stock player cannot.
func (d *Door) AskToLeaveRelay(ctx context.Context, session string) bool {
	edges, id, _ := strings.Cut(session, "/")
	_, can, err := callAnyHolder(ctx, d, strings.Split(edges, holderSeparator), id, reopenCall, id)
	return err == nil && can
}

var errRelayDrains = signal.Refuse(signal.Draining, "this door's relay is being emptied, so ask another door")

// linkRelay names the address at which the client has just reached this door.
func (d *Door) linkRelay(header http.Header, r *http.Request, edge string, grant signal.Grant) {
	session := holderList(edge, grant.Backups) + "/" + grant.Session
	if user, password, ok := turnrelay.Pass(d.config.Tokens.Ring, session, grant.Answer, time.Now()); ok {
		door := url.URL{Host: r.Host}
		address := net.JoinHostPort(door.Hostname(), cmp.Or(door.Port(), "443"))
		header.Add("Link", fmt.Sprintf(`<turns:%s?transport=tcp>; rel="ice-server"; username=%q; credential=%q; credential-type="password"`, address, user, password))
	}
}
