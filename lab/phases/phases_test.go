package phases_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/lab/phases"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

func TestPhasesFindTheLastMachineAndItsTime(t *testing.T) {
	steady := func(ms int64) record.Series { return slices.Repeat(record.Series{ms}, 20) }
	r := &record.Record{Faults: []record.Fault{
		{Name: "kill", Effect: record.EdgeDead, Nodes: []string{"edge-3"}, Span: record.Span{From: 10000, To: record.Never}},
		{Name: "harmless", Effect: record.RelayDead, Span: record.Span{From: 15000, To: record.Never}},
	}}
	for i := range 10 {
		edge, first := fmt.Sprint("edge-", i), record.Millis(1100+100*i)
		r.Nodes = append(r.Nodes, record.Node{Name: edge, Role: "edge", CPU: steady(750), Kernel: steady(500), Queued: steady(375)})
		r.Machines = append(r.Machines, record.Machine{Host: fmt.Sprint("m", i), Nodes: []string{edge}, Cores: 2, Busy: steady(1000), Lab: steady(250)})
		r.Viewers = append(r.Viewers, record.Viewer{
			Span: record.Span{From: 1000, To: 20000}, Sessions: []record.Session{{Asked: 1000, Admitted: 1010, Edge: edge}},
			Lines: []record.Line{{
				Start: record.Stall{Span: record.Span{From: 1000, To: first}},
				Gaps:  []record.Stall{{Span: record.Span{From: 9990, To: 10090}}, {Span: record.Span{From: 12000, To: 13000}}},
			}},
		})
	}
	r.Machines[9].Busy, r.Machines[9].Stolen = steady(2000), steady(1000)

	all := phases.Of([]scenario.Wave{{To: 2 * time.Second}}, r)
	if len(all) != 2 {
		t.Fatalf("got %d phases, want the wave and the kill", len(all))
	}
	wave, kill := all[0], all[1]
	if wave.Half != 1500 || wave.Most != 1900 || wave.Last != 2000 || wave.Laggard.Host != "m9" || wave.Time.Idle != 0.45 {
		t.Errorf("the wave is %+v", wave)
	}
	if want := (phases.Time{Computing: 0.125, Sending: 0.25, Lab: 0.125, Stolen: 0.5, Queued: 0.5}); wave.LaggardTime != want {
		t.Errorf("the last machine's time is %+v, want %+v", wave.LaggardTime, want)
	}
	if kill.Waits.Count() != 1 || kill.Waits.Quantile(1) != 100 || kill.Last != 90 {
		t.Errorf("only the first gap of the dead edge's viewer should count: %+v", kill)
	}

	var text strings.Builder
	if phases.Print(&text, all); !strings.Contains(text.String(), "1.5s, 1.9s, 2s") {
		t.Errorf("the table lacks the wave's times:\n%s", &text)
	}
	if got := phases.Of([]scenario.Wave{{To: 2 * time.Second}}, &record.Record{Viewers: r.Viewers}); len(got) != 0 {
		t.Errorf("a record without machines has the phases %+v", got)
	}
}
