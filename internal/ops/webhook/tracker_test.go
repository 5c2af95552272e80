package webhook

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/media"
)

var game = media.StreamID{Broadcast: "cup", Stream: "game"}

// meet has two origins each see another sender start, and then exchange their histories. It returns the earlier event too.
func meet() (first, second *tracker, earlier Event) {
	now := time.UnixMilli(9000)
	sees := func(origin string, since int64) *tracker {
		seen := new(tracker)
		seen.observe(now, survey{began: now, reports: map[string]Report{origin: {OnAir: []Airing{{Stream: game, Origin: origin, Since: since}}}}})
		return seen
	}
	first, second = sees("origin-1", 1000), sees("origin-2", 8000)
	earlier = first.streams[game].Latest
	first.adopt(now, second.changedSince(0))
	second.adopt(now, first.changedSince(0))
	return first, second, earlier
}

func TestAnOriginKeepsUnsentEventsThatAnotherNeverHad(t *testing.T) {
	first, second, earlier := meet()
	if got := first.streams[game].Pending; !slices.Equal(got, []Event{earlier, second.streams[game].Latest}) {
		t.Errorf("the pending events are %+v", got)
	}
}

// See journal/bugs/unsent-webhooks-are-replaced.md.
func TestAnEventIsSentAlthoughAnotherOriginDeliversALaterOneFirst(t *testing.T) {
	first, second, earlier := meet()
	sent, _ := second.due(time.Now(), 0, second.version)
	first.noteDelivered(time.Now(), map[string]bool{sent.ID: true})
	if sent != earlier && !slices.Contains(first.streams[game].Pending, earlier) {
		t.Errorf("nobody has sent %+v, and it is no longer pending", earlier)
	}
}

// Three origins see changes of sender, deliver events and hear from each other, each at random and on its own. Then all is well.
func TestEveryEventIsDeliveredWhateverOriginsMiss(t *testing.T) {
	deliverAtRandom(t, func(event Event, received []Event, knew knowledge) bool {
		return isNeedless(event, received) || isOverlapped(event, received, knew)
	})
}

// See journal/bugs/webhooks-that-cannot-follow-each-other.md.
func TestAnEndIsNotDroppedForThatOfAnotherSession(t *testing.T) {
	deliverAtRandom(t, func(event Event, received []Event, _ knowledge) bool {
		next, _ := slices.BinarySearchFunc(received, event, byTime)
		endsWhatIsOnAir := !event.live() && received[next-1].live() && received[next-1].Airing.is(event.Airing)
		return !endsWhatIsOnAir || next == len(received) || received[next].live() || received[next].Airing.is(event.Airing)
	})
}

// knowledge has, for the ID of each delivered event, the events that its origin had as it sent that.
type knowledge map[string][]Event

// deliverAtRandom requires each event to be delivered or excused, and the receiver to end with the right state.
func deliverAtRandom(t *testing.T, excused func(event Event, received []Event, knew knowledge) bool) {
	for seed := range uint64(500) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.UnixMilli(1e6)
		origins := []*tracker{{}, {}, {}}
		made, delivered, knew := map[Event]bool{}, map[string]bool{}, knowledge{}
		var report Report
		var received []Event // the first of each ID
		observe := func(origin *tracker) {
			origin.observe(now, survey{began: now, reports: map[string]Report{"origin": report}, whole: true})
			if s := origin.streams[game]; s != nil {
				made[s.Latest] = true
			}
		}
		deliver := func(origin *tracker) {
			if event, due := origin.due(now, 0, origin.version); due {
				if !delivered[event.ID] {
					received, knew[event.ID] = append(received, event), origin.streams[game].events()
				}
				delivered[event.ID] = true
				origin.finish(now, event, true)
			}
		}
		for step := range 400 {
			now = now.Add(4 * time.Second)
			switch origin, choice := origins[random.IntN(3)], random.IntN(10); {
			case step >= 60:
				origin.adopt(now, origins[random.IntN(3)].changedSince(0))
				observe(origin)
				deliver(origin)
			case choice == 0:
				report.OnAir = []Airing{{Stream: game, Origin: "origin", Since: now.UnixMilli() - random.Int64N(60_000)}} // clocks differ
			case choice == 1:
				report.OnAir = nil
			case choice == 2:
				origin.adopt(now, origins[random.IntN(3)].changedSince(0))
			case choice == 3:
				origin.noteDelivered(now, delivered)
			case choice <= 5:
				deliver(origin)
			default:
				observe(origin)
			}
		}
		received = append(received, Event{})
		slices.SortFunc(received, byTime)
		for event := range made {
			if !delivered[event.ID] && !excused(event, received, knew) {
				t.Fatalf("seed %d: %+v is not among %+v", seed, event, received)
			}
		}
		latest := received[len(received)-1]
		if live := report.OnAir != nil; latest.live() != live || live && !latest.Airing.is(report.OnAir[0]) {
			t.Fatalf("seed %d: the receiver goes by %+v, and on air is %+v", seed, latest, report.OnAir)
		}
	}
}

