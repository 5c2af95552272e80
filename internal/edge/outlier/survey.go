package outlier

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// missedFor is how long a peer that has fallen silent counts as unheard. After that it is taken for gone.
const missedFor = 10 * time.Second

// Survey is how an edge's peers fare. It decides whether moving viewers to them could do any good.
type Survey struct {
	Peers   int // in service, with those that have lately been
	Ailing  int // of those, the ones that are unheard, being left, or whose viewers' video is late or lost
	Short   int // the others that keep viewers below their layers
	Viewers int // at the rest, which are well
}

func ails(e *Edge) bool {
	h := e.Health
	return h.Standing == signal.Suspect || h.Standing == signal.Degraded || h.Troubled >= leastViewers && 2*h.Troubled >= h.Watching
}

func surveyOf(peers []Edge) Survey {
	s := Survey{Peers: len(peers)}
	for _, e := range peers {
		switch {
		case ails(&e):
			s.Ailing++
		case e.Short:
			s.Short++
		default:
			s.Viewers += e.Viewers
		}
	}
	return s
}

// Widespread reports whether over about a fifth of the peers ail, or there is none. A move would then only pass the trouble on.
func (s Survey) Widespread() bool { return s.Peers == 0 || s.Ailing > (s.Peers+leftOneIn/2)/leftOneIn }

// Surveyor takes one edge's surveys. An edge that is too congested to report drops out of the loads, and must not seem well for that.
// In a large fleet each edge hears of a changing sample of the others, so it remembers their number and not their names.
type Surveyor struct {
	peers   int // the most that there have lately been
	seenAt  mono.Time
	scratch []Edge
}

// Survey takes all that the edge knows of the others.
func (r *Surveyor) Survey(now mono.Time, self Edge, edges []Edge) Survey {
	r.scratch = appendPeers(r.scratch[:0], self, edges)
	s := surveyOf(r.scratch)
	if s.Peers >= r.peers || now.Sub(r.seenAt) > missedFor {
		r.peers, r.seenAt = s.Peers, now
	}
	s.Peers, s.Ailing = r.peers, s.Ailing+r.peers-s.Peers
	return s
}
