package status

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// tournament returns the reports of 1,000 nodes with 2,000 streams, of which one node and one stream are in trouble.
func tournament() (nodes []Node) {
	for i := range 1000 {
		node := Node{Name: fmt.Sprint("edge-", i), Roles: []string{"edge"}, Zone: fmt.Sprint("zone-", i%3), State: Ready, Audience: Audience{Viewers: i % 400, Seats: 900}}
		if i < 8 {
			node.Name, node.Roles, node.Audience = fmt.Sprint("origin-", i), []string{"origin"}, Audience{}
			for j := range 250 {
				node.Senders = append(node.Senders, Sender{Broadcast: fmt.Sprint("match-", 250*i+j), Stream: "game", Origin: node.Name, State: signal.OnAir})
				node.Senders = append(node.Senders, Sender{Broadcast: fmt.Sprint("match-", 250*(7-i)+j), Stream: "game", Origin: node.Name, State: signal.StandingBy, Trail: 2500})
			}
		}
		nodes = append(nodes, node)
	}
	nodes[800].State, nodes[7].Senders[498].State = Unreachable, signal.Stalled
	return nodes
}

func TestALargeFleetsTableIsShortAndShowsWhatIsWrong(t *testing.T) {
	for rows, want := range map[Rows]struct {
		least, most int
		patterns    []string
	}{
		{}:                    {60, 100, []string{`edge-800 .*unreachable`, `match-1999/game .*stalled`, `zone-2 +\d+ +330 ready, 1 unreachable`, `1999 on-air`, `1988 more standbys`}},
		{Find: "Match-1234/"}: {20, 55, []string{`match-1234/game .*on-air`, `No nodes match`}},
		{All: true}:           {5000, 5100, nil},
	} {
		var text strings.Builder
		err := Sum(time.Now(), "origin-0", tournament()).WriteRows(&text, rows)
		if lines := strings.Count(text.String(), "\n"); err != nil || lines < want.least || lines > want.most {
			t.Errorf("with %+v it has %d lines: %v", rows, lines, err)
		}
		for _, pattern := range want.patterns {
			if !regexp.MustCompile(pattern).MatchString(text.String()) {
				t.Errorf("with %+v it lacks %q:\n%s", rows, pattern, &text)
			}
		}
	}
}

func BenchmarkALargeFleetsTable(b *testing.B) {
	for b.Loop() {
		_ = Sum(time.Now(), "origin-0", tournament()).WriteRows(io.Discard, Rows{})
	}
}
