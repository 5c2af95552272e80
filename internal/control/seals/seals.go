// Package seals keeps the keys with which front doors seal tickets, so that a ticket outlasts the secret that signed it.
//
// The keys are random, and only ever in the memory of nodes. So whoever has a secret that has been removed, or a node's disk, cannot make a seal.
package seals

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/token"
)

const (
	// A key seals tickets for useFor, and is kept until the last of them has expired. Voters make the next when half of that is left.
	useFor = token.TicketLife / 2
	// clockSkew is how far ahead the clock of a node that makes a key may be.
	clockSkew = time.Hour
	// exchangeEvery is how often a node gives and takes keys unprompted.
	exchangeEvery = useFor / 72
	// A node asks for the first time as soon as it knows whom, which it checks every firstInterval.
	firstInterval = 100 * time.Millisecond
	// settleTime is how long after one node's prompt the others will have had theirs.
	settleTime = 2 * time.Second
	// A node exchanges with the voters and with so many others, from which voters that have restarted get the keys back.
	others = 2
)

type key struct {
	ID, Secret string
	Until      int64 // its last use for sealing, in seconds since 1970
}

func (k key) left() time.Duration { return time.Until(time.Unix(k.Until, 0)) }

// expires drops at once a key that is to be used for longer than any node would. Whoever had a secret could otherwise leave the fleet sealing with its key for good.
func (k key) expires() time.Time {
	if k.Until > time.Now().Add(useFor+clockSkew).Unix() {
		return time.Now()
	}
	return time.Unix(k.Until, 0).Add(token.TicketLife)
}

var rules = replica.Rules[key]{
	Key:     func(k key) string { return k.ID },
	Merge:   func(k, _ key) key { return k }, // an ID has only one version
	Expires: key.expires,
}

// Keys implements token.Seals.
type Keys struct {
	peers  peers.Peers
	voters func() fleet.Voters
	shared *replica.Shared[key]
	prompt chan struct{}

	choosing sync.Mutex
	inUse    atomic.Pointer[key]
}

// New makes the node answer the others.
func New(p peers.Peers, voters func() fleet.Voters) *Keys {
	return &Keys{peers: p, voters: voters, shared: replica.Share(replica.New(rules), p, "ticket-seals", nil), prompt: make(chan struct{}, 1)}
}

// Current implements token.Seals.
func (k *Keys) Current() (id, secret string) {
	current := k.inUse.Load()
	if current == nil || current.left() <= 0 {
		current = k.newest(0)
		k.inUse.Store(current)
	}
	return current.ID, current.Secret
}

// newest returns a key that can be used for longer than a time, and makes one if it must.
func (k *Keys) newest(life time.Duration) *key {
	k.choosing.Lock()
	defer k.choosing.Unlock()
	newest := slices.MaxFunc(append(k.shared.All(), key{}), func(a, b key) int { return cmp.Compare(a.Until, b.Until) })
	if newest.left() <= life {
		newest = key{ID: rand.Text()[:10], Secret: rand.Text(), Until: time.Now().Add(useFor).Unix()}
		k.shared.Merge(newest)
		k.Prompt()
	}
	return &newest
}

// Find implements token.Seals.
func (k *Keys) Find(id string) (secret string, found bool) {
	known, found := k.shared.Get(id)
	return known.Secret, found
}

// Prompt has the node exchange keys now, as it must when a secret changes.
func (k *Keys) Prompt() {
	select {
	case k.prompt <- struct{}{}:
	default:
	}
}

// Run gives and takes keys until the context ends.
func (k *Keys) Run(ctx context.Context) {
	for pause, met := time.Duration(0), false; ; {
		prompted := false
		select {
		case <-ctx.Done():
			return
		case <-k.prompt:
			prompted = true
		case <-time.After(pause):
		}
		switch met = k.exchange(ctx) || met; {
		case !met:
			pause = firstInterval
		case prompted:
			pause = settleTime
		default:
			pause = exchangeEvery
		}
	}
}

// exchange reports whether another node has answered.
func (k *Keys) exchange(ctx context.Context) bool {
	voters, nodes := k.voters(), map[string]bool{}
	if voters.Self() >= 0 {
		k.newest(useFor / 2)
	}
	for _, voter := range voters {
		nodes[voter.Name] = true
	}
	for _, member := range fleet.Sample(k.peers.Members().Alive, others+1) {
		nodes[member.Name] = true
	}
	var answered atomic.Bool
	var calls sync.WaitGroup
	for node := range nodes {
		if node != "" && node != k.peers.Name {
			calls.Go(func() {
				if k.shared.Pull(ctx, node) {
					answered.Store(true)
					k.shared.Push(ctx, []string{node}, k.shared.All()...)
				}
			})
		}
	}
	calls.Wait()
	return answered.Load()
}
