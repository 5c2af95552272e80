package fleet

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// seedPatience is how long a node waits for its other seeds, when those that have answered are as new as it is.
	seedPatience = time.Second
	// contestLife outlasts a few rounds of heal, each of which finds a conflict again while it stands.
	contestLife = 4 * healEvery
)

// standing is what a node knows of its own place in the fleet.
type standing struct {
	instance    string // tells this process from any other, whatever its name
	called      atomic.Bool
	met         atomic.Bool
	joined      atomic.Bool
	seedsDown   atomic.Bool // each was this node or stopped, at the last call
	drained     atomic.Bool
	contestedAt atomic.Int64
}

// Joined reports whether the view has been the whole fleet's. It has if the node has no seed but itself.
func (f *Fleet) Joined() bool { return f.standing.joined.Load() }

// Called reports whether the seeds have had their first chance to answer.
func (f *Fleet) Called() bool { return f.standing.called.Load() }

// Alone reports whether the node has met no other, and none of its seeds can be running. A fleet may still call it.
func (f *Fleet) Alone() bool {
	return !f.standing.met.Load() && (f.Joined() || f.standing.seedsDown.Load())
}

// Contested reports whether some node has this one's name down for another address.
func (f *Fleet) Contested() bool {
	at := mono.Time(f.standing.contestedAt.Load())
	return at != 0 && mono.Now().Sub(at) < contestLife
}

// NotifyConflict is called by memberlist when two live nodes claim one name.
func (f *Fleet) NotifyConflict(known, other *memberlist.Node) {
	if known.Name == f.config.Self.Name {
		f.standing.contestedAt.Store(int64(mono.Now()))
	}
	if member := (Member{Name: other.Name}); json.Unmarshal(other.Meta, &member) == nil && member.Has(Origin) {
		f.twins.note(other.Name, other.Address())
	}
	f.conflicts.Do(func() {
		f.config.Log.Error("two nodes have the same name; give each its own with --name",
			"name", known.Name, "first", known.Address(), "second", other.Address())
	})
}

// arrive calls on the seeds. The node has joined if all of them answer, or if one that is another node does and the rest have had their time.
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
	if replies[answered] == len(f.config.Seeds) || f.standing.met.Load() {
		f.standing.joined.Store(true)
	}
	f.standing.seedsDown.Store(replies[answered]+replies[refused] == len(f.config.Seeds))
	f.standing.called.Store(true)
}

// greeting goes with each member list that a node sends.
type greeting struct {
	Instance string `json:"i"`
	Protocol string `json:"c"`
	Joined   bool   `json:"j"`
}

// delegate is a memberlist.Delegate. It says who this node is, and hears when another's list has been merged.
type delegate struct{ fleet *Fleet }

func (d delegate) NodeMeta(int) []byte {
	self := d.fleet.config.Self
	self.Drained = d.fleet.standing.drained.Load()
	meta, _ := json.Marshal(self) // Join has shown that it cannot fail
	return meta
}

func (delegate) NotifyMsg([]byte)                {}
func (delegate) GetBroadcasts(int, int) [][]byte { return nil }

func (d delegate) LocalState(bool) []byte {
	state, _ := json.Marshal(greeting{d.fleet.standing.instance, d.fleet.config.Self.Protocol, d.fleet.Joined()}) // it cannot fail
	return state
}

func (d delegate) MergeRemoteState(state []byte, _ bool) {
	var other greeting
	s := &d.fleet.standing
	if json.Unmarshal(state, &other) != nil || other.Instance == s.instance || other.Protocol != d.fleet.config.Self.Protocol {
		return
	}
	if s.met.Store(true); other.Joined {
		s.joined.Store(true)
	}
}
