package revocation

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/rpc"
)

// setSize is the fewest disks with which a change can be confirmed while two are away, and a start can do without one and distrust another.
const setSize = 5

// keepCall has a node take all that the named one has. The reply says whether that is on its disk.
const keepCall rpc.Method[string, bool] = "revocations-keep"

// diskSet is the voters and as many other nodes as make setSize. Its members never change. Another set takes its place instead,
// and a disk that is too old to know of that leads its reader only to disks that do.
type diskSet struct {
	ID     string   `json:"id"`
	Voters string   `json:"voters"` // the ID of the list of voters under which it counts
	Extras []string `json:"extras"` // by their aliases
	Stage  stage    `json:"stage"`
}

// stage only rises. A set leaves one that is in transit once that is confirmed like any change.
type stage int

const (
	proposed  stage = iota // changes must reach its majority
	announced              // every later change will, and its majority is being given the earlier ones
	active                 // its majority has every change, so nodes that start may rely on it
	retiring               // they may no longer, but some may not know that yet
	retired                // its majority knows, so changes can do without it
)

func (s stage) binds() bool     { return s != retired }
func (s stage) trusted() bool   { return s == active }
func (s stage) inTransit() bool { return s != active && s != retired }

func (d diskSet) at(s stage) diskSet {
	d.Stage = max(d.Stage, s)
	return d
}

var diskSetRules = replica.Rules[diskSet]{
	Key:   func(d diskSet) string { return d.ID },
	Merge: func(a, b diskSet) diskSet { return a.at(b.Stage) },
}

// ownDiskSets returns those under this node's list of voters that are not retired, in an order that is the same at every node.
func (s *Service) ownDiskSets() []diskSet {
	list := s.config.VotersID()
	sets := slices.DeleteFunc(s.diskSets.All(), func(d diskSet) bool { return d.Voters != list || !d.Stage.binds() })
	slices.SortFunc(sets, func(a, b diskSet) int { return cmp.Compare(a.ID, b.ID) })
	return sets
}

// distrustOtherDiskSets comes before a change that those under other lists of voters may miss, since the fleet may go back to such a list.
func (s *Service) distrustOtherDiskSets() {
	for _, set := range s.diskSets.All() {
		if set.Voters != s.config.VotersID() {
			s.diskSets.Merge(set.at(retiring))
		}
	}
}

func (s *Service) keep(ctx context.Context, from string) (onDisk bool, _ error) {
	_, answered := s.fetch(ctx, from)
	return answered && s.save() == nil && s.durable(), nil
}

// TendDiskSets has the first voter that is alive keep one diskSet active, until the context ends. It is safe for several to do so at once.
func (s *Service) TendDiskSets(ctx context.Context) {
	t := tender{Service: s, missedSince: map[string]time.Time{}}
	for sleep(ctx, followInterval) {
		voters := s.config.Voters()
		first := slices.IndexFunc(voters, func(v fleet.Voter) bool { return v.Alive })
		for progress := first >= 0 && voters[first].Self && s.caughtUp() && s.InUse(); progress; {
			progress = t.step(ctx)
		}
	}
}

type tender struct {
	*Service
	missedSince map[string]time.Time // by the alias of an extra that is away
	confirmed   uint64               // the latest change to the sets that is
}

// step takes the sets one stage towards those that are wanted, and reports whether it has.
func (t *tender) step(ctx context.Context) bool {
	if len(t.plan()) == 0 && t.confirmed == t.diskSets.Version().Changes {
		return false
	}
	before := t.ownDiskSets() // the reading must follow the announcement
	if pages, current := t.read(ctx); !current || !t.confirmedBy(func(node string) bool { return pages[node].Durable }) {
		return false
	}
	t.diskSets.Merge(t.plan()...)
	sets, changes := t.ownDiskSets(), t.diskSets.Version().Changes
	onDisk := peers.Call(ctx, t.config.Peers, t.keepers(), keepCall, t.config.Name)
	if !t.confirmedBy(func(node string) bool { return onDisk[node] }) {
		return false
	}
	if !slices.ContainsFunc(sets, func(d diskSet) bool { return d.Stage.inTransit() }) {
		t.confirmed = changes
	}
	for _, set := range sets {
		known := slices.ContainsFunc(before, func(d diskSet) bool { return d.ID == set.ID && d.Stage == set.Stage })
		if set.Stage.inTransit() && (known || set.Stage != announced) {
			t.diskSets.Merge(set.at(set.Stage + 1))
		}
	}
	return true
}

