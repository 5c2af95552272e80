package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// shownMachines is how many of the busiest machines the text summary lists, besides those with origins.
const shownMachines = 8

// MachineResult is one machine's load, in its busiest second unless a field says otherwise.
type MachineResult struct {
	Host       string        `json:"host"`
	Runs       string        `json:"runs"`
	Speed      float64       `json:"speed,omitempty"`
	Viewers    int           `json:"viewers"`
	Crossed    int           `json:"crossed"` // sessions of its viewers at other machines' edges
	Cores      int           `json:"cores"`
	Busy       float64       `json:"busy"`
	MeanBusy   float64       `json:"mean_busy"`
	Stolen     float64       `json:"stolen"` // the part of Busy that the host of a virtual machine withheld
	MeanStolen float64       `json:"mean_stolen"`
	EdgeCores  int           `json:"edge_cores"`
	EdgeBusy   float64       `json:"edge_busy"`
	MemoryMB   int64         `json:"memory_mb"`
	SentMbit   float64       `json:"sent_mbit"`
	MeanSent   float64       `json:"mean_sent_mbit"`
	GotMbit    float64       `json:"received_mbit"`
	Packets    int64         `json:"packets"`
	Dropped    int64         `json:"dropped"` // in the whole run
	Lag        record.Millis `json:"lag"`

	origin bool
}

// addMachines lists the machines, the busiest first. A run is void if one of them is missing or gave up.
func (r *Report) addMachines(s *scenario.Scenario, whole *record.Record) {
	var missing []string
	for i, m := range s.Machines {
		if !s.LosesPower(&s.Machines[i]) && !slices.ContainsFunc(whole.Machines, func(got record.Machine) bool { return got.Host == m.Host }) {
			missing = append(missing, m.Host)
		}
	}
	if len(missing) > 0 {
		r.Void = append(r.Void, "no record came from "+strings.Join(missing, ", "))
	}
	for _, m := range whole.Machines {
		if m.GaveUp != "" {
			r.Void = append(r.Void, fmt.Sprintf("the audience of %s gave up %s", m.Host, m.GaveUp))
		}
		r.Machines = append(r.Machines, machineResult(m, s.Fleet, whole.Parts))
	}
	if len(r.Void) > 0 {
		r.Outcome = check.Void
	}
	slices.SortStableFunc(r.Machines, func(a, b MachineResult) int { return cmp.Compare(b.Busy/float64(b.Cores), a.Busy/float64(a.Cores)) })
}

func machineResult(m record.Machine, fleet scenario.Fleet, parts []record.Part) MachineResult {
	const cores, mbit = 1e-3, 8e-6
	peak := func(s record.Series, unit float64) float64 { return float64(s.Peak()) * unit }
	mean := func(s record.Series, unit float64) float64 {
		return float64(s.Total()) * unit / float64(max(1, len(s)))
	}
	result := MachineResult{
		Host: m.Host, Runs: strings.Join(m.Nodes, " "), Speed: m.Speed, Viewers: m.Viewers, Crossed: m.Crossed,
		Cores: m.Cores, Busy: peak(m.Busy, cores), MeanBusy: mean(m.Busy, cores), EdgeCores: m.EdgeCores, EdgeBusy: peak(m.EdgeBusy, cores),
		Stolen: peak(m.Stolen, cores), MeanStolen: mean(m.Stolen, cores),
		MemoryMB: m.Memory.Peak(), SentMbit: peak(m.Sent, mbit), MeanSent: mean(m.Sent, mbit), GotMbit: peak(m.Received, mbit),
		Packets: m.Packets.Peak(), Dropped: m.Dropped, origin: len(m.Nodes) > 0 && fleet.RoleOf(m.Nodes[0]) == scenario.Origin,
	}
	if len(m.Nodes) > 3 {
		result.Runs = m.Nodes[0] + " to " + m.Nodes[len(m.Nodes)-1]
	}
	for _, part := range parts {
		if strings.HasPrefix(part.Name, m.Host+" ") {
			result.Lag = max(result.Lag, part.Lag)
		}
	}
	return result
}

// machineColumns heads the cells of a MachineResult.
var machineColumns = []string{
	"Machine", "Nodes", "Viewers", "Sessions elsewhere", "Cores: mean, peak", "Of those, stolen", "Edges' cores", "MB", "Mbit/s out: mean, peak", "In", "Packets/s", "Dropped", "Lag",
}

// Cells words the result for a table.
func (m MachineResult) Cells() []string {
	edges := ""
	if m.EdgeCores > 0 {
		edges = fmt.Sprintf("%.1f of %d", m.EdgeBusy, m.EdgeCores)
	}
	return strings.Split(fmt.Sprintf("%s\t%s\t%d\t%d\t%.1f, %.1f of %d\t%.1f, %.1f\t%s\t%d\t%.1f, %.1f\t%.1f\t%d\t%d\t%v",
		printable(m.Host), printable(m.Runs), m.Viewers, m.Crossed, m.MeanBusy, m.Busy, m.Cores, m.MeanStolen, m.Stolen, edges, m.MemoryMB,
		m.MeanSent, m.SentMbit, m.GotMbit, m.Packets, m.Dropped, m.Lag), "\t")
}

func (r *Report) printMachines(table io.Writer) {
	if len(r.Machines) == 0 {
		return
	}
	fmt.Fprintln(table, strings.Join(machineColumns, "\t"))
	for i, m := range r.Machines {
		if i < shownMachines || m.origin {
			fmt.Fprintln(table, strings.Join(m.Cells(), "\t"))
		}
	}
	fmt.Fprintln(table)
}

// describeFleet gives the size of the fleet as the record shows it.
func describeFleet(s *scenario.Scenario, r *record.Record, edgesSeen int) string {
	if len(r.Nodes) == 0 {
		return fmt.Sprintf("a fleet that the lab did not run, in which viewers reached %d edges (the scenario says %d)", edgesSeen, s.Fleet.Edges)
	}
	sizes := map[scenario.Role]int{}
	for _, node := range r.Nodes {
		sizes[scenario.Role(node.Role)]++
	}
	text := fmt.Sprintf("origins %d, relays %d, edges %d", sizes[scenario.Origin], sizes[scenario.Relay], sizes[scenario.Edge])
	if len(r.Machines) > 0 {
		crossed := 0
		for _, m := range r.Machines {
			crossed += m.Crossed
		}
		text += fmt.Sprintf(" on %d machines, %d sessions from one machine to another", len(r.Machines), crossed)
	}
	return text
}
