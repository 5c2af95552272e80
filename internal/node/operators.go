package node

import (
	"context"
	"errors"
	"net/http"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/admin"
	"spillway.example/spillway/internal/ops/api"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/check"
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
	if n.edge != nil {
		config.Forecast = n.edge.Forecast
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
