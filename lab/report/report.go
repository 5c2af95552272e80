// Package report presents a verdict: as text, as JSON, and as a page that needs no other file.
package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/scenario"
)

// The files of a report.
const (
	DataName = "report.json"
	PageName = "report.html"
)

// quoted is how many violations of each promise the text summary shows.
const quoted = 3

// Report is a verdict, and what was run to reach it.
type Report struct {
	Scenario string        `json:"scenario"`
	About    string        `json:"about,omitempty"`
	Seed     uint64        `json:"seed"`
	Start    time.Time     `json:"start"`
	Duration record.Millis `json:"duration"`
	Setup    []string      `json:"setup"`
	*check.Verdict
	Machines []MachineResult `json:"machines,omitempty"` // the busiest first
}

// New judges the record of a scenario.
func New(s *scenario.Scenario, r *record.Record) *Report {
	report := &Report{
		Scenario: s.Name, About: strings.TrimSpace(s.About), Seed: s.Seed, Start: r.Start.UTC(), Duration: record.ToMillis(s.Duration),
		Verdict: check.Judge(r, s.Claims(r), s.Thresholds),
	}
	report.Setup = describe(s, describeFleet(s, r, len(report.Edges)))
	report.addMachines(s, r)
	return report
}

// describe says what a reader must know to compare this run's figures with another's.
func describe(s *scenario.Scenario, fleet string) []string {
	if seats := s.SeatsPerEdge(); seats > 0 {
		fleet += fmt.Sprintf(", seats per edge %d", seats)
	}
	if s.Fleet.EdgeShards > 0 {
		fleet += fmt.Sprintf(", shards per edge %d", s.Fleet.EdgeShards)
	}
	if s.Fleet.EdgeCores > 0 {
		fleet += fmt.Sprintf(", cores per edge %d", s.Fleet.EdgeCores)
	}
	if s.Fleet.EdgeRate > 0 {
		fleet += fmt.Sprintf(", rate per edge %v", s.Fleet.EdgeRate)
	}
	if rate := s.Fleet.EdgeLink.Rate; rate > 0 {
		fleet += fmt.Sprintf(", links shaped to %v", rate)
	}
	if s.Fleet.EdgePackets > 0 {
		fleet += fmt.Sprintf(", packets a second per edge %d", s.Fleet.EdgePackets)
	}
	if s.Fleet.Doors > 0 {
		fleet += fmt.Sprintf(", separate front doors %d", s.Fleet.Doors)
	}
	offload := map[bool]string{true: "on", false: "off"}[s.Offload]
	setup := []string{fleet, fmt.Sprintf("%d viewers for %v, offload %s, seed %d", s.Viewers, s.Duration, offload, s.Seed)}
	for _, sender := range s.Senders {
		var rates []string
		for _, layer := range sender.Layers {
			rates = append(rates, layer.Rate.String())
		}
		setup = append(setup, sender.Stream+": "+strings.Join(rates, " / "))
	}
	if matches := s.DrawMatches(); matches != nil {
		setup = append(setup, fmt.Sprintf("%d matches", len(matches)))
	}
	return setup
}

// Save writes the report's files into a directory, which it creates if need be.
func (r *Report) Save(dir string) error {
	data, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	var html bytes.Buffer
	if err := page.Execute(&html, r); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, DataName), append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, PageName), html.Bytes(), 0o644)
}

// Remove takes an earlier run's report out of a directory, so that a run without a verdict does not seem to have that one.
func Remove(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, DataName)), os.RemoveAll(filepath.Join(dir, PageName)))
}

// Print writes a summary for a terminal, with the verdict last.
func (r *Report) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s: %s\n\n", r.Scenario, strings.Join(r.Setup, "; "))
	for _, f := range r.Figures {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", f.Label, value(f), threshold(f), map[bool]string{true: "MISSED"}[f.Missed])
	}
	fmt.Fprintln(table)
	r.printMachines(table)
	if len(r.Unclean) > 0 {
		fmt.Fprintf(table, "Not clean: %s\n", counts(r.Unclean))
	}
	if len(r.Edges) > 0 {
		e := r.Edges[0]
		fmt.Fprintf(table, "Worst edge: %s, with %d of %d viewers clean and first frame p99 %v\n", edgeName(e.Name), e.Clean, e.Viewers, e.FirstFrame.P99)
	}
	for _, p := range r.Promises {
		fmt.Fprintf(table, "%v\t%s\t%s\t%s\n", p.ID, standing(p), p.Title, tally(p))
	}
	table.Flush()
	fmt.Fprintln(w, waits(r.Waits))
	if len(r.Flaws) > 0 {
		fmt.Fprintf(w, "Flaws: %s\n", printable(counts(r.Flaws)))
	}
	for _, p := range r.Promises {
		for _, violation := range p.Evidence[:min(quoted, len(p.Evidence))] {
			fmt.Fprintf(w, "%v %s\n", p.ID, printable(violation.String()))
		}
	}
	for _, doubt := range r.Void {
		fmt.Fprintf(w, "Void: %s\n", doubt)
	}
	fmt.Fprintf(w, "%s: %s\n", r.Scenario, strings.ToUpper(string(r.Outcome)))
}

func standing(p check.Promise) string {
	switch {
	case p.Broken > 0:
		return "broken"
	case p.Checked == 0:
		return "untested"
	}
	return "kept"
}

func tally(p check.Promise) string {
	text := fmt.Sprintf("%d %s", p.Checked, p.Cases)
	if p.Broken > 0 {
		text += fmt.Sprintf(", %d violations", p.Broken)
	}
	if len(p.Excused) > 0 {
		text += "; excused: " + counts(p.Excused)
	}
	return text
}

func waits(w check.Waits) string {
	return fmt.Sprintf("Excused or not, %d waits for a picture lasted over 3 s, and %d over 5 s.", w.Over3s, w.Over5s)
}

func counts[K ~string](byKind map[K]int) string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		parts = append(parts, fmt.Sprintf("%d %s", byKind[kind], kind))
	}
	return strings.Join(parts, ", ")
}

func value(f check.Figure) string {
	if f.Value == nil {
		return "not measured"
	}
	return f.Unit.Format(*f.Value)
}

func threshold(f check.Figure) string {
	switch {
	case f.Threshold == nil:
		return ""
	case f.AtLeast:
		return "at least " + f.Unit.Format(*f.Threshold)
	}
	return "at most " + f.Unit.Format(*f.Threshold)
}

func edgeName(name string) string {
	if name == "" {
		return "(unnamed)"
	}
	return printable(name)
}

// printable keeps what a server said from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}
