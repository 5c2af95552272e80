package fleet

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/hashicorp/memberlist"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// A node that is alone tries its seeds soon, and then ever less often.
	firstRetry, lastRetry = 100 * time.Millisecond, time.Second
	// seedsAtOnce bounds the cost of listing the whole fleet as seeds.
	seedsAtOnce = 8
	// complainAfter allows for seeds that are starting too.
	complainAfter = 5 * time.Second
	// healEvery is how often a node considers calling on a member that it has lost.
	healEvery = time.Second
	// seedCallers is about how many nodes of a fleet call on a seed in each round.
	// It reunites halves that started apart, and so have never lost each other.
	seedCallers = 0.2
	// restPerMember spaces out exchanges of the member list, whose cost grows with it.
	restPerMember = 5 * time.Millisecond
)

// reconnect joins the fleet, and mends partitions, which memberlist alone never does.
func (f *Fleet) reconnect(ctx context.Context) {
	complain := rate.Sometimes{Interval: time.Minute}
	began, retry := mono.Now(), firstRetry
	// Even if another node has found this one first: the two may be an island.
	go f.arrive(ctx)
	for pause := retry; sleep(ctx, pause/2+rand.N(pause)); {
		pause = healEvery
		withMajority := f.ReachesMajority()
		if withMajority {
			f.standing.hadMajority.Store(true)
		}
		if len(f.View().Alive) == 1 && len(f.config.Seeds) > 0 || !f.Joined() {
			retry = min(2*retry, lastRetry)
			pause = retry
			go f.arrive(ctx)
			if mono.Now().Sub(began) > complainAfter {
				complain.Do(f.warnAlone)
			}
		} else if !withMajority {
			f.callSeeds(func(last reply) bool { return last != answered })
		}
		if f.Joined() {
			f.reviewProtocol()
		}
		f.reviewParted()
		f.heal()
		f.roster.forget(mono.Now())
	}
}

func (f *Fleet) warnAlone() {
	f.config.Log.Warn("no other node answers; check --join, the firewall, and that all hold the same secret", "join", f.config.Seeds)
}

// callSeeds calls on the seeds whose last reply is wanted, together, and closes a channel as each call ends.
// Stopping at the first that answers would leave islands around the seeds when a whole fleet starts at once.
func (f *Fleet) callSeeds(wanted func(last reply) bool) (calls []<-chan struct{}) {
	for _, i := range rand.Perm(len(f.config.Seeds)) {
		if len(calls) < seedsAtOnce && wanted(reply(f.standing.replies[i].Load())) {
			calls = append(calls, f.callSeed(i))
		}
	}
	return calls
}

func (f *Fleet) callSeed(i int) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		f.standing.replies[i].Store(int32(f.call(f.config.Seeds[i])))
		close(done)
	}()
	return done
}

// heal calls on each lost member about once a round from the fleet as a whole, whatever its size.
func (f *Fleet) heal() {
	view := f.View()
	alive := float64(len(view.Alive))
	if rand.Float64() < float64(len(view.Absent))/alive {
		f.exchange(f.roster.find(Sample(view.Absent, 1)[0].Name).gossip)
	}
	if h := f.standingHearsay(); h != nil { // to learn whether it still stands
		f.exchange(f.roster.find(h.from).gossip)
	}
	if seeds := f.config.Seeds; len(seeds) > 0 && rand.Float64() < seedCallers/alive {
		f.callSeed(rand.N(len(seeds)))
	}
}

// catchUp swaps member lists with nodes whose list differs. Left to
// memberlist, a seed that restarts unnoticed would be alone for half a minute.
func (f *Fleet) catchUp(ctx context.Context) {
	for {
		select {
		case address := <-f.differs:
			<-f.exchange(address)
			sleep(ctx, time.Duration(len(f.View().Alive))*restPerMember)
		case <-ctx.Done():
			return
		}
	}
}

// exchange swaps member lists with one node. The channel yields what came of it; memberlist logs why.
func (f *Fleet) exchange(address string) <-chan reply {
	outcome := make(chan reply, 1)
	go func() {
		switch _, err := f.list.Join([]string{address}); {
		case err == nil:
			outcome <- answered
		case strings.Contains(err.Error(), "no installed keys could decrypt"): // memberlist has no value for it
			outcome <- undeciphered
		default:
			outcome <- failed
		}
	}()
	return outcome
}

// comparer is a memberlist.PingDelegate: each answer to a probe carries a digest of its sender's member list.
type comparer struct{ fleet *Fleet }

func (c comparer) AckPayload() []byte { return c.fleet.View().digest }

func (c comparer) NotifyPingComplete(other *memberlist.Node, _ time.Duration, theirs []byte) {
	c.fleet.roster.answered(other.Name)
	c.fleet.standing.heardAt.Store(int64(mono.Now()))
	if !bytes.Equal(theirs, c.fleet.View().digest) {
		select {
		case c.fleet.differs <- other.Address():
		default:
		}
	}
}

// sleep reports false if the context ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
