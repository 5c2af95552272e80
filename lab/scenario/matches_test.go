package scenario

import (
	"strings"
	"testing"
)

func TestViewersChooseByZipfsLawAmongTheMatchesThatAreOn(t *testing.T) {
	s, err := Load("tournament", Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	matches, visits, stayedToTheEnd := s.DrawMatches(), map[string]float64{}, 0
	for _, v := range s.Visits(0, 1) {
		m := v.Match
		if m == nil {
			continue
		}
		if visits[m.Stream]++; v.Arrive < m.From || m.To != 0 && v.Leave > m.To+matchTail || v.Leave-v.Arrive < shortestStay {
			t.Fatalf("%+v does not fit %+v", v, m)
		}
		if m.To != 0 && v.Leave > m.To {
			stayedToTheEnd++
		}
	}
	if ratio := visits["match-1"] / visits["match-4"]; len(matches) != 2001 || ratio < 3.5 || ratio > 4.5 || stayedToTheEnd < 100 {
		t.Errorf("of %d matches, the first has %.1f times the viewers of the fourth, and %d viewers saw one end", len(matches), ratio, stayedToTheEnd)
	}
	if share := visits["match-2001"] / float64(s.SeatsPerEdge()*s.Fleet.Edges); share < 0.15 {
		t.Errorf("the surge takes %.2f of the seats", share)
	}
}

func TestBadMatchesAreRefused(t *testing.T) {
	const sender = "sender: {layers: [{rate: 100kbit}]}"
	for text, want := range map[string]string{
		"matches: {count: 5}":                                       "number of layers",
		"matches: {count: 99999, " + sender + "}":                   "10000 at most",
		"matches: {count: 5, surge: {group: game}, " + sender + "}": "not a group that watches matches",
		"matches: {count: 5, skew: .nan, " + sender + "}":           "skew",
		"groups: [{name: a, share: 100%, matches: true}]":           "needs the scenario to have some",
		"fleet: {idle_edge: true}":                                  "needs another edge",
		"audience_processes: 0":                                     "from 1 to 100",
	} {
		if _, err := Parse([]byte("duration: 20s\nviewers: 10\n"+text), Overrides{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
