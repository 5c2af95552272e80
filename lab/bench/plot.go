package bench

import (
	_ "embed"
	"errors"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
)

// The plot's measures, in pixels.
const (
	barLeft, barRoom = 170.0, 440.0
	barPitch         = 22
	titleHeight      = 42
)

//go:embed plot.svg.tmpl
var plotText string

var (
	plotTemplate     = template.Must(template.New("plot").Parse(plotText))
	errNothingToPlot = errors.New("no row that is plotted was measured: those are stream, thin, cores and viewers")

	plainLabels = map[string]string{"on": "Spillway, offload", "off": "Spillway, no offload"}
)

type drawing struct {
	Height int
	Panels []panel
	Notes  []string
}

type panel struct {
	Y     int
	Title string
	Bars  []bar
}

// bar is a cell's median. Its whisker, from Low to High, is the range.
type bar struct {
	Y                      int
	Label, Figure          string
	Left, Width, Low, High float64
	Other                  bool
}

// Plot draws the plotted rows of some results as one SVG picture that needs no other file.
func Plot(w io.Writer, results ...*Result) error {
	var d drawing
	for _, r := range results {
		for _, row := range r.Rows {
			if bars := layOut(row); len(bars) > 0 {
				d.Panels = append(d.Panels, panel{Y: d.Height, Title: row.About, Bars: bars})
				d.Height += titleHeight + barPitch*len(bars)
			}
		}
		if !slices.Contains(d.Notes, r.conditions()) {
			d.Notes = append(d.Notes, r.conditions())
		}
	}
	if len(d.Panels) == 0 {
		return errNothingToPlot
	}
	d.Height += titleHeight + barPitch*len(d.Notes)
	return plotTemplate.Execute(w, d)
}

func layOut(row Row) []bar {
	cells := slices.DeleteFunc(slices.Clone(row.Cells), func(c Cell) bool {
		return !row.Plotted || c.Unit != row.Cells[0].Unit || len(c.Values) == 0
	})
	peak := math.SmallestNonzeroFloat64
	for _, c := range cells {
		peak = max(peak, slices.Max(c.Values))
	}
	length := func(value float64) float64 { return math.Round(barRoom * (value / peak)) }
	var bars []bar
	for i, c := range cells {
		bars = append(bars, bar{
			Y: titleHeight + barPitch*i, Label: spellOut(c.Label), Figure: strings.TrimSpace(c.figure() + " " + strings.ToLower(string(c.Verdict))),
			Left: barLeft, Width: length(median(c.Values)), Other: c.Other,
			Low: barLeft + length(slices.Min(c.Values)), High: barLeft + length(slices.Max(c.Values)),
		})
	}
	return bars
}

// spellOut turns a table's terse label into one that stands alone.
func spellOut(label string) string {
	if plain, known := plainLabels[label]; known {
		return plain
	}
	if who, offload := strings.CutSuffix(label, " on"); offload {
		return who + ", offload"
	}
	if who, split := strings.CutSuffix(label, " off"); split {
		return who + ", no offload"
	}
	return label
}
