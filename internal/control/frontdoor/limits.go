package frontdoor

import (
	"net/netip"
	"sync"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/signal"
)

// Viewers are limited by requests under way, not by rate. A stadium's viewers
// share one address and arrive together, so any rate low enough to matter would
// refuse them; but honest requests are quick, and only slow ones pile up.
const (
	// maxUnderWay is 6,000 joins a second at one door, each waiting out two hedges, and a third more.
	maxUnderWay = 4096
	// maxPerAddress keeps a quarter of the door for everyone else.
	maxPerAddress = maxUnderWay * 3 / 4
	// A node that hangs holds every request about its sessions, and all its viewers say goodbye as they move. Those
	// leave half of the door to offers, and no one node takes over a quarter of their share.
	maxSessionCalls, maxSessionCallsPerNode = maxUnderWay / 2, maxUnderWay / 8
	// Senders are few, and every one that connects is carried by every node.
	publishesPerSecond, publishBurst = 50, 200
	// Those that publish again add no stream, and all of an origin's come within seconds when it drains or fails.
	// The burst is all that one origin can have.
	resumesPerSecond, resumeBurst = 100, 1024
)

type limits struct {
	publishes, resumes *rate.Limiter

	mu           sync.Mutex
	underWay     int
	byAddress    map[netip.Addr]int
	sessionCalls int
	byNode       map[string]int
}

func newLimits() *limits {
	return &limits{
		publishes: rate.NewLimiter(publishesPerSecond, publishBurst), resumes: rate.NewLimiter(resumesPerSecond, resumeBurst),
		byAddress: map[netip.Addr]int{}, byNode: map[string]int{},
	}
}

// enter counts a request until leave is called.
func (l *limits) enter(remote string) (leave func(), err error) {
	address := subscriber(remote)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byAddress[address] >= maxPerAddress {
		return nil, signal.Refuse(signal.RateLimited, "too many requests from your address are under way")
	}
	if l.underWay >= maxUnderWay {
		return nil, signal.Refuse(signal.Busy, "this front door is busy; try another")
	}
	l.underWay++
	l.byAddress[address]++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.underWay--
		if l.byAddress[address]--; l.byAddress[address] == 0 {
			delete(l.byAddress, address)
		}
	}, nil
}

// call counts a call to the node that holds a session, until leave is called.
func (l *limits) call(node string) (leave func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sessionCalls >= maxSessionCalls || l.byNode[node] >= maxSessionCallsPerNode {
		return nil, signal.Refuse(signal.Busy, "too many requests about sessions are waiting for an answer")
	}
	l.sessionCalls++
	l.byNode[node]++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sessionCalls--
		if l.byNode[node]--; l.byNode[node] == 0 {
			delete(l.byNode, node)
		}
	}, nil
}

func (l *limits) publish(past signal.Past) error {
	if (past.Session == "" || !l.resumes.Allow()) && !l.publishes.Allow() {
		return signal.Refuse(signal.RateLimited, "a front door takes %d publications a second", publishesPerSecond)
	}
	return nil
}

// subscriber returns an IPv4 address, or the /64 that one IPv6 subscriber is given.
func subscriber(remote string) netip.Addr {
	addrPort, _ := netip.ParseAddrPort(remote) // any that are not IP count as one
	address := addrPort.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
