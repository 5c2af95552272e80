package sim

import (
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/node"
)

func init() {
	schedules["screens-as-an-edge-fails"] = schedule{screensAsAnEdgeFails, 8}
	schedules["screens-in-a-split"] = schedule{screensInASplit, 4}
}

// screenEndsWithin is counted from the first picture of the screen that is one too many.
const screenEndsWithin = 5 * time.Second

// subscriber is one account, with its screens in the order in which they came.
type subscriber struct {
	limit   int
	token   string
	screens audience
}

// subscribe starts a fleet that asks for tokens, and has each of some accounts play on all the screens that it may.
func (w *world) subscribe(edges int, changes ...func(*layout)) (accounts []*subscriber) {
	w.configure = func(_ *server, c *node.Config) { c.Public = false }
	w.startMigrating(edges, changes...)
	for i := range 8 {
		a := &subscriber{limit: between(w, 1, 3)}
		scope, limits := token.Scope{Action: token.Watch, Broadcast: broadcast}, token.Limits{Screens: new(float64(a.limit))}
		a.token = must(token.SignWithin(w.ring, fmt.Sprint("account-", i), scope, limits, time.Now().Add(time.Hour)))
		accounts = append(accounts, a)
	}
	for range 3 {
		w.addScreens(slices.DeleteFunc(slices.Clone(accounts), func(a *subscriber) bool { return len(a.screens) == a.limit }), w.edges)
		time.Sleep(2 * time.Second)
	}
	w.expect(w.viewers, 0, "a screen within its account's limit was ended", func(v *watcher) bool { return v.left != forever })
	return accounts
}

// addScreens gives each account one more, at one of some edges.
func (w *world) addScreens(accounts []*subscriber, edges []*server) {
	for i, v := range w.arrive(len(accounts), 200*time.Millisecond) {
		edge := oneOf(w, edges...)
		v.token, v.browser, v.given, v.query = accounts[i].token, true, edges, "?edge="+edge.name
		accounts[i].screens = append(accounts[i].screens, v)
	}
}

// expectNewest requires that just the newest of some screens play, and that the others have been told why they do not, in time.
func (w *world) expectNewest(screens audience, limit int) {
	playing := len(screens) - min(limit, len(screens))
	w.expect(screens[playing:], 0, "one of an account's newest screens does not play", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.expect(screens[:playing], 0, "a screen too many was not told so", func(v *watcher) bool {
		return len(v.setbacks) == 0 || v.setbacks[len(v.setbacks)-1].reason != string(signal.TooManyScreens) || v.watchesAt(now())
	})
}

// expectEndedBy requires that a screen has had no picture from a time on.
func (w *world) expectEndedBy(v *watcher, due time.Duration) {
	if late := v.framesIn(span{due, now()}); len(late) > 0 {
		w.failf("viewer %d is a screen too many, and has played %v longer than it may", v.id, late[len(late)-1].at-due)
	}
}

// screensAsAnEdgeFails has an edge fail, which owns some accounts and plays some screens, at about the moment when each account gets one too many.
func screensAsAnEdgeFails(w *world) {
	accounts := w.subscribe(between(w, 3, 5))
	failing, others := w.edges[0], w.edges[1:]
	// A screen that is closed just before the next opens costs the others nothing.
	for _, a := range accounts {
		w.leave(a.screens[len(a.screens)-1:])
		a.screens = a.screens[:len(a.screens)-1]
	}
	w.addScreens(accounts, w.edges)
	time.Sleep(6 * time.Second)
	for _, a := range accounts {
		w.expectNewest(a.screens, a.limit)
	}

	mend := oneOf(w, w.kill, w.pause, w.drain)(failing)
	time.Sleep(between(w, 0, 2*time.Second))
	w.addScreens(accounts, others)
	time.Sleep(10 * time.Second)
	mend()
	time.Sleep(10 * time.Second)
	for _, a := range accounts {
		if w.expectNewest(a.screens, a.limit); len(a.screens[a.limit].frames) > 0 {
			w.expectEndedBy(a.screens[0], a.screens[a.limit].frames[0].at+screenEndsWithin)
		}
	}
}

// screensInASplit has each side of a cut keep to the limit by itself, and both together once it has healed.
func screensInASplit(w *world) {
	w.subscribe(4, func(l *layout) { l.origins, l.relays = 2, 0 })
	w.leave(w.viewers)
	idle := w.origins[slices.IndexFunc(w.origins, func(s *server) bool { return s.name != w.sender.origin })]
	w.publish("?priority=-1&trail=0&origin=" + idle.name)
	time.Sleep(4 * time.Second)
	sides := [][]*server{w.edges[:2], w.edges[2:]}
	heal := w.divide(append([]*server{idle}, sides[1]...))
	time.Sleep(between(w, 8*time.Second, 15*time.Second))
	var accounts [2][]*subscriber // the same ones, as each side has them
	for i := range 6 {
		scope, limits := token.Scope{Action: token.Watch, Broadcast: broadcast}, token.Limits{Screens: new(1.0)}
		shown := must(token.SignWithin(w.ring, fmt.Sprint("divided-", i), scope, limits, time.Now().Add(time.Hour)))
		accounts[0], accounts[1] = append(accounts[0], &subscriber{token: shown}), append(accounts[1], &subscriber{token: shown})
	}
	for range 2 {
		for side, edges := range sides {
			w.addScreens(accounts[side], edges)
			time.Sleep(3 * time.Second)
		}
	}
	time.Sleep(5 * time.Second)
	for _, a := range slices.Concat(accounts[:]...) {
		if w.expectNewest(a.screens, 1); len(a.screens[1].frames) > 0 {
			w.expectEndedBy(a.screens[0], a.screens[1].frames[0].at+screenEndsWithin)
		}
	}
	heal()
	time.Sleep(20 * time.Second)
	for i, a := range accounts[0] {
		w.expectNewest(audience{a.screens[1], accounts[1][i].screens[1]}, 1)
	}
}
