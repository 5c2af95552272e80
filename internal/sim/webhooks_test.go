package sim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["webhooks-origin-fails"] = schedule{webhooksOriginFails, 20}
	schedules["webhooks-origin-dies"] = schedule{webhooksOriginDies, 4}
	schedules["webhooks-across-a-split"] = schedule{webhooksAcrossASplit, 4}
	schedules["webhooks-restart-in-a-split"] = schedule{webhooksOriginRestartsInASplit, 2}
	schedules["webhooks-lone-origin"] = schedule{webhooksLoneOrigin, 4}
	schedules["webhooks-brief-senders"] = schedule{webhooksOfBriefSenders, 4}
	schedules["webhooks-origins-take-turns"] = schedule{webhooksOriginsTakeTurns, 4}
	schedules["webhooks-past-a-cut-link"] = schedule{webhooksPastACutLink, 4}
	schedules["webhooks-of-both-sides"] = schedule{webhooksOfBothSides, 20}
	schedules["webhooks-of-a-newcomer-to-a-split"] = schedule{webhooksOfANewcomerToASplit, 12}
	schedules["webhooks-outlast-their-origin"] = schedule{webhooksOutlastTheirOrigin, 4}
	schedules["webhooks-beside-packagers"] = schedule{webhooksBesidePackagers, 8}
	schedules["webhooks-without-the-only-voter"] = schedule{webhooksWithoutTheOnlyVoter, 4}
	schedules["the-only-voter-restarts-in-a-split"] = schedule{theOnlyVoterRestartsInASplit, 8}
	schedules["the-only-voter-restarts-without-the-others"] = schedule{theOnlyVoterRestartsWithoutTheOthers, 8}
}

// receiver is an operator's back end.
type receiver struct {
	events     []webhook.Payload // the first of each ID, as they came
	duplicates int
	fault      http.HandlerFunc // it answers in the receiver's place, if it is set
}

func (w *world) receiveWebhooks(withDisks bool) *receiver {
	r, machine := new(receiver), w.newClient(simnet.Path{Delay: 10 * time.Millisecond})
	address := netip.AddrPortFrom(machine.Addr(), 80)
	server := http.Server{Handler: r, ReadTimeout: time.Minute}
	go func() { _ = server.Serve(must(machine.Listen(address))) }()
	w.keepDisks(func(config *node.Config) {
		if config.Webhook = "http://" + address.String(); !withDisks {
			config.StateDir = ""
		}
	})
	return r
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var event webhook.Payload
	switch {
	case r.fault != nil:
		r.fault(w, request)
	case json.NewDecoder(request.Body).Decode(&event) != nil:
		w.WriteHeader(http.StatusBadRequest)
	case slices.ContainsFunc(r.events, func(had webhook.Payload) bool { return had.ID == event.ID }):
		r.duplicates++
	default:
		r.events = append(r.events, event)
	}
}

func failing(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }

func hanging(w http.ResponseWriter, r *http.Request) {
	time.Sleep(time.Minute)
	failing(w, r)
}

func (w *world) expectEvents(r *receiver, want ...string) {
	var got []string
	for i, event := range r.events {
		got = append(got, strings.TrimSpace(fmt.Sprint(strings.TrimPrefix(string(event.Type), "stream."), " ", event.Data.Origin, " ", event.Data.Reason)))
		if i > 0 && !event.Timestamp.After(r.events[i-1].Timestamp) {
			w.failf("%+v came after %+v", event, r.events[i-1])
		}
	}
	if !slices.Equal(got, want) {
		w.failf("at %v the receiver has had %q, not %q", now(), got, want)
	}
}

// webhooksOriginFails fails the origin on air, which also sends the webhooks, or the standby's. The receiver may be down meanwhile.
func webhooksOriginFails(w *world) {
	r := w.receiveWebhooks(oneOf(w, false, true))
	r.fault = oneOf[http.HandlerFunc](w, nil, nil, failing, hanging)
	faulty, want := r.fault != nil, []string{"started origin-1", "ended origin-1 stopped"}
	lost, last := w.startTwins(3, 5*time.Millisecond)
	w.layout.group = groupLength
	time.Sleep(between(w, 2*time.Second, 3*time.Second))
	origin := oneOf(w, w.origins[0], w.origins[0], w.origins[1])
	if origin == w.origins[0] {
		want = []string{"started origin-1", "takeover origin-2", "ended origin-2 stopped"}
	} else {
		lost, last = last, lost
	}
	lost.machine.Kill()
	mend := oneOf(w, w.kill, w.pause, func(s *server) func() { return w.cut(s, everyone) })(origin)
	time.Sleep(between(w, 8*time.Second, 25*time.Second))
	mend()
	time.Sleep(10 * time.Second)
	last.leave()
	if time.Sleep(4 * time.Second); faulty {
		r.fault = nil
		time.Sleep(75 * time.Second)
	}
	if w.expectEvents(r, want...); r.duplicates > 0 && !faulty {
		w.failf("a receiver that was well had %d duplicates", r.duplicates)
	}
}

