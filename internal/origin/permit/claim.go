package permit

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A sender that seems to be its stream's only one takes no permit for each request. Its origin lists the stream in every
// roll call instead, and a voter grants no permit for a stream that is listed. Once the voters that have not
// accepted that claim are too few to make a majority, no other connection of the encoder can be asked under a permit.
//
// Two such connections are kept apart by a shorter lease. A request needs a majority to have accepted the claim within the last round,
// and a voter accepts a later claim only once the earlier one has been silent for a round and a Spacing. That takes three running
// voters. With fewer, the loss of one machine would stop all requests, so the first rule alone applies.

const (
	// ClaimLife is how long a voter's acceptance of a claim counts without being renewed. It outlasts a voter's restart.
	ClaimLife = 30 * time.Second
	// ClaimLapse is how long a claim bars permits after its origin was last heard.
	ClaimLapse = ClaimLife + longestTrip + Spacing
	// claimHandOver is how long it bars another sender without a priority.
	claimHandOver = roundTimeout + Spacing
)

// Claims is all that one peer claims. It replaces that peer's earlier lists.
type Claims struct {
	Peer   uint64                   // names its process
	Number uint64                   // a later list has a higher one
	Bars   map[uint64]time.Duration // by streamKey, from when the list is received
}

// streamKey keeps a list of a thousand claims small.
func streamKey(stream media.StreamID) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(stream.Broadcast + "/" + stream.Stream))
	return hash.Sum64()
}

// claim is one session's claim at its own peer.
type claim struct {
	after    uint64       // the number of the last list without it
	until    mono.Time    // when it stops barring permits; Never until it is withdrawn
	accepted map[int]span // by voter
}

// span is a time in which one voter lets no other connection be asked.
type span struct {
	from, until mono.Time
	votedAt     mono.Time // when the roll call that it last accepted was sent; zero if it only grants nothing to anyone
}

// claim has the peer list a holder's stream from now on.
func (p *Peer) claim(now mono.Time, holder Holder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.claims[holder], p.changedAt = &claim{p.listings, mono.Never, map[int]span{}}, now
}

// withdraw ends a holder's claim, if it has one, at the time until which its last request bars the next.
func (p *Peer) withdraw(now mono.Time, holder Holder, until mono.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.claims[holder]; c != nil {
		c.until, p.changedAt = until, now
	}
}

// holds reports whether the holder may be asked now under its claim. If not, it has the claim renewed.
func (p *Peer) holds(now mono.Time, holder Holder) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	others, running, votes := p.list.Size, p.list.Size, 0
	for _, accepted := range p.claims[holder].accepted {
		if now < accepted.from || accepted.until <= now {
			continue
		}
		if others--; accepted.votedAt == 0 {
			running--
		} else if now.Sub(accepted.votedAt) < roundTimeout {
			votes++
		}
	}
	if others < p.list.Majority() && (running < 3 || votes > running/2) {
		return true
	}
	for to, r := range p.remotes {
		if !r.calling && now.Sub(r.calledAt) >= TickEvery {
			p.callRoll(now, to)
		}
	}
	return false
}

// listClaims returns the list for one roll call.
func (p *Peer) listClaims(now mono.Time) Claims {
	maps.DeleteFunc(p.claims, func(_ Holder, c *claim) bool { return c.until <= now })
	p.listings++
	list := Claims{p.id, p.listings, map[uint64]time.Duration{}}
	for holder, c := range p.claims {
		key := streamKey(holder.Stream)
		list.Bars[key] = max(list.Bars[key], min(c.until, now.Add(ClaimLapse)).Sub(now))
	}
	return list
}

// noteAccepted takes a voter's reply to the list of the given number. A claim counts there once the permits that came before it are over.
func (p *Peer) noteAccepted(now, sentAt mono.Time, voter int, number uint64, reply Reply) {
	records := map[media.StreamID][]Record{}
	for _, record := range reply.Records {
		records[record.Holder.Stream] = append(records[record.Holder.Stream], record)
	}
	until := sentAt.Add(ClaimLife)
	if reply.State == Silent { // it has stopped, and may start again at any moment
		until = now.Add(2 * rollCallEvery)
	}
	for holder, c := range p.claims {
		if number <= c.after {
			continue
		}
		accepted := c.accepted[voter]
		if accepted.votedAt = 0; reply.State == Ready {
			accepted.from, accepted.votedAt = now, sentAt
		} else if accepted.until < now { // it grants nothing now, but cannot tell of a permit that it granted just before
			accepted.from = p.remotes[voter].idleSince.Add(roundTimeout + Spacing)
		}
		for _, record := range records[holder.Stream] {
			// A sender that restarts after its path has died often leaves a request open, which can no longer reach it.
			replaced := holder.succeeds(record.Holder) || record.Holder.Unranked && record.Bars > Spacing
			if record.Holder.Session != holder.Session && !replaced {
				accepted.from = max(accepted.from, now.Add(record.Bars))
			}
		}
		if c.accepted[voter] = (span{accepted.from, max(accepted.until, until), accepted.votedAt}); slices.Contains(reply.Taken, streamKey(holder.Stream)) {
			delete(c.accepted, voter)
		}
	}
}

// heardClaims is a peer's latest list at a voter.
type heardClaims struct {
	Claims
	at    mono.Time
	since map[uint64]mono.Time // when each of its streams was first listed
}

// silent reports whether the peer has missed a roll call. Its claims then bar a sender
// without a priority only for claimHandOver, or one that outlived its origin would go unasked for a ClaimLapse.
func (h heardClaims) silent(now mono.Time) bool { return now.Sub(h.at) >= rollCallEvery+2*TickEvery }

// renewed reports whether the peer was still claiming a stream within claimHandOver. The list may be an older copy from another voter.
func (h heardClaims) renewed(now mono.Time, key uint64) bool {
	return h.Bars[key]-now.Sub(h.at) > ClaimLapse-claimHandOver
}

func (v *voter) keepClaims(now mono.Time, list Claims) {
	last, since := v.claims[list.Peer], map[uint64]mono.Time{}
	if list.Number <= last.Number {
		return
	}
	for key := range list.Bars {
		if since[key] = now; last.renewed(now, key) { // otherwise another may have taken its place
			since[key] = last.since[key]
		}
	}
	v.claims[list.Peer] = heardClaims{list, now, since}
}

// taken lists those of a peer's streams that another has claimed before it, and goes on claiming.
func (v *voter) taken(now mono.Time, peer uint64) (keys []uint64) {
	for _, other := range v.claims {
		for key, since := range v.claims[peer].since {
			if other.renewed(now, key) && cmp.Or(cmp.Compare(other.since[key], since), cmp.Compare(other.Peer, peer)) < 0 {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// claimed returns how long claims bar a holder's permits.
func (v *voter) claimed(now mono.Time, holder Holder) (wait time.Duration) {
	key := streamKey(holder.Stream)
	for _, heard := range v.claims {
		bars := heard.Bars[key]
		if holder.Unranked && heard.silent(now) {
			bars -= ClaimLapse - claimHandOver
		}
		wait = max(wait, bars-now.Sub(heard.at))
	}
	return wait
}

// allClaims returns every peer's list as it stands now, for a voter that is catching up.
func (v *voter) allClaims(now mono.Time) (lists []Claims) {
	for _, heard := range v.claims {
		list := Claims{heard.Peer, heard.Number, map[uint64]time.Duration{}}
		for key, bars := range heard.Bars {
			list.Bars[key] = bars - now.Sub(heard.at)
		}
		lists = append(lists, list)
	}
	return lists
}
