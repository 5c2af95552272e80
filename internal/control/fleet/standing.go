package fleet

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"
)

// seedPatience is how long a node waits for its other seeds, when those that have answered are as new as it is.
const seedPatience = time.Second

// standing is what a node knows of its own place in the fleet.
type standing struct {
	instance  string // tells this process from any other, whatever its name
	called    atomic.Bool
	met       atomic.Bool
	joined    atomic.Bool
	sure      atomic.Bool // that its secret is the one in use
	doubted   atomic.Bool // a seed has at some time answered under another secret
	seedsDown atomic.Bool // each was this node or stopped, at the last call
	foreign   atomic.Bool // one answered that call under another secret
	drained   atomic.Bool
}

// Joined reports whether the view has been the whole fleet's. It has if the node has no seed but itself.
func (f *Fleet) Joined() bool { return f.standing.joined.Load() }

// Called reports whether the seeds have had their first chance to answer.
func (f *Fleet) Called() bool { return f.standing.called.Load() }

// Alone reports whether the node has met no other, and none of its seeds can be running. A fleet may still call it.
func (f *Fleet) Alone() bool {
	return !f.standing.met.Load() && (f.Joined() || f.standing.seedsDown.Load())
}

// Foreign reports whether a seed is running under a secret that this node lacks, and it is not sure of its fleet.
func (f *Fleet) Foreign() bool {
	return f.standing.foreign.Load() && (!f.standing.met.Load() || !f.standing.sure.Load())
}

// Confirm says that the node carries a stream. Its sender's token shows that the node's secret is the one in use.
func (f *Fleet) Confirm() { f.standing.sure.Store(true) }

// Contested reports whether gossip has another node of this one's name alive.
func (f *Fleet) Contested() bool {
	view := f.View()
	return slices.ContainsFunc(view.Namesakes(f.config.Self.Name), func(m Member) bool { return !view.IsAbsent(m.Name) })
}

// arrive calls on the seeds. The node has joined if all of them answer, or if one that is another node does and the rest have had their time.
// Nodes that are all new make no fleet beside a seed with another secret, since that may be of the real one.
// If they make one while it is away, they are not sure of it until every seed answers, or it has a stream.
func (f *Fleet) arrive(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	replies := map[reply]int{}
	for _, call := range f.callSeeds() {
		select {
		case r := <-call:
			replies[r]++
		case <-ctx.Done():
		}
	}
	foreign := replies[undeciphered] > 0
	f.standing.foreign.Store(foreign)
	if foreign {
		f.standing.doubted.Store(true)
	}
	if all := replies[answered] == len(f.config.Seeds); all || f.standing.met.Load() && (!foreign || f.standing.sure.Load()) {
		if all || !f.standing.doubted.Load() {
			f.standing.sure.Store(true)
		}
		f.standing.joined.Store(true)
	}
	f.standing.seedsDown.Store(replies[answered]+replies[refused] == len(f.config.Seeds))
	f.standing.called.Store(true)
}

// greeting goes with each member list that a node sends.
type greeting struct {
	Instance string   `json:"i"`
	Protocol string   `json:"c"`
	Joined   bool     `json:"j"` // and is sure of that fleet
	Alias    string   `json:"a"`
	Origins  []string `json:"o"` // that may have senders
}

// delegate is a memberlist.Delegate. It says who this node is, and hears when another's list has been merged.
type delegate struct{ fleet *Fleet }

func (d delegate) NodeMeta(int) []byte {
	self := d.fleet.config.Self
	self.Drained = d.fleet.standing.drained.Load()
	self.Votes = d.fleet.ownVotes()
	meta, _ := json.Marshal(self) // Join has shown that it cannot fail
	return meta
}

func (delegate) NotifyMsg([]byte)                {}
func (delegate) GetBroadcasts(int, int) [][]byte { return nil }

func (d delegate) LocalState(bool) []byte {
	f := d.fleet
	state, _ := json.Marshal(greeting{f.standing.instance, f.config.Self.Protocol, f.Joined() && f.standing.sure.Load(), f.config.Self.Alias(), f.possibleOrigins()}) // it cannot fail
	return state
}

func (d delegate) MergeRemoteState(state []byte, _ bool) {
	var other greeting
	s := &d.fleet.standing
	if json.Unmarshal(state, &other) != nil || other.Instance == s.instance || other.Protocol != d.fleet.config.Self.Protocol {
		return
	}
	d.fleet.hear(other.Alias, other.Origins)
	if s.met.Store(true); other.Joined {
		s.sure.Store(true)
		s.joined.Store(true)
	}
}
