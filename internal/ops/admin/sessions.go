package admin

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/base/mono"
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
	whoseCall    rpc.Method[string, whereabouts]         = "whose-session"
	expelCall    rpc.Method[expulsion, ending]           = "expel"

	// inspectWithin is how long an edge waits for its shards to describe their viewers.
	inspectWithin = 500 * time.Millisecond
	// betweenEdges is longer than a session that is being handed over is at neither edge.
	betweenEdges = 500 * time.Millisecond
	// longestTakeover is longer than backups take to win a dead edge's sessions, which no edge lists meanwhile.
	longestTakeover = 3 * time.Second
	// shortestLife is the least time in which an edge's process can start, get a session with a backup, and be replaced.
	shortestLife = time.Second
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
	Paged bool           // always true. Without it, release 0.8.0 would take the reply for all of the edge's oldest sessions
	More  bool           // it has others after these
	Ended map[string]int `codec:",omitempty"` // as in audience.Found
	Age   time.Duration  `codec:",omitempty"` // of its process; zero from release 0.8.0
}

// newlyStarted returns the edges whose earlier processes may have sessions that an older edge is about to take over. A zero age is a great one.
func newlyStarted(ages map[string]time.Duration) (edges []string) {
	var oldest time.Duration
	for _, age := range ages {
		oldest = max(oldest, cmp.Or(age, math.MaxInt64))
	}
	for edge, age := range ages {
		if age > 0 && age < min(longestTakeover, oldest-shortestLife) {
			edges = append(edges, edge)
		}
	}
	return edges
}

// age is never zero.
func (c *Collector) age() time.Duration { return mono.Now().Sub(c.startedAt) + 1 }

func (c *Collector) findSessions(ctx context.Context, query SessionQuery) (foundSessions, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectWithin)
	defer cancel()
	age := c.age()
	found := c.register.Find(ctx, query.After, query.Limit, query.matches)
	return foundSessions{Sessions: status.Sessions{Sessions: found.Sessions, Page: status.Page{Total: found.Total}}, Paged: true, More: found.More, Ended: found.Ended, Age: age}, nil
}

func byPlace(a, b audience.Session) int { return a.Place().Compare(b.Place()) }

// Sessions returns a page of the live sessions at all edges, the oldest first, and whether others follow.
func (c *Collector) Sessions(ctx context.Context, query SessionQuery) (page status.Sessions, more bool) {
	unreached := c.others.Gather(ctx, func(edges []string) []string {
		page, more = mergeSessions(edges, query, func(edge string, query SessionQuery) (found foundSessions, answered bool) {
			found, answered = peers.Call(ctx, c.others, []string{edge}, sessionsCall, query)[edge]
			return found, answered
		})
		return page.Unreached
	}, fleet.Edge)
	page.Unreached = unreached
	return page, more
}

// mergeSessions asks each edge for a little over its share of a page, and then asks those for more that may have any before the page's end.
// So a page costs a few times its own size, and not that of a page from each edge.
func mergeSessions(edges []string, query SessionQuery, ask func(string, SessionQuery) (foundSessions, bool)) (page status.Sessions, more bool) {
	const spare = 8
	page = status.Sessions{Sessions: []audience.Session{}, Page: status.Page{Unreached: []string{}}}
	readTo, totals := map[string]audience.Place{}, map[string]int{} // the first has the edges with more
	ended, ages := map[string]int{}, map[string]time.Duration{}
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
			if _, known := ages[edge]; !known && whole[i] {
				ages[edge] = replies[i].Age
			}
			for id, migrations := range replies[i].Ended {
				ended[id] = max(ended[id], migrations)
			}
			if delete(readTo, edge); !whole[i] {
				page.Unreached = append(page.Unreached, edge)
			} else if replies[i].More {
				readTo[edge] = found[len(found)-1].Place()
			}
		}
		// A session that is migrating may be at two edges. The later one has counted the migration.
		slices.SortFunc(page.Sessions, func(a, b audience.Session) int { return 2*byPlace(a, b) + min(max(b.Migrations-a.Migrations, -1), 1) })
		page.Sessions = slices.CompactFunc(page.Sessions, func(a, b audience.Session) bool { return a.ID == b.ID })
		page.Sessions = slices.DeleteFunc(page.Sessions, func(s audience.Session) bool { return s.Migrations < ended[s.ID] })
		edges = slices.DeleteFunc(slices.Sorted(maps.Keys(readTo)), func(edge string) bool {
			return len(page.Sessions) >= query.Limit && readTo[edge].Compare(page.Sessions[query.Limit-1].Place()) >= 0
		})
	}
	for _, total := range totals {
		page.Total += total
	}
	page.Unreached = peers.Union(page.Unreached, newlyStarted(ages))
	more, page.Sessions = len(readTo) > 0 || len(page.Sessions) > query.Limit, page.Sessions[:min(len(page.Sessions), query.Limit)]
	if !more && query.After == (audience.Place{}) { // the edges' totals may have a migrating session twice, or not at all
		page.Total = len(page.Sessions)
	}
	return page, more
}

// expulsion names a session that is to end, and the client that is not to open another.
type expulsion struct {
	Session           string // its public ID
	Broadcast, Client string
}

// whereabouts is an edge's word on a session. It names none if the edge lacks it.
type whereabouts struct {
	Session, Broadcast, Client string        // as in expulsion
	Age                        time.Duration `codec:",omitempty"` // as in foundSessions
}

// ending is what has come of an expulsion at one edge.
type ending struct {
	Found bool
	Ended bool // and no backup can take it over
}

func (s *Service) whoseSession(_ context.Context, publicID string) (whereabouts, error) {
	reply := whereabouts{Age: s.Collector.age()}
	if session, found := s.Collector.register.Named(publicID); found {
		reply.Session, reply.Broadcast, reply.Client = publicID, session.Broadcast, token.ClientID(session.Fingerprint)
	}
	return reply, nil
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
		var whose map[string]whereabouts
		whose, silent = peers.GatherCall(ctx, s.Peers, whoseCall, publicID, fleet.Edge)
		edges := slices.Sorted(maps.Keys(whose))
		holder := slices.IndexFunc(edges, func(edge string) bool { return whose[edge].Session != "" })
		if holder < 0 {
			ages := map[string]time.Duration{}
			for edge, reply := range whose {
				ages[edge] = reply.Age
			}
			silent = append(silent, newlyStarted(ages)...)
			continue
		}
		// The client asks again as soon as its session ends, so the other edges hear first.
		e := expulsion{publicID, whose[edges[holder]].Broadcast, whose[edges[holder]].Client}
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
		return signal.Refuse(signal.Unavailable, "the session may go on, since these nodes have not answered: %.200s", strings.Join(silent, ", "))
	}
	return signal.Refuse(signal.NoSession, "no edge has that session")
}
