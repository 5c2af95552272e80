package fleet

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/protocol"
)

const (
	// seedPatience is how long a node waits for its other seeds, when those that have answered are as new as it is.
	seedPatience = time.Second
	// heardLife is how long an answer shows that the node still has its fleet's secret. Gossip asks some member every second.
	heardLife = 5 * time.Second
	// foundWithin is how soon a node that starts hears of its fleet, even if it is the only seed.
	foundWithin = 10 * time.Second
)

// standing is what a node has observed of its own place in the fleet (journal/answers-need-a-majority.md).
type standing struct {
	instance    string         // tells this process from any other, whatever its name
	replies     []atomic.Int32 // each seed's last reply
	heardAt     atomic.Int64   // when another member was last heard; zero if none has been
	called      atomic.Bool
	joined      atomic.Bool
	hadMajority atomic.Bool // at some time since it started
	drained     atomic.Bool
	startedAt   mono.Time
	misfit      atomic.Bool // as it started, it found a fleet with which it shares no protocol
	fits        atomic.Bool // it has found one with which it does
}

func (s *standing) met() bool { return s.heardAt.Load() != 0 }

func (s *standing) noteOtherProtocol() {
	if mono.Now().Sub(s.startedAt) < foundWithin {
		s.misfit.Store(true)
	}
}

// count returns how many seeds last gave a reply.
func (s *standing) count(wanted reply) (seeds int) {
	for i := range s.replies {
		if reply(s.replies[i].Load()) == wanted {
			seeds++
		}
	}
	return seeds
}

// Joined reports whether the view has been the whole fleet's. It has if the node has no seed but itself.
func (f *Fleet) Joined() bool { return f.standing.joined.Load() }

// Called reports whether the seeds have had their first chance to answer.
func (f *Fleet) Called() bool { return f.standing.called.Load() }

// Alone reports whether the node has met no other, and has no seed worth waiting for. A fleet may still call it, or be behind a firewall.
func (f *Fleet) Alone() bool {
	s := &f.standing
	return !s.met() && (f.Joined() || s.count(answered)+s.count(refused) == len(s.replies))
}

// reaches reports whether the node is in touch with a voter. A seed whose address names no single member, as behind NAT, counts if it answered its last call.
func (f *Fleet) reaches(voter Voter) bool {
	return voter.Alive || voter.Name == "" && f.lastReply(voter) == answered
}

// AccountsForMajority reports whether the node reaches a majority of the voters, or has itself seen them stop. The rest of the fleet
// cannot then be running without it. A refused connection does not show that a voter has stopped, since a firewall may have refused it.
func (f *Fleet) AccountsForMajority() bool {
	return f.Voters().Majority(func(voter Voter) bool { return f.reaches(voter) || f.sawStop(voter) })
}

// HasStrangers reports whether the fleet has a voter or an origin that this node has never met, or has forgotten, and that may be running.
func (f *Fleet) HasStrangers() bool {
	_, hidden := f.HiddenOrigin()
	return hidden || slices.ContainsFunc(f.Voters(), func(voter Voter) bool { return voter.Name == "" && !f.reaches(voter) && !f.isDown(voter) })
}

// GrantsNothing reports whether a voter that takes no calls is known to take nobody's: it has stopped, or its address names no single member.
func (f *Fleet) GrantsNothing(voter Voter) bool {
	return voter.Name == "" && f.reaches(voter) || f.isDown(voter)
}

// sawStop reports whether the node has itself seen a voter stop.
func (f *Fleet) sawStop(voter Voter) bool {
	member, listed := f.View().Find(voter.Name)
	return listed && f.config.Witness.Met(member) && !f.config.Witness.MayRun(member)
}

// HasFleetsSecret reports whether a token that this node cannot verify is known not to be its fleet's.
// The list of members is not enough, since a node that has been paused through a rotation wakes with the old one.
func (f *Fleet) HasFleetsSecret() bool {
	return f.ReachesMajority() && (len(f.View().Alive) == 1 || mono.Now().Sub(mono.Time(f.standing.heardAt.Load())) < heardLife)
}

// Foreign reports whether the node should stay out of service for its secret. That is so if a majority of
// the voters answers under another, or if a seed does and no node shares its own. One that has been with the majority stays in service.
func (f *Fleet) Foreign() bool {
	s := &f.standing
	return !s.hadMajority.Load() && s.count(undeciphered) > 0 &&
		(!s.met() || f.Voters().Majority(func(voter Voter) bool { return !voter.Alive && f.lastReply(voter) == undeciphered }))
}

// lastReply returns failed for a voter that is no seed.
func (f *Fleet) lastReply(voter Voter) reply {
	if i, found := slices.BinarySearch(f.config.Seeds, voter.Address); found {
		return reply(f.standing.replies[i].Load())
	}
	return failed
}

// Contested reports whether gossip has another node of this one's name alive.
func (f *Fleet) Contested() bool {
	view := f.View()
	return slices.ContainsFunc(view.Namesakes(f.config.Self.Name), func(m Member) bool { return !view.IsAbsent(m.Name) })
}

// arrive calls on the seeds. The node has joined if all of them answer, or if one that is another node does and the rest have had their time.
func (f *Fleet) arrive(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	for _, done := range f.callSeeds(func(reply) bool { return true }) {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	if s := &f.standing; s.met() || s.count(answered) == len(s.replies) {
		s.joined.Store(true)
	}
	f.standing.called.Store(true)
}

// greeting goes with each member list that a node sends.
type greeting struct {
	Instance string         `json:"i"`
	Protocol protocol.Range `json:"c"` // the versions that all its live members speak
	Joined   bool           `json:"j"`
	Alias    string         `json:"a"`
	Origins  []string       `json:"o"` // that may have senders

	Absent      []absence `json:"b,omitempty"`
	Revocations bool      `json:"r,omitempty"` // it has heard that rumour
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

func (delegate) GetBroadcasts(int, int) [][]byte { return nil }

func (d delegate) LocalState(bool) []byte {
	f := d.fleet
	state, _ := json.Marshal(greeting{ // it cannot fail
		Instance: f.standing.instance, Protocol: f.config.Protocol.Common(), Joined: f.Joined(), Alias: f.config.Self.Alias(), Origins: f.possibleOrigins(),
		Absent: f.roster.absences(mono.Now()), Revocations: f.revocations.Heard(),
	})
	return state
}

func (d delegate) MergeRemoteState(state []byte, _ bool) {
	var other greeting
	s := &d.fleet.standing
	if json.Unmarshal(state, &other) != nil || !other.Protocol.Overlaps(d.fleet.config.Protocol.Common()) {
		s.noteOtherProtocol()
		return
	}
	if other.Instance == s.instance {
		return
	}
	if other.Revocations {
		d.fleet.revocations.Spread()
	}
	d.fleet.roster.hearOf(mono.Now(), other.Absent)
	d.fleet.hear(other.Alias, other.Origins)
	if s.heardAt.Store(int64(mono.Now())); other.Joined {
		s.joined.Store(true)
		s.fits.Store(true)
	}
}
