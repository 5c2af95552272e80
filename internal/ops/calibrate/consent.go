package calibrate

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

const (
	// flowsPerReceiver spreads the traffic, since clouds limit each flow, and cards give each to one core.
	flowsPerReceiver = 8
	// requestEvery is how often each flow asks again.
	requestEvery = 100 * time.Millisecond
	// consentLasts runs from the issue of a cookie. It allows for a full queue of 1.5 s, and many lost replies.
	consentLasts = 3 * time.Second
)

// flow is an address that has asked for traffic.
type flow struct {
	id       flowID
	receiver [8]byte
	to       udp.Path
	until    mono.Time // when its consent ends

	latest, sampled counts
}

// consents is the sender's record of who has asked for traffic.
//
// It keeps one rule: a flow gets traffic only within consentLasts of a cookie that was sent to its address, and came back
// from that address in a request that was signed with the cluster secret.
type consents struct {
	keys      keys
	cookieKey []byte // new for each run, so that a recording of another is worthless
	receivers int    // how many are awaited

	state runState
	flags Flags
	flows []*flow // fixed once it is running
}

func newConsents(keys keys, receivers int) *consents {
	return &consents{keys: keys, cookieKey: []byte(rand.Text()), receivers: receivers}
}

func (c *consents) cookie(at mono.Time, to udp.Path, id flowID) cookie {
	return cookie{at, sign(c.cookieKey, fmt.Appendf(nil, "%d %v %x", at, to.Peer, id))}
}

// answer takes a datagram, and returns the reply to it. That is nil for anything but a signed request.
func (c *consents) answer(now mono.Time, from udp.Path, datagram []byte) []byte {
	var r request
	if !c.keys.open(kindRequest, datagram, &r) {
		return nil
	}
	if c.state == waiting {
		c.flows = slices.DeleteFunc(c.flows, func(f *flow) bool { return now >= f.until })
	}
	if now < r.Cookie.IssuedAt.Add(consentLasts) && r.Cookie.Tag.equal(c.cookie(r.Cookie.IssuedAt, from, r.Flow).Tag) {
		c.renew(from, r)
	}
	state := c.state
	if state != waiting && !slices.ContainsFunc(c.flows, func(f *flow) bool { return f.id == r.Flow }) {
		state = taken
	}
	return c.keys.seal(kindReply, reply{Flow: r.Flow, Cookie: c.cookie(now, from, r.Flow), State: state, Flags: c.flags})
}

// renew takes a request whose address has been proved.
func (c *consents) renew(from udp.Path, r request) {
	i := slices.IndexFunc(c.flows, func(f *flow) bool { return f.id == r.Flow })
	if i < 0 && c.state == waiting {
		i, c.flows = len(c.flows), append(c.flows, &flow{id: r.Flow, receiver: r.Receiver, to: from})
	}
	if i < 0 || c.flows[i].to != from || r.Counts.At <= c.flows[i].latest.At {
		return
	}
	f := c.flows[i]
	if f.latest, f.until = r.Counts, r.Cookie.IssuedAt.Add(consentLasts); r.Leaving {
		f.until = 0
	}
	if c.state == waiting {
		f.sampled = f.latest
	}
}

// begin starts the run if enough receivers have asked on all their flows, and reports whether it has.
func (c *consents) begin(now mono.Time) bool {
	var chosen []*flow
	byReceiver := map[[8]byte][]*flow{}
	for _, f := range c.flows {
		if now >= f.until {
			continue
		}
		if byReceiver[f.receiver] = append(byReceiver[f.receiver], f); len(byReceiver[f.receiver]) == flowsPerReceiver {
			chosen = append(chosen, byReceiver[f.receiver]...)
		}
	}
	if wanted := c.receivers * flowsPerReceiver; len(chosen) >= wanted {
		c.state, c.flows = running, chosen[:wanted]
	}
	return c.state == running
}

// lapsing returns the flow whose consent ends first. No traffic is sent to any from then on, since the measurement needs them all.
func (c *consents) lapsing() *flow {
	return slices.MinFunc(c.flows, func(f, g *flow) int { return cmp.Compare(f.until, g.until) })
}

// sample returns what has arrived since its last call. Each flow is timed by its receiver's clock, so a late report adds no error.
func (c *consents) sample() (total sample) {
	for _, f := range c.flows {
		is, was := f.latest, f.sampled
		if span := is.At.Sub(was.At).Seconds(); span > 0 {
			arrived := float64(is.Arrived - was.Arrived)
			total = total.plus(sample{arrived / span, (float64(is.Highest-was.Highest) - arrived) / span, float64(is.Spilt-was.Spilt) / span})
		}
		f.sampled = is
	}
	return total
}
