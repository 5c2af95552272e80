package admin

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

const (
	sessionsCall rpc.Method[SessionQuery, foundSessions] = "sessions"
	whoseCall    rpc.Method[string, expulsion]           = "whose-session"
	expelCall    rpc.Method[expulsion, ending]           = "expel"

	// inspectWithin is how long an edge waits for its shards to describe their viewers.
	inspectWithin = 500 * time.Millisecond
	// unpagedLimit is what an edge of release 0.7.1 is asked for. It knows no places, and describes its oldest sessions.
	unpagedLimit = 20_000
	// betweenEdges is longer than a session that is being handed over is at neither edge.
	betweenEdges = 500 * time.Millisecond
)

// SessionQuery selects sessions. An empty field matches all.
type SessionQuery struct {
	Holder    string // as token.Revocation.Key gives it
	Broadcast string
	Limit     int
	After     audience.Place
}

func (q SessionQuery) matches(session audience.Identity) bool {
	return (q.Broadcast == "" || q.Broadcast == session.Broadcast) && (q.Holder == "" || slices.Contains(token.KeysOf(session.Holder), q.Holder))
}

// foundSessions is one edge's part of a page.
type foundSessions struct {
	status.Sessions
	Paged bool // the edge has heeded the query's After
	More  bool // it has others after these
}

func (c *Collector) findSessions(ctx context.Context, query SessionQuery) (found foundSessions, _ error) {
	ctx, cancel := context.WithTimeout(ctx, inspectWithin)
	defer cancel()
	found.Sessions.Sessions, found.Total, found.More = c.register.Find(ctx, query.After, query.Limit, query.matches)
	found.Paged = true
	return found, nil
}

// askEdge returns an edge's first sessions after a place, in order. It reports false unless those are known to be all up to the last.
func (c *Collector) askEdge(ctx context.Context, edge string, query SessionQuery) (found foundSessions, whole bool) {
	found, whole = peers.Call(ctx, c.others, []string{edge}, sessionsCall, query)[edge]
	if !whole || found.Paged {
		return found, whole
	}
	if query.Limit = unpagedLimit; len(found.Sessions.Sessions) < found.Total {
		found, whole = peers.Call(ctx, c.others, []string{edge}, sessionsCall, query)[edge]
	}
	all := found.Sessions.Sessions
	slices.SortFunc(all, byPlace)
	found.Sessions.Sessions = slices.DeleteFunc(all, func(s audience.Session) bool { return s.Place().Compare(query.After) <= 0 })
	return found, whole && len(all) == found.Total
}

func byPlace(a, b audience.Session) int { return a.Place().Compare(b.Place()) }

// Sessions returns a page of the live sessions at all edges, the oldest first, and whether others follow.
func (c *Collector) Sessions(ctx context.Context, query SessionQuery) (page status.Sessions, more bool) {
	return mergeSessions(c.others.Running(fleet.Edge), query, func(edge string, query SessionQuery) (foundSessions, bool) { return c.askEdge(ctx, edge, query) })
}

