// Package admin does what operators ask of the fleet through any one node, and is that node's listener for them.
// Package api gives its operations their addresses.
package admin

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/check"
	"spillway.example/spillway/internal/ops/orders"
	"spillway.example/spillway/internal/ops/status"
)

// What one node's admin listener asks of any node.
const (
	reportCall rpc.Method[struct{}, status.Node]   = "report"
	absentCall rpc.Method[struct{}, []status.Node] = "absent"
	drainCall  rpc.Method[struct{}, status.Node]   = "drain"
)

// Config is what a Service needs of its node.
type Config struct {
	peers.Peers
	Revocations *revocation.Service
	Collector   *Collector
	Orders      *orders.Book
	Loopback    bool // only this machine can reach the listener, so it asks for no token
	Tokens      token.Verifier
	State       func() status.State
	InService   func() bool  // a balancer without a fallback should use its door
	Stuck       func() error // says which of the node's main loops has stopped, if one has
	Report      func() status.Node
	Drain       func() // begins to empty the node, and returns at once
	Metrics     prometheus.Collector
	// EndViewer ends one of an edge's sessions, and returns once no backup can take it over.
	EndViewer func(ctx context.Context, session string) error
	BarClient func(broadcast, client string)
	// FrameSizes answers sizesCall. It is nil unless the node is an origin.
	FrameSizes func(media.StreamID) map[int][]check.Frame
	// Forecast answers forecastCall. It is nil unless the node is an edge.
	Forecast func([]status.Programme) status.Admission
	// MakePicture returns a stream's latest keyframe as a JPEG. It is nil unless the node is a packager.
	MakePicture func(ctx context.Context, stream media.StreamID, width int) ([]byte, error)
}

// Service is one node's part in all that. Its errors are *signal.Refusal.
type Service struct {
	Config
	survey *survey
}

// New makes the node answer other nodes' Services.
func New(config Config) *Service {
	s := &Service{Config: config, survey: &survey{config: config}}
	reportCall.Handle(config.Calls, func(context.Context, struct{}) (status.Node, error) { return config.Report(), nil })
	absentCall.Handle(config.Calls, func(context.Context, struct{}) ([]status.Node, error) { return absentReports(config.Members()), nil })
	drainCall.Handle(config.Calls, func(context.Context, struct{}) (status.Node, error) {
		config.Drain()
		return config.Report(), nil
	})
	sessionsCall.Handle(config.Calls, config.Collector.findSessions)
	whoseCall.Handle(config.Calls, s.whoseSession)
	expelCall.Handle(config.Calls, s.expel)
	if config.MakePicture != nil {
		pictureCall.Handle(config.Calls, func(ctx context.Context, r pictureRequest) ([]byte, error) {
			return config.MakePicture(ctx, r.Stream, r.Width)
		})
	}
	if config.Forecast != nil {
		forecastCall.Handle(config.Calls, func(_ context.Context, programmes []status.Programme) (status.Admission, error) {
			return config.Forecast(programmes), nil
		})
	}
	if config.FrameSizes != nil {
		sizesCall.Handle(config.Calls, func(_ context.Context, stream media.StreamID) (map[int][]check.Frame, error) {
			return config.FrameSizes(stream), nil
		})
	}
	return s
}

// Fleet returns a view that may be a little old. With anew, it shows all that was done before the call.
func (s *Service) Fleet(anew bool) status.Fleet {
	if anew {
		return s.survey.present()
	}
	return s.survey.fleet()
}

// Node returns one node's report.
func (s *Service) Node(ctx context.Context, name string) (status.Node, error) {
	return s.forward(ctx, reportCall, name)
}

// DrainNode has a node begin to empty itself, and returns its report.
func (s *Service) DrainNode(ctx context.Context, name string) (status.Node, error) {
	return s.forward(ctx, drainCall, name)
}

func (s *Service) forward(ctx context.Context, method rpc.Method[struct{}, status.Node], node string) (status.Node, error) {
	within, cancel := context.WithTimeout(ctx, s.Timeout(node))
	defer cancel()
	report, err := method.Call(within, s.Calls, node, struct{}{})
	if !errors.Is(err, rpc.ErrUnknownNode) {
		return report, err
	}
	strangers := s.Strangers(ctx)
	if slices.Contains(s.Running(), node) || slices.ContainsFunc(strangers.Enrolled, func(m fleet.Member) bool { return m.Name == node }) {
		return report, signal.Refuse(signal.Unavailable, "the fleet has a node named %.70q, but this one has not met it", node)
	}
	return report, Unless(peers.Union(strangers.Witnesses), signal.Refuse(signal.NotFound, "no node is named %.70q", node))
}

// Unreached names the nodes with one of some roles whose reports a view lacks, as peers.Peers.Gather does.
func (s *Service) Unreached(ctx context.Context, view status.Fleet, roles ...fleet.Role) []string {
	return s.Gather(ctx, func(nodes []string) (silent []string) {
		for _, role := range roles {
			silent = append(silent, view.Unreached(string(role))...)
		}
		asked := map[string]bool{}
		for _, node := range view.Nodes {
			asked[node.Name] = true
		}
		return append(silent, peers.Silent(nodes, asked)...)
	}, roles...)
}

// Unless returns a refusal that says that something does not exist, unless some nodes that may have it are unreached.
func Unless(unreached []string, refusal error) error {
	if len(unreached) == 0 {
		return refusal
	}
	return signal.Refuse(signal.Unavailable, "as far as this node knows, %s; but these have not answered: %.200s", signal.AsRefusal(refusal).Detail, strings.Join(unreached, ", "))
}
