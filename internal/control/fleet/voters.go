package fleet

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// The voters are a fixed list of nodes. Gossip cannot tell which side of a split is the larger, because its
// list shrinks on both. A majority of a fixed list can be on one side only.

const (
	// lookUpEvery is how often the voters' host names are resolved, since a name may appear late or move.
	lookUpEvery = 2 * time.Second
	// lookUpTimeout outlasts one retry of the system's resolver.
	lookUpTimeout = 8 * time.Second
)

// Voter is one entry in the list of voters.
type Voter struct {
	Address string // its gossip address, as HOST:PORT
	Name    string // of the member at that address; empty if there is none, or a host name leads to several
	Alive   bool   // gossip reaches it, so it also shares this node's secret and protocol
	Self    bool
}

// Voters is the list of voters at one moment, in an order that is the same at every node with that list.
type Voters []Voter

// Majority reports whether more than half of the voters meet a condition.
func (voters Voters) Majority(meets func(Voter) bool) bool {
	count := 0
	for _, voter := range voters {
		if meets(voter) {
			count++
		}
	}
	return count > len(voters)/2
}

// Self returns this node's place among the voters, or -1.
func (voters Voters) Self() int {
	return slices.IndexFunc(voters, func(voter Voter) bool { return voter.Self })
}

// electorate finds the members behind the voters' addresses.
type electorate struct {
	addresses []string // sorted and distinct; empty if this node is the only voter

	mu       sync.Mutex
	resolved map[string][]string // for an address with a host name, the IP:PORT forms that it last had
	view     *View               // from which voters was worked out
	voters   Voters
	probes   map[string]*probe // by address
}

// probe has the times at which a voter's address was last tried, and last refused a connection.
type probe struct{ sentAt, refusedAt mono.Time }

// isDown reports whether a voter's machine keeps saying that it does not run. One that was seen to stop may have started again beyond a cut,
// so only a recent refusal counts. A connection that the voter has not closed shows that the refusal is a firewall's.
func (f *Fleet) isDown(voter Voter) bool {
	const every = 500 * time.Millisecond
	if member, listed := f.View().Find(voter.Name); voter.Alive && !member.Drained || voter.Self || listed && !member.Drained && f.config.Witness.MayRun(member) {
		return false
	}
	e, now := &f.electorate, mono.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.probes == nil {
		e.probes = map[string]*probe{}
	}
	p := cmp.Or(e.probes[voter.Address], new(probe))
	if e.probes[voter.Address] = p; now.Sub(p.sentAt) >= every {
		p.sentAt = now
		go func() {
			if f.refuses(voter.Address) {
				e.mu.Lock()
				defer e.mu.Unlock()
				p.refusedAt = mono.Now()
			}
		}()
	}
	return now.Sub(p.refusedAt) < 3*every
}

// distinctAddresses spells each address in one way, and sorts them.
func distinctAddresses(addresses []string) (distinct []string) {
	for _, address := range addresses {
		if literal, err := netip.ParseAddrPort(address); err == nil {
			address = netip.AddrPortFrom(literal.Addr().Unmap(), literal.Port()).String()
		}
		distinct = append(distinct, strings.ToLower(address))
	}
	slices.Sort(distinct)
	return slices.Compact(distinct)
}

// Voters returns the voters as they are known now. It is cheap enough to call for every request. The slice must not be changed.
func (f *Fleet) Voters() Voters {
	e, view := &f.electorate, f.View()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.view == view {
		return e.voters
	}
	e.view, e.voters = view, nil
	if len(e.addresses) == 0 {
		e.voters = Voters{{Address: f.Addr(), Name: f.config.Self.Name, Alive: true, Self: true}}
	}
	for _, address := range e.addresses {
		e.voters = append(e.voters, f.identify(view, address))
	}
	return e.voters
}

// VotersOrStandIns is Voters with a live member in place of each whose address answers but names no single member, as behind NAT.
// Members that say that they vote come first. A node may learn from these, but they can confirm nothing.
func (f *Fleet) VotersOrStandIns() Voters {
	voters := f.Voters()
	for i, voter := range voters {
		if voter.Name != "" || !f.reaches(voter) {
			continue
		}
		free := slices.DeleteFunc(slices.Clone(f.View().Alive), func(m Member) bool {
			return slices.ContainsFunc(voters, func(v Voter) bool { return v.Name == m.Name })
		})
		if len(free) > 0 {
			name := free[max(slices.IndexFunc(free, func(m Member) bool { return m.Votes != "" }), 0)].Name
			voters = slices.Clone(voters)
			voters[i] = Voter{Address: voter.Address, Name: name, Alive: true, Self: name == f.config.Self.Name}
		}
	}
	return voters
}