// mergeSessions asks each edge for a little over its share of a page, and then asks those for more that may have any before the page's end.
// So a page costs a few times its own size, and not that of a page from each edge.
func mergeSessions(edges []string, query SessionQuery, ask func(string, SessionQuery) (foundSessions, bool)) (page status.Sessions, more bool) {
	const spare = 8
	page = status.Sessions{Sessions: []audience.Session{}, Page: status.Page{Unreached: []string{}}}
	readTo, totals := map[string]audience.Place{}, map[string]int{} // the first has the edges with more
	for _, edge := range edges {
		readTo[edge] = query.After
	}
	for share := 3*query.Limit/(2*max(len(edges), 1)) + spare; len(edges) > 0; share *= 4 {
		replies, whole := make([]foundSessions, len(edges)), make([]bool, len(edges))
		var calls errgroup.Group
		calls.SetLimit(peers.CallsAtOnce)
		for i, edge := range edges {
			part := SessionQuery{Holder: query.Holder, Broadcast: query.Broadcast, Limit: min(share, query.Limit), After: readTo[edge]}
			calls.Go(func() error {
				replies[i], whole[i] = ask(edge, part)
				return nil
			})
		}
		_ = calls.Wait() // a failed call is not whole
		for i, edge := range edges {
			found := replies[i].Sessions.Sessions
			page.Sessions, totals[edge] = append(page.Sessions, found...), max(totals[edge], replies[i].Total)
			if delete(readTo, edge); !whole[i] {
				page.Unreached = append(page.Unreached, edge)
			} else if replies[i].More {
				readTo[edge] = found[len(found)-1].Place()
			}
		}
		// A session that is migrating may be at two edges. The later one has counted the migration.
		slices.SortFunc(page.Sessions, func(a, b audience.Session) int { return 2*byPlace(a, b) + min(max(b.Migrations-a.Migrations, -1), 1) })
		page.Sessions = slices.CompactFunc(page.Sessions, func(a, b audience.Session) bool { return a.ID == b.ID })
		edges = slices.DeleteFunc(slices.Sorted(maps.Keys(readTo)), func(edge string) bool {
			return len(page.Sessions) >= query.Limit && readTo[edge].Compare(page.Sessions[query.Limit-1].Place()) >= 0
		})
	}
	for _, total := range totals {
		page.Total += total
	}
	slices.Sort(page.Unreached)
	more, page.Sessions = len(readTo) > 0 || len(page.Sessions) > query.Limit, page.Sessions[:min(len(page.Sessions), query.Limit)]
	return page, more
}

// expulsion names a session that is to end, and the client that is not to open another. It is zero if there is no such session.
type expulsion struct {
	Session           string // its public ID
	Broadcast, Client string
}

// ending is what has come of an expulsion at one edge.
type ending struct {
	Found bool
	Ended bool // and no backup can take it over
}

func (s *Service) whoseSession(_ context.Context, publicID string) (expulsion, error) {
	if session, found := s.Collector.register.Named(publicID); found {
		return expulsion{publicID, session.Broadcast, token.ClientID(session.Fingerprint)}, nil
	}
	return expulsion{}, nil
}

func (s *Service) expel(ctx context.Context, e expulsion) (ending, error) {
	s.BarClient(e.Broadcast, e.Client)
	session, found := s.Collector.register.Named(e.Session)
	if !found {
		return ending{}, nil
	}
	err := s.EndViewer(ctx, session.Session)
	return ending{Found: err == nil || signal.AsRefusal(err).Reason != signal.NoSession, Ended: err == nil}, nil
}

// EndSession ends a viewer's session at whichever edge has it, and returns once no backup can take it over. Every edge that answers refuses its client.
func (s *Service) EndSession(ctx context.Context, publicID string) error {
	var silent []string
	for _, pause := range []time.Duration{0, betweenEdges} {
		time.Sleep(pause)
		edges := s.Running(fleet.Edge)
		whose := peers.Call(ctx, s.Peers, edges, whoseCall, publicID)
		silent, edges = peers.Silent(edges, whose), slices.Sorted(maps.Keys(whose))
		holder := slices.IndexFunc(edges, func(edge string) bool { return whose[edge].Session != "" })
		if holder < 0 {
			continue
		}
		// The client asks again as soon as its session ends, so the other edges hear first.
		e := whose[edges[holder]]
		peers.Call(ctx, s.Peers, edges, expelCall, expulsion{Broadcast: e.Broadcast, Client: e.Client})
		replies := peers.Call(ctx, s.Peers, edges, expelCall, e)
		unconfirmed := slices.DeleteFunc(slices.Clone(edges), func(edge string) bool {
			reply, answered := replies[edge]
			return reply.Ended || !reply.Found && (answered || whose[edge].Session == "")
		})
		if len(unconfirmed) == 0 && slices.ContainsFunc(edges, func(edge string) bool { return replies[edge].Ended }) {
			return nil
		}
		silent = append(silent, unconfirmed...)
	}
	if slices.Sort(silent); len(silent) > 0 {
		return signal.Refuse(signal.Unavailable, "the session may go on at an edge that has not answered, or that is of release 0.7.1: %.200s", strings.Join(silent, ", "))
	}
	return signal.Refuse(signal.NoSession, "no edge has that session")
}
