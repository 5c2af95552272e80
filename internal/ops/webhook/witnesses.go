package webhook

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
)

// While an origin is silent, a stream that no other has may be on air there. Nodes that serve viewers must then confirm its end.

const (
	// NotLiveCall asks an edge or a packager which of some streams it would tell a viewer are not live.
	NotLiveCall rpc.Method[[]media.StreamID, []media.StreamID] = "not-live"
	// GoneCall asks one whether it takes all of some origins for dead, and sees no sign of a split.
	GoneCall rpc.Method[[]string, bool] = "origins-gone"

	// witnessCount nodes are asked to confirm an end.
	witnessCount = 3
	// givenUpWithin is how long after an origin gossip may give up the packagers that went with it.
	givenUpWithin = 30 * time.Second
)

// contact is when an origin or a packager was last known to be there.
type contact struct{ answeredAt, aliveAt time.Time }

// noteContacts takes the origins that have answered a round, and the nodes that gossip has alive.
func (s *Service) noteContacts(found survey) {
	contacts, view := map[string]contact{}, s.config.Members()
	for _, name := range slices.Concat(s.config.Running(fleet.Origin), s.config.Running(fleet.Packager)) {
		c := s.contacts[name]
		if _, answered := found.reports[name]; answered {
			c.answeredAt = found.began
		}
		if _, met := view.Find(name); met && !view.IsAbsent(name) {
			c.aliveAt = found.began
		}
		contacts[name] = c
	}
	s.contacts = contacts
}

// askWitnesses asks about the streams that are missing from a round's reports, and about the origins that gave none.
func (s *Service) askWitnesses(ctx context.Context, found *survey, silent []string) {
	s.mu.Lock()
	missing := s.tracker.missing(time.Now())
	s.mu.Unlock()
	if len(missing) == 0 {
		return
	}
	alive := s.config.Members().Alive
	for _, m := range alive {
		if slices.Contains(silent, m.Name) {
			found.cutOff = append(found.cutOff, m.Name)
		}
	}
	asked := witnesses(alive)
	var gone map[string]bool
	var parted bool
	var others sync.WaitGroup
	others.Go(func() { gone = peers.Call(ctx, s.config.Peers, asked, GoneCall, silent) })
	others.Go(func() { parted = s.packagerWentWith(ctx, silent) })
	notLive := peers.Call(ctx, s.config.Peers, asked, NotLiveCall, missing[:min(len(missing), pageEvents)])
	if others.Wait(); parted {
		s.partedAt = time.Now()
	}
	if time.Since(s.partedAt) < endGrace { // as a split heals, the packager may be back before the origin
		return
	}
	found.notLive = slices.Concat(slices.Collect(maps.Values(notLive))...)
	found.silentGone = slices.Contains(slices.Collect(maps.Values(gone)), true)
	found.othersGone = found.silentGone && s.config.KnowsFleet()
}

// witnesses returns the names of a few edges, or if there are none, of a few packagers.
func witnesses(alive []fleet.Member) (names []string) {
	for _, role := range []fleet.Role{fleet.Edge, fleet.Packager} {
		for _, m := range fleet.Sample(slices.DeleteFunc(slices.Clone(alive), func(m fleet.Member) bool { return !m.Has(role) }), witnessCount) {
			names = append(names, m.Name)
		}
		if len(names) > 0 {
			break
		}
	}
	return names
}

// packagerWentWith reports whether a packager fell silent at about the same time as one of some origins, and both may be running.
// It may then be serving that origin's streams beyond a split. Witnesses know that only of edges.
func (s *Service) packagerWentWith(ctx context.Context, silent []string) bool {
	silent = slices.DeleteFunc(slices.Clone(silent), s.config.Fleet.Stopped)
	suspects := slices.DeleteFunc(s.config.Running(fleet.Packager), func(packager string) bool {
		aliveAt := s.contacts[packager].aliveAt
		return !slices.ContainsFunc(silent, func(origin string) bool {
			c := s.contacts[origin]
			return !aliveAt.Before(c.answeredAt) && aliveAt.Sub(c.aliveAt) < givenUpWithin
		})
	})
	unheard := peers.Silent(suspects, peers.Call(ctx, s.config.Peers, suspects, GoneCall, nil))
	return len(slices.DeleteFunc(unheard, s.config.Fleet.Stopped)) > 0
}
