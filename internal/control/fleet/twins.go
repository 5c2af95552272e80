package fleet

import (
	"maps"
	"slices"
	"sync"

	"spillway.example/spillway/internal/base/mono"
)

// twins holds the origins that claim a name which this node has down for another address.
type twins struct {
	mu     sync.Mutex
	byName map[string]twin
}

type twin struct {
	name, gossip string
	seenAt       mono.Time
}

func (t *twins) note(name, gossip string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName == nil {
		t.byName = map[string]twin{}
	}
	t.byName[name] = twin{name, gossip, mono.Now()}
}

// standingTwins drops those that have gone or now hold their name, and returns the rest.
func (f *Fleet) standingTwins() []twin {
	f.twins.mu.Lock()
	defer f.twins.mu.Unlock()
	maps.DeleteFunc(f.twins.byName, func(name string, t twin) bool {
		return mono.Now().Sub(t.seenAt) > contestLife || f.roster.find(name).gossip == t.gossip
	})
	return slices.Collect(maps.Values(f.twins.byName))
}

// HiddenOrigin returns the name of an origin that is running and not in the view, because another node has that name.
func (f *Fleet) HiddenOrigin() (name string, found bool) {
	if standing := f.standingTwins(); len(standing) > 0 {
		return standing[0].name, true
	}
	return "", false
}