// webhooksOriginDies takes a stream's only sender away with its origin, so that another origin must tell of the end.
func webhooksOriginDies(w *world) {
	r := w.receiveWebhooks(false)
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 2, "?origin=origin-1"
	w.start(l)
	time.Sleep(2 * time.Second)
	w.sender.machine.Kill()
	oneOf(w, w.kill, w.pause)(w.origins[0])
	time.Sleep(16 * time.Second)
	w.expectEvents(r, "started origin-1", "ended origin-1 origin-lost")
}

// webhooksPastACutLink ends a stream while the origins reach every node but each other. Only the sender's knows when and why.
func webhooksPastACutLink(w *world) {
	r := w.receiveWebhooks(false)
	l, _ := w.smallLayout(seats, 2)
	origin := oneOf(w, "origin-1", "origin-2")
	l.origins, l.senderQuery = 2, "?origin="+origin
	w.start(l)
	time.Sleep(2 * time.Second)
	w.cutLink(w.origins[0], w.origins[1])
	time.Sleep(between(w, 15*time.Second, 30*time.Second))
	w.sender.leave()
	time.Sleep(time.Minute)
	w.expectEvents(r, "started "+origin, "ended "+origin+" stopped")
}

// webhooksAcrossASplit parts an origin and an edge from the sender. Its stream has not ended.
func webhooksAcrossASplit(w *world) {
	r := w.receiveWebhooks(false)
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 2, "?origin=origin-2"
	w.start(l)
	time.Sleep(2 * time.Second)
	heal := w.divide([]*server{w.origins[0], oneOf(w, w.edges...)})
	time.Sleep(25 * time.Second)
	heal()
	time.Sleep(15 * time.Second)
	w.expectEvents(r, "started origin-2")
}

// expectAChain checks that each event can follow the one before it.
func (w *world) expectAChain(events []webhook.Payload) {
	live := false
	for _, event := range events {
		if w.step("%s of %s %s", event.Type, event.Data.Origin, event.Data.Reason); live == (event.Type == webhook.Started) {
			w.failf("%s of %s cannot follow the event before it", event.Type, event.Data.Origin)
		}
		live = event.Data.Live
	}
}

// webhooksOfBothSides has a stream that has ended get a sender on each side of a split, or of a cut between the origins alone. Both reach the receiver.
func webhooksOfBothSides(w *world) {
	r := w.receiveWebhooks(oneOf(w, false, true))
	l, _ := w.smallLayout(seats, 2)
	l.origins = 2
	w.start(l)
	time.Sleep(2 * time.Second)
	w.sender.leave()
	time.Sleep(5 * time.Second)
	heal := func() { w.network.Lost = w.isCut }
	if oneOf(w, true, true, false) {
		heal = w.divide([]*server{oneOf(w, w.origins...), oneOf(w, w.edges...)})
	} else {
		w.cutLink(w.origins[0], w.origins[1])
	}
	time.Sleep(between(w, 0, 10*time.Second))
	var last *sender
	both, first := w.origins, between(w, 0, 2)%2
	for _, origin := range []*server{both[first], both[1-first]} {
		last = w.publishThrough(origin)
		time.Sleep(between(w, 3*time.Second, 20*time.Second))
	}
	if w.expectAChain(r.events); len(r.events) < 3 {
		w.failf("neither side has sent its start")
	}
	heal()
	time.Sleep(30 * time.Second)
	byTime := func(a, b webhook.Payload) int { return a.Timestamp.Compare(b.Timestamp) }
	if latest := slices.MaxFunc(r.events, byTime); !latest.Data.Live || latest.Data.Origin != both[1-first].name {
		w.failf("after the heal the receiver goes by %+v", latest)
	}
	last.leave()
	time.Sleep(20 * time.Second)
	slices.SortFunc(r.events, byTime)
	w.expectAChain(r.events)
	if ends := slices.DeleteFunc(r.events, func(e webhook.Payload) bool { return e.Data.Live }); len(ends) != 2 || ends[1].Data.Reason != webhook.Stopped {
		w.failf("the ends are %+v", ends)
	}
}

