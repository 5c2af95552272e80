package fleet

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// A node that is silent may be running behind a cut. One whose machine refuses the connection is not running, unless a firewall speaks for it.

// Witness is what tells those two apart.
type Witness interface {
	// Met reports whether it has ever been in touch with a member.
	Met(Member) bool
	// MayRun reports whether it would have seen the member stop, and has not.
	MayRun(Member) bool
}

type noWitness struct{}

func (noWitness) Met(Member) bool    { return true }
func (noWitness) MayRun(Member) bool { return false }

// reply is what came of calling a node.
type reply int

const (
	failed reply = iota
	answered
	refused
	undeciphered // it answered under another secret
)

// call swaps member lists with one node.
func (f *Fleet) call(address string) reply {
	outcome := <-f.exchange(address)
	if outcome == failed && f.refuses(address) {
		return refused
	}
	return outcome
}

// refuses reports whether the machine at a gossip address says that nothing listens there.
func (f *Fleet) refuses(address string) bool {
	conn, err := f.config.Transport.DialTimeout(address, seedPatience)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// Vacated reports whether a node that had a gossip address, and is not listed, has stopped: a live member has the address, or its machine refuses it.
// It waits for the machine's answer.
func (f *Fleet) Vacated(address string) bool {
	return slices.ContainsFunc(f.View().Alive, func(m Member) bool { return f.AddrOf(m.Name) == address }) || f.refuses(address)
}

// A machine's refusal counts for refusalLife. It is asked again in time for a caller who looks twice a second to see no gap.
const refusalLife, probeEvery = time.Second, 400 * time.Millisecond

// Stopped reports whether a member is known to carry no media: it is drained, its machine has just refused a connection, or another member has its address.
// It does not wait for the machine's answer, which a later call gets.
func (f *Fleet) Stopped(name string) bool {
	now, e := mono.Now(), f.roster.find(name)
	if now.Sub(e.probedAt) >= probeEvery {
		f.roster.change(name, func(e *entry) { e.probedAt = now })
		go func() {
			replaced := slices.ContainsFunc(f.View().Alive, func(m Member) bool { return m.Name != name && m.Link == e.Link })
			if replaced || f.refuses(e.gossip) && !f.config.Witness.MayRun(e.Member) {
				f.roster.change(name, func(e *entry) { e.stoppedAt = mono.Now() })
			}
		}()
	}
	return e.Drained || e.stoppedAt != 0 && now.Sub(e.stoppedAt) < refusalLife
}

// stoppedFor reports whether a member has been absent for the given time, and was found to have stopped meanwhile.
func (f *Fleet) stoppedFor(name string, length time.Duration) bool {
	e := f.roster.find(name)
	return e.absentSince != 0 && (e.stoppedAt >= e.absentSince || f.Stopped(name)) && mono.Now().Sub(e.absentSince) >= length
}
