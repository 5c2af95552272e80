package api

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/admin"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

type listQuery struct {
	OfBroadcast
	Paging
}

type broadcastList struct {
	Broadcasts []status.Broadcast `json:"broadcasts"`
	status.Page
}

type streamList struct {
	Streams []status.Stream `json:"streams"`
	status.Page
}

type senderList struct {
	Senders []status.Sender `json:"senders"`
	status.Page
}

type usageList struct {
	Usage []status.Usage `json:"usage"`
	status.Page
}

func (a *api) addBroadcasts() {
	add(a, huma.Operation{
		OperationID: "list-broadcasts", Method: http.MethodGet, Path: "/broadcasts", Summary: "List the broadcasts",
		Description: "They have a sender, or have had a viewer in the last 6 hours.",
	}, a.listBroadcasts)
	add(a, huma.Operation{
		OperationID: "get-broadcast", Method: http.MethodGet, Path: "/broadcasts/{broadcast}", Summary: "Get one broadcast's figures, with its trend",
	}, a.getBroadcast)
	add(a, huma.Operation{
		OperationID: "get-quality", Method: http.MethodGet, Path: "/broadcasts/{broadcast}/quality", Summary: "Get a broadcast's quality by zone and kind of device",
		Description: "It covers what the nodes that are running have counted since they started.",
	}, func(ctx context.Context, in *InBroadcast) (status.Quality, error) {
		return a.fleet.Collector.Quality(ctx, string(in.Broadcast)), nil
	})
	add(a, huma.Operation{OperationID: "list-streams", Method: http.MethodGet, Path: "/streams", Summary: "List the streams that have a sender"}, a.listStreams)
	add(a, huma.Operation{OperationID: "list-senders", Method: http.MethodGet, Path: "/senders", Summary: "List the senders, on air or not"}, a.listSenders)
	add(a, huma.Operation{
		OperationID: "list-usage", Method: http.MethodGet, Path: "/usage", Summary: "List each broadcast's bytes and watch time",
		Description: "They are kept for 400 days. Bill a period by the difference of two readings whose `unreached` is empty. Those only rise, through any restart.",
	}, a.listUsage)
}

func (a *api) listBroadcasts(ctx context.Context, in *Paging) (list broadcastList, _ error) {
	view := a.fleet.Fleet(false)
	if view.CountedBy == "" {
		return list, signal.Refuse(signal.Unavailable, "origins count the audience, and none has answered with a count")
	}
	unreached := peers.Union(view.Uncounted, a.fleet.Unreached(ctx, view, fleet.Origin, fleet.Edge))
	list.Broadcasts, list.Page = pageOf(view.AllBroadcasts(), func(b status.Broadcast) string { return b.Name }, *in, unreached)
	return list, nil
}

func (a *api) getBroadcast(ctx context.Context, in *InBroadcast) (audience.Broadcast, error) {
	name := string(in.Broadcast)
	count, err := a.fleet.Collector.Fleet(ctx, audience.Query{Broadcast: name})
	if err != nil || len(count.Broadcasts) > 0 {
		return append(count.Broadcasts, audience.Broadcast{})[0], err
	}
	view := a.fleet.Fleet(false)
	if len(view.Streams(name)) > 0 {
		return audience.Figures{Broadcast: name}.Describe(), nil
	}
	return audience.Broadcast{}, admin.Unless(a.fleet.Unreached(ctx, view, fleet.Origin), signal.Refuse(signal.NotFound, "nobody sends %q, or has lately tried to watch it", name))
}

func (a *api) listStreams(ctx context.Context, in *listQuery) (list streamList, _ error) {
	view := a.fleet.Fleet(false)
	key := func(s status.Stream) string { return s.Broadcast + "/" + s.Name }
	list.Streams, list.Page = pageOf(view.Streams(string(in.Broadcast)), key, in.Paging, a.fleet.Unreached(ctx, view, fleet.Origin))
	return list, nil
}

func (a *api) listSenders(ctx context.Context, in *listQuery) (list senderList, _ error) {
	view := a.fleet.Fleet(false)
	senders := slices.DeleteFunc(slices.Clone(view.Senders), func(s status.Sender) bool { return in.Broadcast != "" && s.Broadcast != string(in.Broadcast) })
	key := func(s status.Sender) string {
		return strings.Join([]string{s.Broadcast, s.Stream, s.Origin, s.Address}, "/")
	}
	list.Senders, list.Page = pageOf(senders, key, in.Paging, a.fleet.Unreached(ctx, view, fleet.Origin))
	return list, nil
}

func (a *api) listUsage(ctx context.Context, in *listQuery) (list usageList, _ error) {
	all, unreached, err := a.fleet.Collector.Usage(ctx)
	all = slices.DeleteFunc(all, func(u status.Usage) bool { return in.Broadcast != "" && u.Broadcast != string(in.Broadcast) })
	list.Usage, list.Page = pageOf(all, func(u status.Usage) string { return u.Broadcast }, in.Paging, unreached)
	return list, err
}
