package frontdoor

import (
	"context"
	"maps"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/signal"
)

// Our clients ask for a new session when one ends, and show the same certificate. So every edge refuses that of a session which an operator has ended.
// An edge that was out of reach learns of that from the others, and ends the session that it has given the client since.

const (
	// barredFor is far longer than a client takes to ask again, and to learn that it must stop.
	barredFor = time.Hour
	// While an edge has bars, it offers them to barsOfferedTo others every offerBarsEvery.
	barsOfferedTo, offerBarsEvery = 3, time.Second
	// barSkew is how far behind the clock of an edge that learns of a bar late may be. Its older sessions are other players with the same certificate.
	barSkew = 2 * time.Second
)

var errBarred = signal.Refuse(signal.ByOperator, "the broadcaster has ended this viewer's session")

// bar refuses a client's sessions of a broadcast from a time on.
type bar struct {
	Broadcast, Client string
	At, Latest        int64 // when it was first and last barred, in Unix milliseconds
}

func (b bar) key() string { return b.Client + "/" + b.Broadcast }

var barRules = replica.Rules[bar]{
	Key: bar.key,
	Merge: func(a, b bar) bar {
		a.At, a.Latest = min(a.At, b.At), max(a.Latest, b.Latest)
		return a
	},
	Expires: func(b bar) time.Time { return time.UnixMilli(b.Latest).Add(barredFor) },
}

// Bar refuses a client's next sessions of a broadcast. The client is as token.ClientID gives it.
func (h *Holders) Bar(broadcast, client string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now().UnixMilli()
	b := bar{broadcast, client, now, now}
	h.bars.Merge(b)
	for id, held := range h.holdings {
		if held.bar().key() == b.key() {
			held.spared = true
			h.holdings[id] = held
		}
	}
}

func (h holding) bar() bar { return bar{Broadcast: h.needs.Broadcast, Client: h.client} }

// predates reports whether a session is older than a bar on its client, and so is another player's.
func (h holding) predates(b bar) bool { return h.added != 0 && h.added < b.At-barSkew.Milliseconds() }

// barOn returns the bar on a session's client.
func (h *Holders) barOn(held holding) (b bar, found bool) {
	if h.bars.Empty() {
		return b, false
	}
	return h.bars.Get(held.bar().key())
}

// ShareBars makes an edge answer the others, and returns what offers them its bars until the context ends.
func (h *Holders) ShareBars(p peers.Peers) (offer func(context.Context)) {
	shared := replica.ShareAndOffer(h.bars, p, "bars", func([]bar) { h.endBarred() })
	return func(ctx context.Context) {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(offerBarsEvery):
			}
			if shared.Empty() {
				continue
			}
			var others []string
			for _, edge := range fleet.Sample(p.Members().WithRole(fleet.Edge), barsOfferedTo+1) {
				if edge.Name != p.Name && len(others) < barsOfferedTo {
					others = append(others, edge.Name)
				}
			}
			shared.Offer(ctx, others)
		}
	}
}

// endBarred ends the sessions that would have been refused if their bars had come in time.
func (h *Holders) endBarred() {
	h.mu.Lock()
	holdings := maps.Clone(h.holdings)
	h.mu.Unlock()
	for id, held := range holdings {
		if b, found := h.barOn(held); found && !held.spared && !held.predates(b) {
			h.Edge.EndFor(id, signal.ByOperator)
		}
	}
}
