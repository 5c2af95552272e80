package node

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/webhook"
)

func (p *plan) checkWebhook() error {
	if receiver, err := url.Parse(p.Webhook); p.Webhook != "" && (err != nil || receiver.Scheme != "http" && receiver.Scheme != "https" || receiver.Host == "") {
		return errors.New("--webhook: give a URL like https://example.com/spillway") // it is not quoted, since it may hold a password
	}
	return nil
}

// openWebhooks has the node answer the origins that send webhooks.
func (n *Node) openWebhooks() (err error) {
	if n.edge != nil {
		webhook.NotLiveCall.Handle(n.calls, n.notLive)
	}
	if n.origin == nil {
		return nil
	}
	n.webhooks, err = webhook.New(webhook.Config{
		Peers: n.peers(), URL: n.plan.Webhook, Ring: n.ring, StatePath: n.plan.statePath("webhooks.json"),
		Senders: n.reportSenders, KnowsFleet: n.knowsEveryOrigin, Host: n.machine.Host, Log: n.log,
	})
	if err != nil {
		return fmt.Errorf("--state-dir: %w; if you move that file away, the node copies the other origins' webhooks", err)
	}
	return nil
}

func (n *Node) knowsEveryOrigin() bool {
	_, hidden := n.fleet.HiddenOrigin()
	return !hidden && !n.unjoined()
}

func (n *Node) sendsWebhooks() bool { return n.webhooks != nil && n.plan.Webhook != "" }

func (n *Node) sendWebhooks() error {
	if n.sendsWebhooks() {
		n.runUntilClosed(n.webhooks.Run)
	}
	return nil
}

// notLive returns those of some streams for which the edge would tell a viewer so.
func (n *Node) notLive(_ context.Context, streams []media.StreamID) ([]media.StreamID, error) {
	live, _, err := n.liveStreams()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(streams), func(id media.StreamID) bool {
		return slices.Contains(live, id) || n.lowest().Beyond(id) || n.doubt(id) != nil
	}), nil
}

func (n *Node) reportSenders() (report webhook.Report) {
	stats := n.origin.Stats()
	for _, sender := range stats.Senders {
		switch sender.State {
		case signal.OnAir:
			airing := webhook.Airing{Stream: sender.Stream, Origin: n.plan.Name, Since: sender.PlacedSince.UnixMilli(), Holder: sender.Holder.String()}
			if sender.Rank.StandsBy {
				airing.Priority = &sender.Rank.Priority
			}
			if sender.Fresh() {
				report.OnAir = append(report.OnAir, airing)
			}
		case signal.Starting, signal.StandingBy:
			report.Waiting = append(report.Waiting, sender.Stream)
		default:
		}
	}
	for stream, at := range stats.SignOffs {
		report.Stopped = append(report.Stopped, webhook.Airing{Stream: stream, Since: at.UnixMilli()})
	}
	return report
}

func (n *Node) webhookWarnings() (warnings []string) {
	if !n.sendsWebhooks() {
		return nil
	}
	stats := n.webhooks.Stats()
	if stats.Problem != nil {
		warnings = append(warnings, fmt.Sprintf("%d webhooks are waiting to be sent again: %v", stats.Pending, stats.Problem))
	}
	if stats.DiskProblem != nil {
		warnings = append(warnings, "it cannot write its webhooks to disk: "+stats.DiskProblem.Error())
	}
	return warnings
}

func (s series) webhooks(stats webhook.Stats) {
	s.gauge("webhooks_pending", "Events that no origin is known to have delivered.", float64(stats.Pending))
	s.counter("webhooks_delivered_total", "Events that this origin has delivered.", stats.Delivered)
	s.counter("webhook_failures_total", "Attempts that failed.", stats.Failed)
	s.counter("webhooks_dropped_total", "Events that were given up.", stats.Dropped)
}