// ReachesMajority reports whether gossip has a majority of the voters alive, this node included if it is one.
// A voter that has just failed counts until gossip gives it up, which takes some seconds.
func (f *Fleet) ReachesMajority() bool {
	return f.Voters().Majority(f.reaches)
}

// VotersID returns a name for the list of voters that is the same at every node which has that list.
func (f *Fleet) VotersID() string { return listID(f.electorate.addresses) }

// listID is the same for all lists of one, because a node without flags does not know by which address others name it.
func listID(addresses []string) string {
	if len(addresses) <= 1 {
		return "one"
	}
	sum := fnv.New64a()
	fmt.Fprint(sum, addresses)
	return fmt.Sprintf("%x", sum.Sum64())
}

// ownVotes returns this node's Member.Votes.
func (f *Fleet) ownVotes() string {
	e, own := &f.electorate, f.config.Advertise.String()
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.addresses) > 0 && !slices.ContainsFunc(e.addresses, func(address string) bool { return e.leadsTo(address, own) }) {
		return ""
	}
	return f.VotersID()
}

func (e *electorate) leadsTo(address, gossip string) bool {
	return address == gossip || slices.Contains(e.resolved[address], gossip)
}

// RivalVoter names a member that votes under another list than this node's, or is empty. Each list could then have a majority of its own.
// One that is known to have stopped no longer counts, once it has been absent for as long as its votes last.
func (f *Fleet) RivalVoter(voteLife time.Duration) string {
	view, voters, id := f.View(), f.Voters(), f.VotersID()
	for _, members := range [][]Member{view.Alive, view.Absent} {
		for _, member := range members {
			rival := member.Votes != "" && (member.Votes != id || len(voters) == 1 && member.Name != voters[0].Name)
			if rival && (!view.IsAbsent(member.Name) || !member.Drained && !f.stoppedFor(member.Name, voteLife)) {
				return member.Name
			}
		}
	}
	return ""
}

// identify finds the member that advertises a voter's address. A live one goes before any that had the address earlier.
func (f *Fleet) identify(view *View, address string) Voter {
	for _, members := range [][]Member{view.Alive, view.Absent} {
		var names []string
		for _, member := range members {
			if f.electorate.leadsTo(address, f.roster.find(member.Name).gossip) {
				names = append(names, member.Name)
			}
		}
		if len(names) > 1 {
			break
		}
		if len(names) == 1 {
			return Voter{Address: address, Name: names[0], Alive: !view.IsAbsent(names[0]), Self: names[0] == f.config.Self.Name}
		}
	}
	return Voter{Address: address}
}

// followVoterNames keeps the voters' host names resolved until the context ends.
func (f *Fleet) followVoterNames(ctx context.Context) {
	for _, address := range f.electorate.addresses {
		if _, err := netip.ParseAddrPort(address); err == nil {
			continue
		}
		go func() {
			for running := true; running; running = sleep(ctx, lookUpEvery) {
				before := f.ownVotes()
				if f.electorate.lookUp(ctx, address, f.config.Advertise.Addr()); f.ownVotes() != before {
					_ = f.list.UpdateNode(lookUpEvery) // it fails only in waiting for the news to leave
				}
			}
		}()
	}
}

// lookUp resolves one address. If that fails, the last answer stands.
func (e *electorate) lookUp(ctx context.Context, address string, own netip.Addr) {
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(address) // the flag's parser has checked it
	found, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return
	}
	found = asOthersFind(host, found, own)
	for i, ip := range found {
		found[i] = net.JoinHostPort(ip, port)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.resolved[address], e.view = found, nil
}

// asOthersFind adds the node's own address to those of its machine's name. Debian's hosts file gives that name a loopback address, which no other machine gets.
func asOthersFind(host string, found []string, own netip.Addr) []string {
	isLoopback := func(ip string) bool { return net.ParseIP(ip).IsLoopback() }
	if host != "localhost" && own.IsValid() && !own.IsLoopback() && slices.ContainsFunc(found, isLoopback) {
		return append(found, own.String())
	}
	return found
}
