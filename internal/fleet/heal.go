package fleet

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/memberlist"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/mono"
)

const (
	// A node that is alone tries its seeds soon, and then ever less often.
	firstRetry, lastRetry = 100 * time.Millisecond, time.Second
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
	for {
		pause := healEvery
		if len(f.View().Alive) == 1 {
			pause, retry = retry, min(2*retry, lastRetry)
			if !f.joinSeed() && len(f.config.Seeds) > 0 && mono.Now().Sub(began) > 5*time.Second {
				complain.Do(func() {
					f.config.Log.Warn("no other node has answered; check --join, the firewall, and that all hold the same secret", "join", f.config.Seeds)
				})
			}
		}
		f.heal()
		f.roster.forget(mono.Now())
		if !sleep(ctx, pause/2+rand.N(pause)) {
			return
		}
	}
}

// joinSeed tries the seeds in random order, without waiting long for a silent one.
func (f *Fleet) joinSeed() bool {
	for _, i := range rand.Perm(len(f.config.Seeds)) {
		select {
		case <-f.exchange(f.config.Seeds[i]):
		case <-time.After(2 * firstRetry):
		}
		if len(f.View().Alive) > 1 {
			return true
		}
	}
	return false
}

// heal calls on each lost member about once a round from the fleet as a whole, whatever its size.
func (f *Fleet) heal() {
	view := f.View()
	alive := float64(len(view.Alive))
	if rand.Float64() < float64(len(view.Absent))/alive {
		f.exchange(f.roster.gossipAddress(Sample(view.Absent, 1)[0].Name))
	}
	if seeds := f.config.Seeds; len(seeds) > 0 && rand.Float64() < seedCallers/alive {
		f.exchange(seeds[rand.N(len(seeds))])
	}
}

// catchUp shares the member list with nodes that know too few. Left to
// memberlist, a seed that restarts unnoticed would be alone for half a minute.
func (f *Fleet) catchUp(ctx context.Context) {
	for {
		select {
		case address := <-f.behind:
			<-f.exchange(address)
			sleep(ctx, time.Duration(len(f.View().Alive))*restPerMember)
		case <-ctx.Done():
			return
		}
	}
}

// exchange swaps member lists with one node, and closes the channel when it is over.
func (f *Fleet) exchange(address string) <-chan struct{} {
	over := make(chan struct{})
	go func() {
		defer close(over)
		_, _ = f.list.Join([]string{address}) // memberlist logs a failure, and the view shows it
	}()
	return over
}

// headcount is a memberlist.PingDelegate: each answer to a probe says how many members its sender knows.
type headcount struct{ fleet *Fleet }

func (h headcount) AckPayload() []byte {
	return binary.AppendUvarint(nil, uint64(len(h.fleet.View().Alive)))
}

func (h headcount) NotifyPingComplete(other *memberlist.Node, _ time.Duration, payload []byte) {
	if theirs, _ := binary.Uvarint(payload); theirs < uint64(len(h.fleet.View().Alive)) {
		select {
		case h.fleet.behind <- other.Address():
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
