package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

const (
	maxMatches = 10_000
	// A match's first viewers come matchLead after its sender starts, and its last leave matchTail after that has stopped.
	matchLead, matchTail = 2 * time.Second, 300 * time.Millisecond
)

// Matches is many small broadcasts beside the scenario's own. Each has one stream, which has its name.
type Matches struct {
	Count  Seats          `yaml:"count"`  // a number, or a share of the viewers
	Sender senders.Config `yaml:"sender"` // each one's, but for its stream
	// Skew is the exponent of Zipf's law, by which viewers choose among the matches that are on. The default is 1.
	Skew float64 `yaml:"skew"`
	// Starting and Ending are the shares of the matches that do so at a random moment of the run. The first match does neither.
	Starting link.Share `yaml:"starting"`
	Ending   link.Share `yaml:"ending"`
	// Surge is a group who all come to one further match, which nobody else watches.
	Surge Surge `yaml:"surge"`
	// OneBroadcast makes them all streams of the scenario's own broadcast, as languages and co-streams are.
	OneBroadcast bool `yaml:"one_broadcast"`
}

// Surge is a group of viewers who arrive between two moments, whatever the waves.
type Surge struct {
	Group string        `yaml:"group"`
	From  time.Duration `yaml:"from"`
	To    time.Duration `yaml:"to"`
}

// Match is one of the Matches.
type Match struct {
	senders.Config
	Broadcast string        // empty for the scenario's own
	From, To  time.Duration // zero if it is on before the run, or until after it
}

func (s *Scenario) matchCount() int {
	return s.Matches.Count.Count + int(math.Round(float64(s.Matches.Count.Share)*float64(s.Viewers)))
}

// DrawMatches returns the matches, the most popular first and the surge's last.
func (s *Scenario) DrawMatches() []Match {
	if s.Matches == nil {
		return nil
	}
	random, count := rand.New(rand.NewPCG(s.Seed, matchDraws)), max(s.matchCount(), 1)
	matches := make([]Match, count, count+1)
	if s.Matches.Surge.Group != "" {
		matches = matches[:count+1]
	}
	for i := range matches {
		m := &matches[i]
		m.Config = s.Matches.Sender
		if m.Stream = fmt.Sprint("match-", i+1); !s.Matches.OneBroadcast {
			m.Broadcast = m.Stream
		}
		switch at, lot := 1+time.Duration(random.Int64N(int64(max(s.Duration-shortestStay-matchTail, 1)))), link.Share(random.Float64()); {
		case i == 0 || i == count:
		case lot < s.Matches.Starting:
			m.From = at
		case lot < s.Matches.Starting+s.Matches.Ending:
			m.To = at
		}
	}
	return matches
}

// opensAt reports whether a viewer who comes then finds the match on, and for long enough to be judged.
func (m *Match) opensAt(at time.Duration) bool {
	return (m.From == 0 || at >= m.From+matchLead) && (m.To == 0 || at+shortestStay <= m.To)
}

// withMatches gives each visit of a group that watches matches its match. A viewer whose match ends goes on to another.
func (s *Scenario) withMatches(visits []Visit) []Visit {
	matches := s.DrawMatches()
	if matches == nil {
		return visits
	}
	random, total := rand.New(rand.NewPCG(s.Seed, choiceDraws)), 0.0
	ends := make([]float64, max(s.matchCount(), 1))
	for i := range ends {
		total += math.Pow(float64(i+1), -cmp.Or(s.Matches.Skew, 1))
		ends[i] = total
	}
	for i := 0; i < len(visits); i++ { // the list grows
		v := &visits[i]
		if surge := s.Matches.Surge; v.Group.Name == surge.Group {
			v.Match = &matches[len(matches)-1]
		}
		for v.Group.Matches && (v.Match == nil || !v.Match.opensAt(v.Arrive)) {
			v.Match = &matches[sort.SearchFloat64s(ends, random.Float64()*total)]
		}
		if v.Match == nil || v.Match.To == 0 || v.Match.To+matchTail >= v.Leave {
			continue
		}
		next := *v
		v.Leave = v.Match.To + matchTail
		if next.Arrive, next.Match = v.Leave, nil; next.Leave-next.Arrive >= shortestStay {
			visits = append(visits, next)
		}
	}
	return visits
}

// waveOf returns the wave with which a group's viewer comes, in place of the one that it has drawn.
func (s *Scenario) waveOf(g *Group, drawn Wave) Wave {
	if s.Matches != nil && s.Matches.Surge.Group == g.Name {
		return Wave{From: s.Matches.Surge.From, To: s.Matches.Surge.To}
	}
	return drawn
}

func (s *Scenario) validateMatches(at place) {
	m := s.Matches
	if m == nil {
		return
	}
	sender := m.Sender
	sender.Stream = "match"
	at.key("sender").report(sender.Validate())
	at.key("count").require(m.Count != Seats{} && s.matchCount() <= maxMatches, "matches need a count, of %d at most", maxMatches)
	at.key("skew").require(m.Skew >= 0 && m.Skew <= 10, "skew must be from 0 to 10")
	at.require(m.Starting+m.Ending <= 1, "starting and ending add up to over 100%%")
	if surge := at.key("surge"); surge.present {
		watches := slices.ContainsFunc(s.Groups, func(g Group) bool { return g.Name == m.Surge.Group && g.Matches })
		surge.require(watches, "%q is not a group that watches matches", m.Surge.Group)
		surge.require(0 <= m.Surge.From && m.Surge.From <= m.Surge.To && m.Surge.To <= s.Duration-shortestStay,
			"a surge must run forwards and end by %v, so that its first frames can be judged", s.Duration-shortestStay)
	}
}