// plan returns the sets to propose or to retire. An active one stays until its successor is active.
func (t *tender) plan() (changes []diskSet) {
	sets := slices.DeleteFunc(t.ownDiskSets(), func(d diskSet) bool { return d.Stage > active })
	extras, wanted := t.chooseExtras(sets)
	chosen := slices.IndexFunc(sets, func(d diskSet) bool { return wanted && slices.Equal(d.Extras, extras) })
	for i, set := range sets {
		if i != chosen && (!wanted || set.Stage != active || chosen >= 0 && sets[chosen].Stage == active) {
			changes = append(changes, set.at(retiring))
		}
	}
	if wanted && chosen < 0 {
		changes = append(changes, diskSet{ID: rand.Text(), Voters: t.config.VotersID(), Extras: extras})
	}
	return changes
}

// chooseExtras returns the aliases of the nodes that should make up a set with the voters, or false if the fleet should have none.
// The voters alone must be a set's majority, or nobody could be revoked after the fleet had shrunk.
func (t *tender) chooseExtras(sets []diskSet) (extras []string, wanted bool) {
	view, voters := t.config.Members(), voterQuorum(t.config.Voters())
	if len(voters) <= setSize/2 || len(voters) >= setSize {
		return nil, false
	}
	fit := func(m fleet.Member) bool {
		return m.KeepsState && !m.Drained && !view.IsAbsent(m.Name) && !slices.Contains(voters, m.Name)
	}
	missedSince := map[string]time.Time{}
	for _, set := range sets {
		for _, alias := range set.Extras {
			if member, _ := view.Find(alias); !fit(member) {
				missedSince[alias] = cmp.Or(t.missedSince[alias], time.Now())
			}
			if since, missed := missedSince[alias]; (!missed || time.Since(since) < replaceAfter) && !slices.Contains(extras, alias) {
				extras = append(extras, alias)
			}
		}
	}
	t.missedSince, extras = missedSince, extras[:min(len(extras), setSize-len(voters))]
	fill := func(extras []string) []string {
		for len(voters)+len(extras) < setSize {
			free := slices.DeleteFunc(slices.Clone(view.Alive), func(m fleet.Member) bool { return !fit(m) || slices.Contains(extras, m.Alias()) })
			if len(free) == 0 {
				return nil
			}
			extras = append(extras, safest(view, free, slices.Concat(voters, extras)).Alias())
		}
		return slices.Sorted(slices.Values(extras))
	}
	// Members stay, unless the loss of one zone would take fewer of another set.
	inOneZone := func(extras []string) (most int) {
		for _, count := range countByZone(view, slices.Concat(voters, extras)) {
			most = max(most, count)
		}
		return most
	}
	if extras = fill(extras); extras == nil {
		return nil, false
	}
	if fresh := fill(nil); fresh != nil && inOneZone(fresh) < inOneZone(extras) {
		return fresh, true
	}
	return extras, true
}

func countByZone(view *fleet.View, members []string) map[string]int {
	inZone := map[string]int{}
	for _, name := range members {
		if member, listed := view.Find(name); listed {
			inZone[member.Zone]++
		}
	}
	return inZone
}

// safest returns the node that is least likely to go with a set's other members, or when the fleet shrinks.
func safest(view *fleet.View, free []fleet.Member, members []string) fleet.Member {
	inZone := countByZone(view, members)
	tier := func(m fleet.Member) int {
		return slices.IndexFunc([]fleet.Role{fleet.Relay, fleet.Origin}, m.Has)
	}
	return slices.MinFunc(free, func(a, b fleet.Member) int {
		return cmp.Or(cmp.Compare(inZone[a.Zone], inZone[b.Zone]), cmp.Compare(tier(b), tier(a)))
	})
}
