package sim

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["screens-are-killed"] = schedule{screensAreKilled, 3}
	schedules["screens-across-cut-links"] = schedule{screensAcrossCutLinks, 4}
	schedules["screens-fall-silent"] = schedule{screensFallSilent, 2}
}

// screensAreKilled has each account's newest player go without a word, and start again at once. That costs the others nothing.
func screensAreKilled(w *world) {
	accounts := w.subscribe(3)
	for range 2 {
		time.Sleep(between(w, 0, time.Second))
		for _, a := range accounts {
			w.vanish(a.screens[a.limit-1:])
			a.screens = a.screens[:a.limit-1]
		}
		w.addScreens(accounts, w.edges)
		time.Sleep(6 * time.Second)
		for _, a := range accounts {
			w.expectNewest(a.screens, a.limit)
		}
	}
}

// screensAcrossCutLinks cuts some links between edges, all of which still reach the first, and then gives each account one screen too many.
func screensAcrossCutLinks(w *world) {
	accounts := w.subscribe(between(w, 3, 5))
	cut := map[[2]*simnet.Machine]bool{}
	for range between(w, 1, 4) {
		i := between(w, 1, len(w.edges)-2)
		a, b := w.edges[i], oneOf(w, w.edges[i+1:]...)
		w.step("the link between %s and %s is cut", a.name, b.name)
		cut[[2]*simnet.Machine{a.machine, b.machine}] = true
	}
	w.network.Lost = func(from, to *simnet.Machine) bool {
		return cut[[2]*simnet.Machine{from, to}] || cut[[2]*simnet.Machine{to, from}]
	}
	time.Sleep(between(w, 0, 8*time.Second))
	w.addScreens(accounts, w.edges)
	time.Sleep(10 * time.Second)
	for _, a := range accounts {
		if w.expectNewest(a.screens, a.limit); len(a.screens[a.limit].frames) > 0 {
			w.expectEndedBy(a.screens[0], a.screens[a.limit].frames[0].at+screenEndsWithin)
		}
	}
}

// screensFallSilent has stock players that send no feedback say nothing at all, and then gives each one's account a newer screen.
func screensFallSilent(w *world) {
	accounts := slices.DeleteFunc(w.subscribe(3), func(a *subscriber) bool { return a.limit > 2 })
	w.leave(w.viewers)
	w.addScreens(accounts, w.edges)
	silent := w.viewers[len(w.viewers)-len(accounts):]
	for _, v := range silent {
		v.stock, v.unnumbered = true, true
	}
	time.Sleep(between(w, 3*time.Second, 4*time.Second))
	fell := now()
	w.network.Dropped = func(from, _ netip.AddrPort) bool {
		return slices.ContainsFunc(silent, func(v *watcher) bool { return v.machine.Addr() == from.Addr() })
	}
	time.Sleep(between(w, 0, 2*time.Second))
	w.addScreens(accounts, w.edges)
	w.addScreens(slices.DeleteFunc(slices.Clone(accounts), func(a *subscriber) bool { return a.limit == 1 }), w.edges)
	time.Sleep(10 * time.Second)
	for i, a := range accounts {
		newest := a.screens[len(a.screens)-a.limit:]
		if w.expectNewest(newest, a.limit); len(newest[0].frames) > 0 {
			w.expectEndedBy(silent[i], newest[0].frames[0].at+screenEndsWithin)
		}
		silent[i].stop()
		silent[i].left = min(silent[i].left, fell) // it is owed nothing since
	}
}
