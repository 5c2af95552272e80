package run

import (
	"cmp"
	"context"
	"errors"
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
	"spillway.example/spillway/lab/shaper"
)

// defaultLinkQueue is the depth of an edge_link's queue, unless the scenario gives one.
const defaultLinkQueue = 50 * time.Millisecond

// shapeLinks puts the scenario's edge_link, if it has one, behind each edge's media port.
func (f *fleet) shapeLinks(edgeLink scenario.EdgeLink, network *shaper.Network) error {
	if edgeLink.Rate == 0 {
		return nil
	}
	if network == nil {
		return errors.New("only `spillway-lab run` plays a scenario with an edge_link")
	}
	var links []shaper.Link
	for _, edge := range f.Role(string(scenario.Edge)) {
		links = append(links, shaper.Link{Port: edge.Media.Port(), Rate: edgeLink.Rate, Queue: cmp.Or(edgeLink.Queue, defaultLinkQueue)})
	}
	f.shaped = network
	return network.Lay(links)
}

// followLinks notes what the kernel has passed and dropped on each edge's link, once a second.
func (f *fleet) followLinks(ctx context.Context, start time.Time) (err error) {
	if f.shaped == nil {
		return nil
	}
	var last map[uint16]shaper.Counters
	var lastAt time.Time
	eachSecond(ctx, start, func(now record.Millis) {
		next, failed := f.shaped.Counters()
		if err = cmp.Or(err, failed); err != nil {
			return
		}
		elapsed := time.Since(lastAt).Seconds() // a late reading must not look like a fast link
		for _, n := range f.nodes {
			if counters, shaped := next[n.Media.Port()]; shaped && now > 0 {
				n.mu.Lock()
				n.account.LinkSent.Add(now-record.Second, int64(float64(counters.Bytes-last[n.Media.Port()].Bytes)/elapsed))
				n.account.LinkOverflows = counters.Dropped
				n.mu.Unlock()
			}
		}
		last, lastAt = next, time.Now()
	})
	return err
}

// pathLoads returns how busy the edges' links were, as the judge needs it of a limit that they were not told of.
func pathLoads(edgeLink scenario.EdgeLink, nodes []record.Node) record.Named {
	if edgeLink.Rate == 0 || edgeLink.Stated {
		return nil
	}
	loads := record.Named{}
	for _, n := range nodes {
		for _, sent := range n.LinkSent {
			loads[n.Name] = append(loads[n.Name], int64(8*float64(sent)/float64(edgeLink.Rate)*float64(time.Second)))
		}
	}
	return loads
}
