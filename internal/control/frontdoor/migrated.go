package frontdoor

import (
	"net/http"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// holderSeparator stands between a session's first edge and each of its backups in its URL. No node's name has it.
	holderSeparator = "+"
	// askBackupsAfter is how long a session's first edge may be silent before its backups are asked too.
	askBackupsAfter = 200 * time.Millisecond
)

// holderList returns the part of a session's URL that names the nodes which may hold it.
func holderList(node string, backups []string) string {
	return strings.Join(append([]string{node}, backups...), holderSeparator)
}

// callHolder calls the node that holds a session: the first that its URL names, or a backup edge to which it has migrated.
func callHolder[Request, Reply any](d *Door, r *http.Request, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	nodes := strings.SplitN(r.PathValue("node"), holderSeparator, 1+lease.MaxBackups)
	if len(nodes) == 1 {
		return callNode(r.Context(), d, nodes[0], method, request)
	}
	type result struct {
		reply Reply
		err   error
	}
	results, asked := make(chan result, len(nodes)), 0
	askUpTo := func(count int) {
		for ; asked < count; asked++ {
			go func(node string) {
				reply, err := callNode(r.Context(), d, node, method, request)
				results <- result{reply, err}
			}(nodes[asked])
		}
	}
	askUpTo(1)
	err = errNoSession
	for silence, answered := time.After(askBackupsAfter), 0; answered < len(nodes); askUpTo(len(nodes)) {
		select {
		case <-silence:
		case got := <-results:
			answered++
			switch refusal := signal.AsRefusal(got.err); {
			case got.err != nil && refusal.Reason == signal.NoSession:
			case got.err != nil && refusal.Reason == signal.Unavailable:
				err = got.err
			default:
				return got.reply, got.err
			}
		}
	}
	return reply, err
}
