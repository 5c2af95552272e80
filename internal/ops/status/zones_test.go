package status

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

func TestStatusSaysWhatTheLossOfAZoneWouldDo(t *testing.T) {
	link := func(mbit int) func([]Node) []Node {
		return func(n []Node) []Node { n[1].Room.MostBitrate = mbit * 1e6; return n }
	}
	for want, change := range map[string]func([]Node) []Node{
		"survived, on the present layers as far as links are known":        link(400),
		"survived, on layer 1 at most":                                     link(250),
		"survived, on layer 0 at most":                                     link(150),
		"not survived: the other edges have room for 20 of its 50 viewers": link(70),
		"; 5 of its 50 viewers must reconnect":                             func(n []Node) []Node { n[0].CoveredAbroad = 45; return n },
		"; the senders of cup/game must publish again":                     func(n []Node) []Node { n[1].Senders = nil; return n },
		"not survived: it has every origin":                                func(n []Node) []Node { n[1].Roles = []string{"edge"}; return n },
		"not survived: it has every edge":                                  func(n []Node) []Node { n[0].Viewers, n[1].Roles = 0, []string{"origin"}; return n },
		"not survived: it has every front door":                            func(n []Node) []Node { n[0].Viewers, n[0].HTTP = 0, "https://door.example"; return n },
		"not survived: it has --zone-only":                                 func(n []Node) []Node { n[0].ZoneOnly = true; return n },
		"so its viewers must reconnect":                                    func(n []Node) []Node { return n[:2] },
	} {
		node := func(zone string, state signal.SenderState) Node {
			return Node{
				Name: zone, Zone: zone, State: Ready, Roles: []string{"origin", "edge"}, Room: Room{LowestBitrate: 50e6, WantedBitrate: 200e6},
				Audience: Audience{Viewers: 50, CoveredAbroad: 50, Seats: 500, Layers: [media.MaxLayers]int{2: 50}},
				Senders:  []Sender{{Broadcast: "cup", Stream: "game", State: state, Layers: []Layer{{Bitrate: 1e6}, {Bitrate: 2e6}, {Bitrate: 4e6}}}},
			}
		}
		var table strings.Builder
		nodes := change([]Node{node("a", signal.OnAir), node("b", signal.StandingBy), {Name: "c", Zone: "c", State: Ready}})
		if err := Sum(time.Now(), "a", nodes).WriteTable(&table); err != nil {
			t.Fatal(err)
		}
		_, line, _ := strings.Cut(table.String(), "Loss of zone a:")
		if line, _, _ = strings.Cut(line, "\n"); !strings.HasSuffix(line, want) {
			t.Errorf("it says %q, and not %q", line, want)
		}
	}
}
