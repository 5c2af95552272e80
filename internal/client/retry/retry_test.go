package retry

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
)

type reply struct {
	MS, RetryAfter, Lasts int
	Reason                signal.Reason
}

func ms(n int) time.Duration { return time.Duration(n) * time.Millisecond }

// play runs a client for so many milliseconds, and calls sent for each offer, which returns its reply.
func play(p *Policy, doors []string, length int, sent func(door string, at int) reply) {
	events, failedSessions := map[int][]func(now mono.Time){}, 0
	p.Begin(0)
	for at := range length {
		now := mono.Start.Add(ms(at))
		for _, event := range events[at] {
			event(now)
		}
		if !p.Searching() {
			continue
		}
		door, due := p.Next(now, doors)
		if now < due {
			continue
		}
		offer, r := p.Send(now, door), sent(door, at)
		if r.MS == 0 {
			r = reply{MS: int(Timeout.Milliseconds()), Reason: "unreachable"}
		}
		events[at+r.MS] = append(events[at+r.MS], func(now mono.Time) {
			if r.Reason != "" {
				p.Failed(now, offer, signal.Reason(strings.TrimPrefix(string(r.Reason), "unreachable")), ms(r.RetryAfter), len(doors))
			} else if p.Wants(offer) {
				p.Granted(now)
				if end := at + r.MS + r.Lasts; r.Lasts > 0 {
					events[end] = append(events[end], func(mono.Time) { failedSessions++; p.Begin(failedSessions) })
				}
			}
		})
	}
}

type table struct {
	Silences []struct {
		Name             string
		Trains           []struct{ Packets, Every, For int }
		Stagger, Silence int
	}
	Cases []struct {
		Name, Offers string
		Home         string
		Shared       string
		Doors        []string
		Replies      []reply
		Random       float64
		Sender       bool
		From, For    int
	}
}

func sharedTable(t *testing.T) (shared table) {
	text, err := os.ReadFile("../../../web/test/retry.json")
	if err != nil || json.Unmarshal(text, &shared) != nil || len(shared.Cases)*len(shared.Silences) == 0 {
		t.Fatalf("the cases cannot be read: %v", err)
	}
	return shared
}

func TestTheSilencesThatThePlayerAllows(t *testing.T) {
	for _, c := range sharedTable(t).Silences {
		watchdog := Watchdog{Stagger: ms(c.Stagger)}
		now := mono.Start
		for _, train := range c.Trains {
			for range train.For / train.Every {
				if now = now.Add(ms(train.Every)); train.Packets > 0 {
					watchdog.Count(now, train.Packets)
				}
			}
		}
		if got := watchdog.Silence(); got != ms(c.Silence) {
			t.Errorf("%s: got %v", c.Name, got)
		}
	}
}

func TestTheCasesThatThePlayerPasses(t *testing.T) {
	for _, c := range sharedTable(t).Cases {
		var offers []string
		count := 0
		policy := New(func() float64 { return c.Random })
		policy.Home, policy.Shared, policy.Sender = c.Home, c.Shared, c.Sender
		play(policy, c.Doors, c.For, func(door string, at int) reply {
			if count++; at >= c.From {
				offers = append(offers, fmt.Sprint(door, at))
			}
			return c.Replies[min(count, len(c.Replies))-1]
		})
		if got := strings.Join(offers, " "); got != c.Offers {
			t.Errorf("%s:\n got %s\nwant %s", c.Name, got, c.Offers)
		}
	}
}

func TestNoRepliesDrawMoreThanFifteenOffersAndOneASecond(t *testing.T) {
	testkit.Slow(t)
	replies := []reply{
		{}, {MS: 1, Lasts: 1}, {MS: 1, Reason: "unreachable"}, {MS: 600, Reason: "unreachable"},
		{MS: 5, Reason: signal.Full}, {MS: 5, Reason: signal.Unavailable}, {MS: 5, Reason: signal.NotLive, RetryAfter: 1000},
	}
	for seed := range uint64(200) {
		random, count := rand.New(rand.NewPCG(seed, 0)), 0
		some := replies[random.IntN(3):][:2+random.IntN(4)]
		play(New(random.Float64), strings.Split("abcdefgh"[:1+seed%8], ""), 60_000, func(_ string, at int) reply {
			if count++; count > 15+at/1000 {
				t.Fatalf("seed %d: offer %d at %d ms", seed, count, at)
			}
			return some[random.IntN(len(some))]
		})
		if count < 15 {
			t.Errorf("seed %d: it gave up after %d offers", seed, count)
		}
	}
}