// webhooksOfANewcomerToASplit restarts an origin in the split of a fleet with one voter, so that it must learn anew who the members are.
// Then each side gets a sender.
func webhooksOfANewcomerToASplit(w *world) {
	voter, restarted := oneOf(w, 0, 1, 2, 3), oneOf(w, 0, 1)
	if restarted == voter {
		restarted = 1 - voter
	}
	r := w.receiveWebhooks(oneOf(w, false, true))
	w.startIdleWithOneVoter(voter, 2, 3)
	heal := w.divide([]*server{w.origins[1], w.edges[1]})
	time.Sleep(between(w, 0, 12*time.Second))
	w.kill(w.origins[restarted])()
	for _, origin := range w.inAnyOrder(w.origins) {
		time.Sleep(between(w, time.Second, 5*time.Second))
		w.publishThrough(origin)
	}
	time.Sleep(30 * time.Second)
	w.expectAChain(r.events)
	heal()
	time.Sleep(30 * time.Second)
	slices.SortFunc(r.events, func(a, b webhook.Payload) int { return a.Timestamp.Compare(b.Timestamp) })
	if w.expectAChain(r.events); !r.events[len(r.events)-1].Data.Live {
		w.failf("after the heal the receiver has the stream off air")
	}
}

// theOnlyVoterRestartsInASplit has a start waiting on its disk, and must not take itself for the whole fleet.
func theOnlyVoterRestartsInASplit(w *world) {
	r := w.receiveWebhooks(true)
	w.startIdleWithOneVoter(1, 3)
	w.divide([]*server{w.origins[1], w.edges[1]})
	for _, origin := range w.origins {
		w.publishThrough(origin)
		time.Sleep(10 * time.Second)
	}
	w.kill(w.origins[1])()
	time.Sleep(10 * time.Second)
	w.expectAChain(r.events)
}

// theOnlyVoterRestartsWithoutTheOthers must not wait for an origin that it remembers. That has stopped, or most of the panel is still there.
func theOnlyVoterRestartsWithoutTheOthers(w *world) {
	r := w.receiveWebhooks(true)
	w.startIdleWithOneVoter(1, 3)
	restart := w.kill(w.origins[1])
	if oneOf(w, true, false) {
		for _, s := range w.servers() {
			if s != w.origins[1] && s != w.edges[0] {
				w.kill(s)
			}
		}
	} else {
		w.pause(w.origins[0])
	}
	restart()
	time.Sleep(10 * time.Second)
	w.publishThrough(w.origins[1])
	time.Sleep(10 * time.Second)
	if w.expectAChain(r.events); len(r.events) != 3 {
		w.failf("the receiver has had %+v, and not a start, an end and a start", r.events)
	}
}

// startIdleWithOneVoter starts two origins and one of some numbers of edges, and ends the stream. The voter is an index into the origins and then the edges.
func (w *world) startIdleWithOneVoter(voter int, edges ...int) {
	configure := w.configure
	w.configure = func(s *server, config *node.Config) {
		configure(s, config)
		config.Join, config.Voters = []string{slices.Concat(w.origins, w.edges)[voter].at(gossipPort)}, nil
	}
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.edges = 2, oneOf(w, edges...)
	w.start(l)
	time.Sleep(2 * time.Second)
	w.sender.leave()
	time.Sleep(5 * time.Second)
}

// publishThrough starts a sender that knows only one origin's door.
func (w *world) publishThrough(origin *server) *sender {
	defer func(all []*server) { w.origins = all }(w.origins)
	w.origins = []*server{origin}
	return w.publish("?origin=" + origin.name)
}

// webhooksOutlastTheirOrigin has one origin send a start while the other is away. That one is back only after the first has gone.
func webhooksOutlastTheirOrigin(w *world) {
	r := w.receiveWebhooks(false)
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 2, "?origin=origin-1"
	w.start(l)
	time.Sleep(2 * time.Second)
	w.sender.leave()
	time.Sleep(5 * time.Second)
	back := oneOf(w, w.kill, w.pause)(w.origins[1])
	time.Sleep(10 * time.Second)
	w.sender = w.publish("?origin=origin-1")
	time.Sleep(5 * time.Second)
	w.sender.machine.Kill()
	w.kill(w.origins[0])
	back()
	time.Sleep(45 * time.Second)
	w.expectEvents(r, "started origin-1", "ended origin-1 stopped", "started origin-1", "ended origin-1 origin-lost")
}

