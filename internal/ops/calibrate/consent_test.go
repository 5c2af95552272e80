package calibrate

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

var ours, theirs = keys{[]byte("the cluster's key")}, keys{[]byte("another key")}

func address(machine byte, port int) udp.Path {
	return udp.Path{Peer: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, machine}), uint16(1000+port))}
}

// asker is one flow of a receiver.
type asker struct {
	from    udp.Path
	request request
	state   runState
}

func newAskers(machine byte) (askers []*asker) {
	for i := range flowsPerReceiver {
		askers = append(askers, &asker{from: address(machine, i), request: request{Receiver: [8]byte{machine}, Flow: flowID{machine, byte(i)}}})
	}
	return askers
}

func (a *asker) datagram(now mono.Time, k keys) []byte {
	a.request.Counts.At = max(now, a.request.Counts.At+1)
	return k.seal(kindRequest, a.request)
}

func (a *asker) hear(datagram []byte) {
	if got := new(reply); ours.open(kindReply, datagram, got) {
		a.request.Cookie, a.state = got.Cookie, got.State
	}
}

func exchange(c *consents, now mono.Time, askers []*asker, rounds int) {
	for range rounds {
		for _, a := range askers {
			a.hear(c.answer(now, a.from, a.datagram(now, ours)))
		}
	}
}

// Requests are replayed, altered, reflected and given false sources, while the true receiver now and then falls silent or deaf.
func TestOnlyAnAddressThatHasJustProvedItselfGetsTraffic(t *testing.T) {
	began := 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, earlier, askers := newConsents(ours, 1), newConsents(ours, 1), newAskers(1)
		exchange(earlier, mono.Start, askers, 1) // their first cookies are another run's
		heardAt, provedAt := map[udp.Path]mono.Time{}, map[udp.Path]mono.Time{}
		var recorded [][]byte
		mood := 0
		for now := mono.Start; now < mono.Start.Add(20*time.Second); now = now.Add(20 * time.Millisecond) {
			const honest, deaf, silent = 0, 1, 2
			if now.Sub(mono.Start)%(4*time.Second) == 0 {
				mood = random.IntN(silent + 1)
			}
			a := askers[random.IntN(len(askers))]
			if datagram := a.datagram(now, ours); mood != silent {
				c.answer(now, address(2, int(a.request.Flow[1])), datagram) // a copy with a false source overtakes it
				answer := c.answer(now, a.from, datagram)
				if len(answer) > len(datagram) {
					t.Fatalf("a request of %d bytes draws %d", len(datagram), len(answer))
				}
				if recorded, provedAt[a.from] = append(recorded, datagram, answer), heardAt[a.from]; mood == honest {
					a.hear(answer)
					heardAt[a.from] = now
				}
			}
			altered := a.datagram(now, ours)
			altered[random.IntN(len(altered))] ^= 1 << random.IntN(8)
			for _, forged := range [][]byte{altered, altered[:random.IntN(len(altered))], a.datagram(now, theirs), ours.seal(kindReply, a.request)} {
				if c.answer(now, a.from, forged) != nil {
					t.Fatalf("seed %d: %x is answered", seed, forged)
				}
			}
			if len(recorded) > 0 {
				c.answer(now, address(byte(1+random.IntN(2)), random.IntN(2*flowsPerReceiver)), recorded[random.IntN(len(recorded))])
			}
			if c.state == waiting && c.begin(now) {
				began++
			}
			for _, f := range c.flows {
				if now < f.until && now.Sub(provedAt[f.to]) >= consentLasts {
					t.Fatalf("seed %d: %v may be sent traffic %v after its proof", seed, f.to.Peer, now.Sub(provedAt[f.to]))
				}
			}
		}
	}
	if began < 25 {
		t.Errorf("only %d runs began", began)
	}
}

func TestARunBeginsWithAllItsReceiversAndTakesNoMore(t *testing.T) {
	c, now := newConsents(ours, 2), mono.Start
	exchange(c, now, newAskers(9), 2) // and is never heard again
	now = now.Add(consentLasts)
	first, second, third := newAskers(1), newAskers(2), newAskers(3)
	if exchange(c, now, slices.Concat(first, second[1:]), 2); c.begin(now) {
		t.Fatal("it began without a flow")
	}
	if exchange(c, now, second, 2); !c.begin(now) {
		t.Fatal("it did not begin")
	}
	exchange(c, now, slices.Concat(first, third), 3)
	if first[0].state != running || third[0].state != taken || len(c.flows) != 2*flowsPerReceiver || c.lapsing().until <= now {
		t.Errorf("the receivers are told %v and %v, and there are %d flows", first[0].state, third[0].state, len(c.flows))
	}
	second[3].request.Leaving = true
	if exchange(c, now, second, 1); c.lapsing().until > now {
		t.Error("a receiver that leaves is still sent traffic")
	}
}

func TestASampleIsTimedByTheReceiversClock(t *testing.T) {
	c, askers := newConsents(ours, 1), newAskers(1)
	exchange(c, mono.Start-1, askers, 2)
	c.begin(mono.Start)
	for _, a := range askers {
		a.request.Counts = counts{Highest: 100, Arrived: 80, Spilt: 5}
	}
	exchange(c, mono.Start.Add(time.Second/2), askers, 1)
	if got, want := c.sample(), (sample{160 * flowsPerReceiver, 40 * flowsPerReceiver, 10 * flowsPerReceiver}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
