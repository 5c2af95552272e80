package frontdoor

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// holderSeparator stands between a session's first edge and each of its backups in its URL. No node's name has it.
	holderSeparator = "+"
	// askBackupsAfter is how long a session's first edge may be silent before its backups are asked too.
	askBackupsAfter = 200 * time.Millisecond
	// findHolderWithin is how much of an offer's time the search for its earlier session may take.
	findHolderWithin = 2 * askBackupsAfter
	// A session that lives but was not found is looked for again after a pause, which doubles. Together they outlast a takeover.
	firstSearchPause, lastSearchPause = 40 * time.Millisecond, 640 * time.Millisecond
)

// errBetweenEdges is the answer while no edge has a session, and one still backs it up.
var errBetweenEdges = signal.Refuse(signal.Unavailable, "the session is moving to another edge; send the request again")

// holderList returns the part of a session's URL that names the nodes which may hold it.
func holderList(node string, backups []string) string {
	return strings.Join(append([]string{node}, backups...), holderSeparator)
}

// callHolder calls the node that holds a session: the first that its URL names, or a backup edge to which it has migrated.
func callHolder[Request, Reply any](d *Door, r *http.Request, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	nodes := strings.SplitN(r.PathValue("node"), holderSeparator, 1+lease.MaxBackups)
	for pause := firstSearchPause; ; pause *= 2 {
		_, reply, err := callAnyHolder(r.Context(), d, nodes, r.PathValue("session"), method, request)
		if !errors.Is(err, errBetweenEdges) || pause > lastSearchPause {
			return reply, err
		}
		time.Sleep(pause)
	}
}

// holderOf returns the edge that holds a ticket's session now. That is the ticket's own edge unless a backup says otherwise.
func (d *Door) holderOf(ctx context.Context, session string, ticket token.Ticket) string {
	if ticket.Backups == "" {
		return ticket.Edge
	}
	ctx, cancel := context.WithTimeout(ctx, findHolderWithin)
	defer cancel()
	holder, _, _ := callAnyHolder(ctx, d, append([]string{ticket.Edge}, ticket.BackupEdges()...), session, findCall, session) // an error leaves it empty
	return cmp.Or(holder, ticket.Edge)
}

// callAnyHolder calls the first of some nodes, and the others too unless it soon answers that it has the session.
func callAnyHolder[Request, Reply any](ctx context.Context, d *Door, nodes []string, session string, method rpc.Method[Request, Reply], request Request) (holder string, reply Reply, err error) {
	type result struct {
		node  string
		reply Reply
		err   error
	}
	results, asked := make(chan result, len(nodes)), 0
	askUpTo := func(count int) {
		for ; asked < count; asked++ {
			go func(node string) {
				reply, err := callNode(ctx, d, node, session, method, request)
				results <- result{node, reply, err}
			}(nodes[asked])
		}
	}
	askUpTo(1)
	err = errNoSession
	for silence, answered := time.After(askBackupsAfter), 0; answered < len(nodes); askUpTo(len(nodes)) {
		select {
		case <-ctx.Done():
			askUpTo(len(nodes)) // a DELETE must reach the holder although its page has closed
			return "", reply, ctx.Err()
		case <-silence:
		case got := <-results:
			answered++
			switch refusal := signal.AsRefusal(got.err); {
			case got.err != nil && refusal.Reason == signal.NoSession:
				if refusal.Elsewhere && errors.Is(err, errNoSession) {
					err = errBetweenEdges
				}
			case got.err != nil && refusal.Reason.RetryAfter() > 0:
				err = got.err
			default:
				return got.node, got.reply, got.err
			}
		}
	}
	return "", reply, err
}

// afterMigration makes a handler of calls about a session wait while that session is between two edges.
func afterMigration[Request, Reply any](edge Edge, session func(Request) string, handle func(context.Context, Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	if edge == nil {
		return handle
	}
	return func(ctx context.Context, request Request) (reply Reply, err error) {
		if err := edge.AwaitMigration(ctx, session(request)); err != nil {
			return reply, err
		}
		return handle(ctx, request)
	}
}