// webhooksBesidePackagers parts the sender's origin from the rest, with a packager that goes on serving its stream. Later that origin hangs alone.
// The fleet may have no edges.
func webhooksBesidePackagers(w *world) {
	r := w.receiveWebhooks(false)
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.relays, l.edges, l.senderQuery = 3, 0, oneOf(w, 0, 2), "?origin=origin-1"
	w.start(l)
	packagers := w.newServers("packager", 5, 2)
	w.frontDoors = append(w.frontDoors, packagers...)
	for _, packager := range packagers {
		w.boot(packager)
	}
	time.Sleep(5 * time.Second)
	heal := w.divide([]*server{w.origins[0], packagers[0]})
	w.side[w.sender.machine.Addr()] = 2
	time.Sleep(between(w, 20*time.Second, 90*time.Second))
	heal()
	time.Sleep(40 * time.Second)
	w.expectEvents(r, "started origin-1")
	w.sender.machine.Kill()
	oneOf(w, w.kill, w.pause)(w.origins[0])
	time.Sleep(20 * time.Second)
	w.expectEvents(r, "started origin-1", "ended origin-1 origin-lost")
}

// webhooksWithoutTheOnlyVoter has a fleet whose nodes name one origin and no voters. The other origin must send when that one hangs.
func webhooksWithoutTheOnlyVoter(w *world) {
	r := w.receiveWebhooks(false)
	configure := w.configure
	w.configure = func(s *server, config *node.Config) {
		configure(s, config)
		config.Join, config.Voters = config.Join[:1], nil
	}
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 2, "?origin=origin-1"
	w.start(l)
	time.Sleep(5 * time.Second)
	w.sender.machine.Kill()
	oneOf(w, w.kill, w.pause)(w.origins[0])
	w.origins = w.origins[1:]
	w.publish("?origin=origin-2")
	time.Sleep(9 * time.Second)
	w.expectEvents(r, "started origin-1", "takeover origin-2")
}

// webhooksOriginRestartsInASplit restarts the origin on the side that has most voters, and not the sender.
func webhooksOriginRestartsInASplit(w *world) {
	r := w.receiveWebhooks(true)
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 2, "?origin=origin-2"
	w.start(l)
	time.Sleep(2 * time.Second)
	w.divide([]*server{w.origins[0], w.edges[0]})
	time.Sleep(25 * time.Second)
	w.kill(w.origins[0])()
	time.Sleep(25 * time.Second)
	w.expectEvents(r, "started origin-2")
}

// webhooksLoneOrigin kills the only origin with its sender, before the receiver has taken anything.
func webhooksLoneOrigin(w *world) {
	r := w.receiveWebhooks(true)
	r.fault = oneOf(w, failing, hanging)
	w.startSmall(seats, 1)
	time.Sleep(2 * time.Second)
	w.sender.machine.Kill()
	w.kill(w.origins[0])()
	r.fault = nil
	time.Sleep(15 * time.Second)
	w.expectEvents(r, "started origin-1", "ended origin-1 sender-lost")
}

// webhooksOriginsTakeTurns has each origin see a sender while the other is down. The first one's event is on its disk alone, and comes late.
func webhooksOriginsTakeTurns(w *world) {
	r := w.receiveWebhooks(true)
	r.fault = oneOf(w, failing, hanging)
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 2, "?origin=origin-1"
	w.start(l)
	restartSecond := w.kill(w.origins[1])
	w.sender.leave()
	w.sender = w.publish("?origin=origin-1")
	time.Sleep(5 * time.Second)
	w.sender.machine.Kill()
	restartFirst := w.kill(w.origins[0])
	restartSecond()
	r.fault = nil
	time.Sleep(3 * time.Second)
	w.sender = w.publish("?origin=origin-2")
	time.Sleep(between(w, 10*time.Second, 30*time.Second))
	restartFirst()
	time.Sleep(5 * time.Second)
	slices.SortFunc(r.events, func(a, b webhook.Payload) int { return a.Timestamp.Compare(b.Timestamp) })
	w.expectEvents(r, "started origin-1", "takeover origin-1", "takeover origin-2")
}

// webhooksOfBriefSenders has senders come and go at one origin while another hangs, so that each round of calls times out.
func webhooksOfBriefSenders(w *world) {
	r := w.receiveWebhooks(false)
	l, _ := w.smallLayout(seats, 2)
	l.origins, l.senderQuery = 3, "?origin=origin-2"
	w.start(l)
	time.Sleep(2 * time.Second)
	w.pause(w.origins[2])
	w.pause(w.edges[1])
	const senders = 6
	for i := range senders {
		brief := w.publishAs(media.StreamID{Broadcast: "cup", Stream: fmt.Sprint("brief", i)}, l.senderQuery)
		time.Sleep(between(w, 1500*time.Millisecond, 2*time.Second))
		brief.leave()
	}
	time.Sleep(25 * time.Second)
	if starts := slices.DeleteFunc(r.events, func(e webhook.Payload) bool { return e.Type != webhook.Started }); len(starts) != 1+senders {
		w.failf("the receiver has had %d of %d starts", len(starts), 1+senders)
	}
}
