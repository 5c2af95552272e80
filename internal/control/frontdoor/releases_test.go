package frontdoor

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/signal"
)

func TestAnOlderEdgesWordOnCodecsIsNotTheFleets(t *testing.T) {
	const older, granted = "older", "granted"
	for _, c := range []struct {
		edges []signal.Reason // what each would say. The first is asked first
		want  signal.Reason
	}{
		{[]signal.Reason{older, older, older, granted}, granted},
		{[]signal.Reason{older, signal.Full, older, signal.Full, granted}, granted},
		{[]signal.Reason{older, signal.UnsupportedCodec}, signal.UnsupportedCodec},
		{[]signal.Reason{older, signal.Full}, signal.Unavailable},
		{[]signal.Reason{older, older}, signal.UnsupportedCodec},
		{[]signal.Reason{signal.UnsupportedCodec, granted}, signal.UnsupportedCodec},
	} {
		var members []fleet.Member
		for i, says := range c.edges {
			if members = append(members, fleet.Member{Name: fmt.Sprint(i), Protocol: protocol.ThisRelease()}); says == older {
				members[i].Protocol.Newest = protocol.SeveralCodecs - 1
			}
		}
		load := signal.Load{Seats: 10}
		pool := placement.NewPool(placement.Config{
			Log: slog.New(slog.DiscardHandler), Count: func() int { return len(members) }, Unaccounted: func(string) bool { return false },
			Probe: func(context.Context, string) (signal.Load, error) { return load, nil },
			Candidates: func() (candidates []placement.Candidate) {
				for _, m := range members {
					candidates = append(candidates, placement.Candidate{Name: m.Name, Near: true, Load: &load, At: mono.Now()})
				}
				return candidates
			},
		})
		ask := func(_ context.Context, node string) (placement.Reply, error) {
			switch says := c.edges[testkit.Must(strconv.Atoi(node))]; says {
			case granted:
				return placement.Reply{Load: load}, nil
			case older:
				return placement.Reply{Load: load}, signal.Refuse(signal.UnsupportedCodec, "")
			default:
				return placement.Reply{Load: load}, signal.Refuse(says, "")
			}
		}
		got := signal.Reason(granted)
		if _, _, err := placeAmongReleases(t.Context(), pool, placement.Offer{Prefer: "0", Ask: ask, Undo: func(string, string) {}}, nil, members); err != nil {
			got = signal.AsRefusal(err).Reason
		}
		if got != c.want {
			t.Errorf("edges %v: got %s, want %s", c.edges, got, c.want)
		}
	}
}
