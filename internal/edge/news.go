package edge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/bulletin"
)

// newsEvery is how often the edge looks at which streams are live. It does that once for all its viewers.
const newsEvery = 250 * time.Millisecond

// Lister finds out which streams of some broadcasts are live, and returns nil if the node cannot say just now.
// Its result lists those that a scope allows: its Stream is a signal.StreamList.
type Lister func(broadcasts []string) func(scope media.StreamID) bulletin.List

// TellViewers has the edge tell the viewers that ask for it which streams are live, until it is closed.
func (e *Edge) TellViewers(list Lister) {
	e.running.Go(func() {
		var told map[media.StreamID]*bulletin.Bulletin
		for ticks := time.Tick(newsEvery); ; {
			select {
			case <-e.stop:
				return
			case <-ticks:
				told = e.tellViewers(list, told)
			}
		}
	})
}

// tellViewers takes the bulletins that viewers were last told, by scope, and returns the present ones.
func (e *Edge) tellViewers(list Lister, told map[media.StreamID]*bulletin.Bulletin) map[media.StreamID]*bulletin.Bulletin {
	present, broadcasts := map[media.StreamID]*bulletin.Bulletin{}, map[string]bool{}
	var listeners []*viewer
	e.roster.each(func(v *viewer) {
		if v.sender.WantsNews() {
			listeners = append(listeners, v)
		}
	})
	for _, v := range listeners {
		broadcasts[v.entry.scope.Broadcast] = true
	}
	if len(broadcasts) == 0 {
		return nil
	}
	listOf := list(slices.Collect(maps.Keys(broadcasts)))
	if listOf == nil {
		return told
	}
	for _, v := range listeners {
		scope := v.entry.scope
		scope.Stream = cmp.Or(scope.Stream, string(v.sender.Terms().Streams))
		b := present[scope]
		if b == nil {
			text := listOf(scope).String()
			if b = told[scope]; b == nil || b.Text() != text {
				b = bulletin.New(mono.Now(), text)
			}
			present[scope] = b
		}
		v.sender.Announce(b)
	}
	return present
}
