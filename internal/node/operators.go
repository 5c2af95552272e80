package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/admin"
	"spillway.example/spillway/internal/ops/api"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/check"
	"spillway.example/spillway/internal/ops/usage"
)

// operators returns the handler of the admin listener.
func (n *Node) operators(tokens token.Verifier) http.Handler {
	config := admin.Config{
		Peers: n.peers(), Collector: n.collector, Revocations: n.revocations, Loopback: n.plan.admin.Addr().IsLoopback(), Tokens: tokens,
		State: n.state, InService: n.inService, Stuck: n.stuck, Report: n.report, Drain: func() { n.Drain() }, Metrics: metrics{n},
		BarClient: n.holders.Bar,
		EndViewer: func(ctx context.Context, session string) error {
			return n.edge.Expel(ctx, session, audience.ByOperator)
		},
	}
	if config.Orders = n.followOrders(); n.packager != nil {
		config.MakePicture = n.packager.Picture
	}
	if n.origin != nil {
		config.FrameSizes = n.frameSizes
	}
	service := admin.New(config)
	return service.Handler(api.New(service))
}

func (n *Node) frameSizes(stream media.StreamID) map[int][]check.Frame {
	all, now := map[int][]check.Frame{}, mono.Now()
	for priority, frames := range n.origin.FrameSizes(stream) {
		for _, frame := range frames {
			all[priority] = append(all[priority], check.Frame{At: frame.Captured.Sub(now), Bytes: frame.Bytes})
		}
	}
	return all
}

func (p *plan) readAdminCertificate() (err error) {
	if (p.AdminCert == "") != (p.AdminKey == "") {
		return errors.New("--admin-cert and --admin-key need each other, and one is empty")
	}
	if p.AdminCert != "" {
		p.adminCertificate, err = frontdoor.LoadCertificate(p.AdminCert, p.AdminKey)
	}
	return err
}

// openUsage reads the ledger of what broadcasts have used. A damaged one may be the only copy, so it is set aside. The event must go on without it.
func (n *Node) openUsage() (err error) {
	path := n.plan.statePath("usage.log")
	if n.usage, err = replica.Open(path, usage.Rules); err != nil {
		aside := fmt.Sprint(path, ".damaged-", time.Now().Unix())
		n.usageDamage = fmt.Sprintf("its usage could not be read (%v), so it has only what other nodes had; the file is now %s", err, aside)
		if err := os.Rename(path, aside); err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
		if n.usage, err = replica.Open(path, usage.Rules); err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
	}
	n.closeState(n.usage.Close)
	return nil
}

func (n *Node) usageWarnings() []string {
	if err := n.usage.Problem(); err != nil {
		return []string{"it cannot write the broadcasts' usage to disk: " + err.Error()}
	} else if n.usageDamage != "" {
		return []string{n.usageDamage}
	}
	return nil
}
