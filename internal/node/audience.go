package node

import (
	"context"
	"fmt"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/admin"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/sessionlog"
	"spillway.example/spillway/internal/ops/signoffs"
	"spillway.example/spillway/internal/ops/usage"
	"spillway.example/spillway/internal/origin"
)

// A node's metrics have the viewers of its namedBroadcasts largest broadcasts, and all figures of the detailedBroadcasts largest.
// That is at most about 2,200 series.
const namedBroadcasts, detailedBroadcasts = 500, 50

// counting is the node's part in telling operators of their audience.
type counting struct {
	register   audience.Register
	collector  *admin.Collector
	usage      *replica.Set[usage.Entry]
	usageAside []string        // the damaged files of it that were there at the start
	sessionLog *sessionlog.Log // nil without --session-log
}

func (n *Node) peers() peers.Peers {
	return peers.Peers{Name: n.plan.Name, Calls: n.calls, Members: n.fleet.View, Voters: n.fleet.VotersOrStandIns, Strangers: n.strangers}
}

// startCounting comes before the roles start, so that the session log outlasts the last session.
func (n *Node) startCounting() error {
	if err := n.openUsage(); err != nil {
		return err
	}
	n.register.Node, n.collector = n.plan.Name, admin.NewCollector(n.peers(), &n.register, n.usage)
	n.collector.UsageDamaged = func() bool { return n.usageDamage() != "" }
	n.register.Revoked = func(holder signal.Holder) bool { return n.verifier().CheckHolder(holder) != nil }
	return n.openSessionLog()
}

func (n *Node) openSessionLog() (err error) {
	if n.plan.SessionLog == "" {
		return nil
	}
	if n.sessionLog, err = sessionlog.Open(n.plan.SessionLog, n.log); err != nil {
		return fmt.Errorf("--session-log: %w", err)
	}
	n.register.Ended = n.sessionLog.Add
	n.onClose(n.sessionLog.Flush)
	return nil
}

func (n *Node) acceptSignOffs() error {
	n.signOffs = signoffs.Open(n.peers(), func() map[media.StreamID]origin.SignOff {
		if n.origin == nil {
			return nil
		}
		return n.origin.Stats().SignOffs
	})
	return nil
}

// startCollecting has an origin add up the fleet's counts. Any other node may have to keep a copy of them.
func (n *Node) startCollecting() error {
	n.runUntilClosed(n.collector.KeepUsage)
	if n.plan.has(fleet.Edge) {
		n.runUntilClosed(n.collector.KeepAnnouncing)
	}
	if n.plan.has(fleet.Origin) {
		n.runUntilClosed(n.collector.Run)
		n.runUntilClosed(func(ctx context.Context) { n.collector.KeepMerging(ctx, n.fed) })
	} else { // its readiness does not wait for a copy
		n.runUntilClosed(func(ctx context.Context) { n.collector.KeepMerging(ctx, func() bool { return true }) })
	}
	return nil
}

// broadcasts takes the node's own counts, the largest audience first.
func (s series) broadcasts(all []audience.Counts, isEdge bool) {
	const viewersHelp = `Viewers whom this edge serves. The broadcast "(other)" has those of all but the largest 500.`
	others := 0
	for place, counts := range all {
		s := s.with("broadcast", counts.Broadcast)
		if place >= namedBroadcasts || counts.Broadcast == audience.Other {
			others += counts.Gauges.Viewers
		} else if isEdge {
			s.gauge("broadcast_viewers", viewersHelp, float64(counts.Gauges.Viewers))
		}
		if place >= detailedBroadcasts {
			continue
		}
		if isEdge {
			s.broadcast(counts.Gauges, counts.Totals)
		}
		for reason, count := range counts.Totals.Refusals {
			s.with("reason", string(reason)).counter("broadcast_refusals_total", "Viewers' offers that this front door refused, but not for a bad token or request.", uint64(count))
		}
	}
	if others > 0 {
		s.with("broadcast", audience.Other).gauge("broadcast_viewers", viewersHelp, float64(others))
	}
}

func (s series) broadcast(gauges audience.Gauges, totals audience.Totals) {
	s.gauge("broadcast_viewers_frozen", "Viewers whose main picture is frozen while its sender sends.", float64(gauges.Frozen))
	for layer, viewers := range gauges.Layers {
		s.with("layer", strconv.Itoa(layer)).gauge("broadcast_layer_viewers", "Viewers by the layer of their main picture; layer 0 is the lowest.", float64(viewers))
	}
	s.counter("broadcast_sessions_total", "Sessions that began at this edge and connected. A migration is not a new one.", uint64(totals.Sessions))
	s.counter("broadcast_freezes_total", "Times that a viewer's main picture froze.", uint64(totals.Freezes))
	s.counter("broadcast_sent_bytes_total", "Media that this edge has sent to viewers.", uint64(totals.Bytes))
	s.write(prometheus.CounterValue, "broadcast_watch_seconds_total", "Time that viewers have spent at this edge.", totals.WatchSeconds())
	s.write(prometheus.CounterValue, "broadcast_frozen_seconds_total", "The part of that for which they were frozen.", totals.FrozenSeconds())
	var sessions uint64
	buckets := map[float64]uint64{}
	for bucket, count := range totals.FirstFrames {
		if sessions += uint64(count); bucket < len(audience.FirstFrameBounds) {
			buckets[audience.FirstFrameBounds[bucket].Seconds()] = sessions
		}
	}
	description := prometheus.NewDesc("spillway_broadcast_first_frame_seconds", "From an offer reaching this edge to its first frame leaving.", s.names, nil)
	s.out <- prometheus.MustNewConstHistogram(description, sessions, totals.FirstFrameTime.Seconds(), buckets, s.values...)
}

func (s series) peaks(summary audience.Summary) {
	for _, figures := range summary.Broadcasts[:min(len(summary.Broadcasts), namedBroadcasts)] {
		s.with("broadcast", figures.Broadcast).
			gauge("broadcast_peak_viewers", "The most viewers at once in the whole fleet. Up to three origins give it, so take the max.", float64(figures.Peak.Viewers))
	}
}
