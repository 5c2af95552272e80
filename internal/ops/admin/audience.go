package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

const (
	sessionsCall rpc.Method[sessionQuery, status.Sessions] = "sessions"

	// maxSessions is the most that one look-up describes. The edges together send at most about maxGathered.
	maxSessions, maxGathered = 200, 5000
	// inspectWithin is how long an edge waits for its shards to describe their viewers.
	inspectWithin = 500 * time.Millisecond
)

// sessionQuery selects live sessions. An empty field matches all.
type sessionQuery struct {
	Holder    string // as token.Revocation.Key gives it
	Broadcast string
	Limit     int
}

func (q sessionQuery) matches(session audience.Identity) bool {
	return (q.Broadcast == "" || q.Broadcast == session.Broadcast) && (q.Holder == "" || slices.Contains(token.KeysOf(session.Holder), q.Holder))
}

func (c *Collector) findSessions(ctx context.Context, query sessionQuery) (found status.Sessions, _ error) {
	ctx, cancel := context.WithTimeout(ctx, inspectWithin)
	defer cancel()
	found.Sessions, found.Total = c.register.Find(ctx, query.Limit, query.matches)
	return found, nil
}

func parseSessionQuery(r *http.Request) (query sessionQuery, err error) {
	holder := r.URL.Query().Get("holder")
	if query.Broadcast = r.URL.Query().Get("broadcast"); query.Broadcast != "" {
		err = signal.CheckName("broadcast", query.Broadcast)
	} else if holder == "" {
		err = signal.Refuse(signal.BadRequest, "give a holder, a broadcast or both")
	}
	if holder != "" && err == nil {
		who, err := token.ParseRevocation(holder)
		if err != nil {
			return query, signal.Refuse(signal.BadRequest, "holder: %v", err)
		}
		query.Holder = who.Key()
	}
	return query, err
}

// serveSessions looks live sessions up at every edge.
func (c *Collector) serveSessions(w http.ResponseWriter, r *http.Request) {
	query, err := parseSessionQuery(r)
	if err != nil {
		signal.AsRefusal(err).Write(w)
		return
	}
	edges := c.others.Running(fleet.Edge)
	if query.Limit = maxSessions; query.Holder == "" {
		query.Limit = min(maxSessions, 1+maxGathered/max(len(edges), 1))
	}
	replies := peers.Call(r.Context(), c.others, edges, sessionsCall, query)
	all := status.Sessions{Sessions: []audience.Session{}, Unreached: peers.Silent(edges, replies)}
	for _, found := range replies {
		all.Sessions, all.Total = append(all.Sessions, found.Sessions...), all.Total+found.Total
	}
	slices.SortFunc(all.Sessions, func(a, b audience.Session) int { return cmp.Or(a.Started.Compare(b.Started), cmp.Compare(a.ID, b.ID)) })
	all.Sessions = all.Sessions[:min(len(all.Sessions), maxSessions)]
	writeJSON(w, http.StatusOK, all)
}

// serveBroadcast answers with one broadcast's figures and trend.
func (c *Collector) serveBroadcast(w http.ResponseWriter, r *http.Request) {
	switch found, _, err := c.Fleet(r.Context(), audience.Query{Broadcast: r.PathValue("broadcast")}); {
	case err != nil:
		signal.AsRefusal(err).Write(w)
	case len(found) == 0:
		signal.Refuse(signal.NotFound, "nobody has lately tried to watch %.70q", r.PathValue("broadcast")).Write(w)
	default:
		writeJSON(w, http.StatusOK, found[0])
	}
}
