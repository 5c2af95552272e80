package check_test

import (
	"testing"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
)

func TestFiguresOfManyStreams(t *testing.T) {
	viewer := func(stream, edge string, from, wait record.Millis) record.Viewer {
		start := record.Stall{Span: record.Span{From: from, To: from + wait}}
		return record.Viewer{Span: record.Span{From: from, To: 30_000}, Sessions: []record.Session{{Asked: from, Admitted: from, Edge: edge}}, Lines: []record.Line{{Stream: stream, Start: start}}}
	}
	edge := func(name, zone string, streams ...string) record.Node {
		return record.Node{Name: name, Role: "edge", Zone: zone, Carried: []record.Carriage{{At: 20_000, Streams: streams}}}
	}
	r := &record.Record{
		Senders: []record.Sender{{Stream: "small", Match: &record.Span{To: record.Never}}, {Stream: "large"}},
		Viewers: []record.Viewer{
			viewer("small", "a", 0, 700), viewer("small", "a", 1000, 1500), // the second is not the edge's first
			viewer("large", "a", 0, 200), viewer("large", "b", 0, 200), viewer("large", "c", 11_000, 2000),
		},
		Faults: []record.Fault{{Span: record.Span{From: 10_000, To: 12_000}, Effect: record.EdgeDead, Nodes: []string{"failed"}, Count: 1}},
		Nodes: []record.Node{
			edge("a", "", "small", "large"), edge("b", "", "small", "large"), edge("c", "", "large"), edge("failed", "", "small"), edge("far", "west", "small"),
			{Name: "idle", Role: "edge", IdleBytes: record.Series{1000, 50_000}},
		},
	}
	expect := func(want map[string]float64) {
		t.Helper()
		for _, f := range check.Judge(r, check.Fleet{Seats: 2}, nil).Figures {
			if value, wanted := want[f.Name]; wanted && *f.Value == value {
				delete(want, f.Name)
			}
		}
		if len(want) > 0 {
			t.Errorf("the figures are not %v", want)
		}
	}
	expect(map[string]float64{"first_viewer_max": 700, "stream_reach": 2, "idle_edge_mbit": 0.4, "sender_outage_max": 30_000})
	for _, name := range []string{"d", "e", "f", "g"} {
		r.Nodes = append(r.Nodes, edge(name, "", "unwatched"))
	}
	expect(map[string]float64{"stream_reach": 4})
}
