package revocation

import (
	"context"
	"maps"
	"slices"
	"sync"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
)

// A change goes to each node in two calls, so that one whose disk hangs can still say that it obeys.
const (
	obeyCall rpc.Method[[]Entry, obeyed] = "revocations-obey"
	// storeCall's reply says whether the entries are on the node's disk.
	storeCall rpc.Method[[]Entry, bool] = "revocations-store"
)

// obeyed says that a node refuses the revoked holders of a change, and has ended their sessions.
type obeyed struct {
	InFile   []string  `codec:",omitempty"` // the restored holders that its --revoked-file still has
	Others   []string  `codec:",omitempty"` // the nodes that may be running, as far as it knows
	DiskSets []diskSet `codec:",omitempty"` // which may have been proposed since the change began
}

func (s *Service) obey(_ context.Context, entries []Entry) (reply obeyed, _ error) {
	s.enforce(entries)
	for _, entry := range entries {
		if entry.Restored && s.config.File.Entries()[entry.Key] {
			reply.InFile = append(reply.InFile, entry.Holder)
		}
	}
	if reply.Others, reply.DiskSets = s.config.Roll.running(), s.ownDiskSets(); s.config.Voters().Self() >= 0 {
		reply.Others = append(reply.Others, s.config.Running("")...)
	}
	return reply, nil
}

func (s *Service) store(_ context.Context, entries []Entry) (onDisk bool, _ error) {
	s.enforce(entries)
	return s.save() == nil && s.durable(), nil
}

// enforce returns once the entries' sessions have ended, even if another call has brought the entries first and is still ending them.
func (s *Service) enforce(entries []Entry) {
	s.entries.Merge(entries...)
	s.noteChanged(entries)
}

// round is what came of sending a change, by node.
type round struct {
	called []string
	obeyed map[string]obeyed
	onDisk map[string]bool
}

// spread sends a change to every node that may be running. Gossip is late to tell of one that has just started. But that accepts no token
// until it has read a quorum. So of any majority of that quorum that takes the change, one has either given it to that node, or names the node.
func (s *Service) spread(ctx context.Context, entries []Entry) round {
	r := round{obeyed: map[string]obeyed{}, onDisk: map[string]bool{}}
	for nodes := s.config.Running(""); len(nodes) > 0; nodes = s.uncalled(r) {
		var calls sync.WaitGroup
		calls.Go(func() { maps.Copy(r.obeyed, peers.Call(ctx, s.config.Peers, nodes, obeyCall, entries)) })
		calls.Go(func() { maps.Copy(r.onDisk, peers.Call(ctx, s.config.Peers, nodes, storeCall, entries)) })
		calls.Wait()
		r.called = append(r.called, nodes...)
		slices.Sort(r.called)
	}
	return r
}

// uncalled returns the nodes that keepers have named, and that have not been called. Any other node's roll may lack a drain.
func (s *Service) uncalled(r round) (nodes []string) {
	view := s.config.Members()
	for _, reply := range r.obeyed {
		s.diskSets.Merge(reply.DiskSets...)
	}
	for _, keeper := range s.keepers() {
		for _, node := range r.obeyed[keeper].Others {
			if member, listed := view.Find(node); listed { // the voter may know it by its alias
				node = member.Name
			}
			if _, called := slices.BinarySearch(r.called, node); !called {
				nodes = append(nodes, node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// unreached returns the nodes that have answered neither call.
func (r round) unreached() []string { return peers.Silent(peers.Silent(r.called, r.obeyed), r.onDisk) }

// inFiles returns, for each restored holder, the nodes whose --revoked-file still has it.
func (r round) inFiles() map[string][]string {
	nodes := map[string][]string{}
	for _, node := range r.called {
		for _, holder := range r.obeyed[node].InFile {
			nodes[holder] = append(nodes[holder], node)
		}
	}
	return nodes
}