// isNeedless reports whether the receiver already has an event's state for its time, or the event is an end that the next one rules out.
func isNeedless(event Event, received []Event) bool {
	next, _ := slices.BinarySearchFunc(received, event, byTime)
	return received[next-1].sameState(event) || !event.live() && next < len(received) && received[next].Type != Started
}

// isOverlapped reports whether an event puts a session on air between an end and a start that the receiver has had,
// and that start came from an origin that had not heard of the event.
func isOverlapped(event Event, received []Event, knew knowledge) bool {
	next, _ := slices.BinarySearchFunc(received, event, byTime)
	ok := event.live() && !received[next-1].live() && next < len(received) && received[next].Type == Started
	return ok && !slices.ContainsFunc(knew[received[next].ID], event.sameID)
}

func TestAnOutageThatNoOriginSawEndsTheStreamOnceAnEdgeRulesOutTheOthers(t *testing.T) {
	for gone, want := range map[bool][]Type{true: {Started, Ended, Started}, false: {Started, Takeover}} {
		origin := new(tracker)
		for _, now := range []time.Time{time.Unix(100, 0), time.Unix(125, 0)} {
			report := Report{OnAir: []Airing{{Stream: game, Origin: "origin", Since: now.UnixMilli()}}}
			origin.observe(now, survey{began: now, reports: map[string]Report{"origin": report}, othersGone: gone && len(origin.missing(now)) > 0})
		}
		if got := origin.streams[game].Pending; !slices.EqualFunc(got, want, func(e Event, kind Type) bool { return e.Type == kind }) {
			t.Errorf("got %+v, want %v", got, want)
		}
	}
}

// After a cut, an origin may reach an edge before it reaches the origins that know of a takeover.
func TestAnOriginThatIsBackFromACutWaitsForTheOthersBeforeItEndsAStream(t *testing.T) {
	w := watcher{now: time.UnixMilli(1e6)}
	w.see(w.newSession("b"))
	endsAfter := func(wait time.Duration, notLive ...media.StreamID) bool {
		w.now = w.now.Add(wait)
		w.observe(w.now, survey{began: w.now, reports: map[string]Report{"b": {}}, notLive: notLive})
		return !w.streams[game].Latest.live()
	}
	if endsAfter(0) || endsAfter(time.Minute) || endsAfter(time.Second, game) || endsAfter(standInDelay-time.Second, game) {
		t.Error("it has not waited")
	}
	if !endsAfter(time.Second, game) {
		t.Error("it waits for good")
	}
}

func TestAnOriginThatNeverMetADeadOneDelaysNoEnd(t *testing.T) {
	w := watcher{now: time.UnixMilli(1e6)}
	w.see(w.newSession("b"))
	for range 2 {
		w.now = w.now.Add(endGrace)
		w.observe(w.now, survey{began: w.now, reports: map[string]Report{"b": {}}, notLive: []media.StreamID{game}, silentGone: true})
	}
	if w.streams[game].Latest.live() {
		t.Error("the stream has not ended")
	}
}
