package node

import "spillway.example/spillway/internal/ops/status"

func (n *Node) listenToGateways() error {
	if n.origin != nil {
		n.feeds.Listen(n.calls)
	}
	return nil
}

func (s series) feeds(feeds []status.Feed) {
	counts := map[status.FeedState]int{}
	for _, feed := range feeds {
		counts[feed.State]++
	}
	for _, state := range []status.FeedState{status.FeedPassing, status.FeedConverting, status.FeedImpaired, status.FeedRefused, status.FeedLost} {
		s.with("state", string(state)).gauge("gateway_feeds", "Feeds that the ingest gateways have reported. Every origin counts them all.", float64(counts[state]))
	}
}
