package node

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/webhook"
)

const webhooksFile, depositsFile, panelFile = "webhooks.json", "webhook-deposits.log", "webhook-panel.json"

func (p *plan) checkWebhook() error {
	if receiver, err := url.Parse(p.Webhook); p.Webhook != "" && (err != nil || receiver.Scheme != "http" && receiver.Scheme != "https" || receiver.Host == "") {
		return errors.New("--webhook: give a URL like https://example.com/spillway") // it is not quoted, since it may hold a password
	}
	return nil
}

// openWebhooks has the node answer the origins that send webhooks.
func (n *Node) openWebhooks() error {
	if n.edge != nil || n.plan.has(fleet.Packager) {
		webhook.NotLiveCall.Handle(n.calls, n.notLive)
		webhook.GoneCall.Handle(n.calls, n.originsGone)
	}
	deposits, err := webhook.OpenDeposits(n.plan.statePath(depositsFile), n.log)
	if err != nil {
		return fmt.Errorf("--state-dir: %w", err)
	}
	if n.closeState(deposits.Close); n.origin == nil {
		webhook.KeepDeposits(deposits, n.peers())
		return nil
	}
	path, err := n.webhooksPath()
	if err != nil {
		return fmt.Errorf("--webhook needs a directory for unsent events; give --state-dir: %w", err)
	}
	n.webhooks, err = webhook.New(webhook.Config{
		Peers: n.peers(), Fleet: n.fleet, Deposits: deposits, Feeds: &n.feeds, URL: n.plan.Webhook, Ring: n.ring, StatePath: path, FormerPath: n.formerWebhooksPath(),
		PanelPath: n.plan.statePath(panelFile), Senders: n.reportSenders, KnowsFleet: n.knowsEveryOrigin, Host: n.machine.Host, Log: n.log,
	})
	if err != nil {
		return fmt.Errorf("--state-dir: %w; if you move that file away, the node copies the other origins' webhooks", err)
	}
	return nil
}

// webhooksPath returns the file in which an origin keeps its webhooks, or "" if it has none.
func (n *Node) webhooksPath() (string, error) {
	if n.plan.Webhook == "" || n.plan.StateDir != "" || n.machine.WebhookDir == nil {
		return n.plan.statePath(webhooksFile), nil
	}
	directory, err := n.machine.WebhookDir(n.plan.Name)
	if err != nil {
		return "", err
	}
	n.log.Info("keeping unsent webhooks on disk", "directory", directory)
	return filepath.Join(directory, webhooksFile), statefile.MakeDirectory(directory)
}

// formerWebhooksPath returns the file that an origin had before it was given a state directory, or "" if it cannot have had one.
func (n *Node) formerWebhooksPath() string {
	if n.plan.Webhook == "" || n.plan.StateDir == "" || n.machine.WebhookDir == nil {
		return ""
	}
	directory, err := n.machine.WebhookDir(n.plan.Name)
	if err != nil {
		return ""
	}
	return filepath.Join(directory, webhooksFile)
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

// notLive returns those of some streams for which the edge or packager would tell a viewer so.
func (n *Node) notLive(_ context.Context, streams []media.StreamID) ([]media.StreamID, error) {
	live, _, err := n.liveStreams()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(streams), func(id media.StreamID) bool {
		return slices.Contains(live, id) || n.lowest().Beyond(id) || n.doubt(id) != nil
	}), nil
}

// originsGone reports whether the edge or packager takes all of some origins for dead, and would call a stream that it does not know not live.
func (n *Node) originsGone(_ context.Context, origins []string) (bool, error) {
	anyAlive := slices.ContainsFunc(n.fleet.View().Alive, func(m fleet.Member) bool { return slices.Contains(origins, m.Name) })
	return !anyAlive && n.lowest().Ready() && n.doubt(media.StreamID{}) == nil, nil
}

func (n *Node) reportSenders() (report webhook.Report) {
	stats := n.origin.Stats()
	for _, sender := range stats.Senders {
		switch {
		case sender.State == signal.Starting, sender.State == signal.StandingBy:
			report.Waiting = append(report.Waiting, sender.Stream)
		case !sender.Fresh():
		case sender.Airs():
			airing := webhook.Airing{
				Stream: sender.Stream, Origin: n.plan.Name, Holder: sender.Holder.String(),
				Since: sender.PlacedSince.UnixMilli(), Quiet: sender.SilentFor().Milliseconds(),
			}
			if sender.Rank.StandsBy {
				airing.Priority = &sender.Rank.Priority
			}
			report.OnAir = append(report.OnAir, airing)
		case sender.HoldsStream():
			report.Silent = append(report.Silent, sender.Stream)
		}
	}
	for stream, signOff := range stats.SignOffs {
		report.Stopped = append(report.Stopped, webhook.Airing{Stream: stream, Since: signOff.OnAirSince.UnixMilli()})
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
	if stats.Withheld() > 0 {
		warnings = append(warnings, fmt.Sprintf("%d webhooks are waiting until this origin reaches the other origins, or most of the voters", stats.Pending))
	}
	if stats.DiskProblem != nil {
		warnings = append(warnings, "it cannot write its webhooks to disk: "+stats.DiskProblem.Error())
	}
	return warnings
}

func (s series) webhooks(stats webhook.Stats) {
	s.gauge("webhooks_pending", "Events that no origin is known to have delivered.", float64(stats.Pending))
	s.gauge("webhooks_withheld", "Events that wait because this origin may be on the side of a split that sends none.", float64(stats.Withheld()))
	s.counter("webhooks_delivered_total", "Events that this origin has delivered.", stats.Delivered)
	s.counter("webhook_failures_total", "Attempts that failed.", stats.Failed)
	s.counter("webhooks_dropped_total", "Events that were given up.", stats.Dropped)
}
