package messages

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media/timed"
)

// copyCall gives a node copies of streams' timed messages. It replies with its latest serial number for each.
const copyCall rpc.Method[[]timed.Copy, []uint64] = "copy-messages"

// passCall has a keeper make that call to an origin which the caller cannot reach.
const passCall rpc.Method[passRequest, []uint64] = "pass-messages-on"

type passRequest struct {
	To     string
	Copies []timed.Copy
}

const (
	// A call is full with copiesPerCall streams or messages. With one more stream's whole log, it is still under 1 MB.
	copiesPerCall = 256
	// keeperCount nodes that are no origins keep the messages too.
	keeperCount = 2
)

// keepersOf names the nodes that keep the latest messages in case all origins stop. The best are in an origin's zone, and not on its machine.
// The second is in another zone than the first if one there is as fit, since a new sender takes no post until a keeper has answered.
func keepersOf(view *fleet.View) (names []string) {
	origins := view.WithRole(fleet.Origin)
	unfitness := func(member fleet.Member) int {
		switch {
		case slices.ContainsFunc(origins, func(origin fleet.Member) bool { return origin.Link.Addr() == member.Link.Addr() }):
			return 2
		case len(view.InZone(fleet.Origin, member.Zone)) == 0:
			return 1
		}
		return 0
	}
	others := slices.DeleteFunc(slices.Clone(view.Alive), func(member fleet.Member) bool { return member.Has(fleet.Origin) || member.Drained })
	slices.SortFunc(others, func(a, b fleet.Member) int { return cmp.Or(unfitness(a)-unfitness(b), cmp.Compare(a.Name, b.Name)) })
	if len(others) >= keeperCount {
		if i := slices.IndexFunc(others, func(m fleet.Member) bool { return m.Zone != others[0].Zone && unfitness(m) == unfitness(others[1]) }); i > 0 {
			others[1] = others[i]
		}
	}
	for _, member := range others[:min(len(others), keeperCount)] {
		names = append(names, member.Name)
	}
	return names
}

// giveToKeepers takes the copy of a message that the node's door is about to confirm, and that so many origins have.
// If those are too few, the door keeps it too. It waits briefly for one keeper.
func (s *Service) giveToKeepers(ctx context.Context, taken timed.Copy, origins int) {
	if s.config.Origin == nil && (origins == 1 || origins < len(s.config.Running(fleet.Origin)) || s.config.MayLackMembers()) {
		s.merge(taken)
	}
	taken.Latest = lastOf(taken).Serial
	keepers := keepersOf(s.config.Members())
	answers, late := peers.Ask(ctx, s.config.Calls, keepers, postLife, copyCall, []timed.Copy{taken}), time.After(roundTrip)
	for range keepers {
		select {
		case answer := <-answers:
			if answer.Err == nil {
				return
			}
		case <-late:
			return
		}
	}
}

func (s *Service) takeCopies(_ context.Context, copies []timed.Copy) (latest []uint64, _ error) {
	for _, theirs := range copies {
		latest = append(latest, s.merge(theirs))
	}
	return latest, nil
}

func (s *Service) passOn(ctx context.Context, r passRequest) ([]uint64, error) {
	return copyCall.Call(ctx, s.config.Calls, r.To, r.Copies)
}

// detoursTo names the nodes that may reach another when this one does not. Only origins need them: a sender there may be next.
func (s *Service) detoursTo(other string) []string {
	view := s.config.Members()
	if s.config.Origin == nil || !slices.ContainsFunc(view.WithRole(fleet.Origin), func(origin fleet.Member) bool { return origin.Name == other }) {
		return nil
	}
	return keepersOf(view)
}

// takers names the nodes whose messages this one keeps up to date.
func (s *Service) takers() []string {
	names := s.config.Running(fleet.Origin)
	if s.config.Origin != nil {
		names = append(names, keepersOf(s.config.Members())...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == s.config.Name })
}

// share brings other nodes' timed messages up to the node's own, until the context ends. It makes no call while there are none.
func (s *Service) share(ctx context.Context) {
	var busy sync.Map // by node, so that a silent one holds up no other
	for ticks := time.Tick(timed.CompareEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		offers := s.store.Offers()
		if len(offers) == 0 {
			continue
		}
		for _, other := range s.takers() {
			if _, calling := busy.LoadOrStore(other, true); !calling {
				go func() {
					defer busy.Delete(other)
					s.copyTo(ctx, other, offers)
				}()
			}
		}
	}
}

// copyTo asks a node what it has of some streams, and sends what it lacks. The next pass makes up for a call that fails.
func (s *Service) copyTo(ctx context.Context, other string, offers []timed.Copy) {
	routes := append([]string{other}, s.detoursTo(other)...)
	send := func(copies []timed.Copy) (latest []uint64) {
		for ; len(routes) > 0; routes = routes[1:] {
			if via := routes[0]; via == other {
				latest = peers.Call(ctx, s.config.Peers, routes[:1], copyCall, copies)[via]
			} else {
				latest = peers.Call(ctx, s.config.Peers, routes[:1], passCall, passRequest{other, copies})[via]
			}
			if latest != nil {
				break
			}
		}
		return latest
	}
	for streams := range slices.Chunk(offers, copiesPerCall) {
		latest := send(streams)
		if len(latest) != len(streams) {
			return
		}
		var lacking []timed.Copy
		messages := 0
		for i, ours := range streams {
			if ours.Messages = s.store.Lacked(ours.Stream, latest[i]); len(ours.Messages) > 0 {
				lacking, messages = append(lacking, ours), messages+len(ours.Messages)
			}
			if messages >= copiesPerCall || messages > 0 && i == len(streams)-1 {
				send(lacking)
				lacking, messages = nil, 0
			}
		}
	}
}
