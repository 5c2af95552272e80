package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/ops/status"
)

type atNode struct {
	Node string `path:"node"`
}

type fleetQuery struct {
	Anew bool `query:"anew" doc:"Ask every node now. Otherwise a view is reused for 0.5 s, and 3 ms more for each node."`
}

type drainRisks struct {
	Risks []string `json:"risks"`
}

type zoneList struct {
	Zones     []status.Zone `json:"zones"`
	Unreached []string      `json:"unreached" doc:"The edges that did not answer. Neither their viewers nor their room count."`
}

type checkQuery struct {
	Viewers int `query:"viewers" minimum:"0" doc:"The audience for which the edges must have room, without the largest of them."`
	Measure int `query:"measure" minimum:"0" maximum:"60" doc:"The most seconds for which to measure standbys' trails, of up to 64 streams. The answer waits for that."`
}

func (a *api) addNodes() {
	add(a, huma.Operation{
		OperationID: "check-fleet", Method: http.MethodGet, Path: "/check", Summary: "Pass or fail the fleet before an event",
	}, func(ctx context.Context, in *checkQuery) (status.Verdict, error) {
		return a.fleet.Check(ctx, in.Viewers, time.Duration(in.Measure)*time.Second)
	})
	add(a, huma.Operation{
		OperationID: "list-zones", Method: http.MethodGet, Path: "/zones", Summary: "Get each zone's demand, for an autoscaler",
		Description: "A zone needs `edges` times `demand`, divided by the share that you aim at. Before you remove edges, take `reserved` from `edges`, and add it to the result.",
	}, func(ctx context.Context, _ *struct{}) (zoneList, error) {
		view := a.fleet.Fleet(false)
		return zoneList{view.Zones(), a.fleet.Unreached(ctx, view, fleet.Edge)}, nil
	})
	add(a, huma.Operation{
		OperationID: "get-fleet", Method: http.MethodGet, Path: "/fleet", Summary: "Get every node's report, and their totals",
		Description: "This is what `spillway status --json` prints. A silent node delays it by 1.5 s, or by 3 s if it is in another zone.",
	}, func(_ context.Context, in *fleetQuery) (status.Fleet, error) { return a.fleet.Fleet(in.Anew), nil })
	add(a, huma.Operation{
		OperationID: "get-node", Method: http.MethodGet, Path: "/nodes/{node}", Summary: "Get one node's report",
	}, func(ctx context.Context, in *atNode) (status.Node, error) { return a.fleet.Node(ctx, in.Node) })
	add(a, huma.Operation{
		OperationID: "get-drain-risks", Method: http.MethodGet, Path: "/nodes/{node}/drain-risks", Summary: "Say what draining a node would take off the air",
	}, func(_ context.Context, in *atNode) (drainRisks, error) {
		return drainRisks{a.fleet.Fleet(true).DrainRisks(in.Node)}, nil
	})
	add(a, huma.Operation{
		OperationID: "drain-node", Method: http.MethodPost, Path: "/nodes/{node}/drain", Summary: "Empty a node", DefaultStatus: http.StatusAccepted,
		Description: "It takes nobody new until it is restarted. Its report has `drained` once it is empty.",
	}, func(ctx context.Context, in *atNode) (status.Node, error) { return a.fleet.DrainNode(ctx, in.Node) })
}
