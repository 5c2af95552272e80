package calibrate

import (
	"fmt"
	"io"
	"math"
	"strings"
	"time"
)

// progressEvery is the time between two lines of progress, once the ramp is over.
const progressEvery = 5 * time.Second

// Result is what a calibration has found.
type Result struct {
	Findings  [2]Finding // by Quantity
	Hold      time.Duration
	SentBytes uint64
}

// Flags are the values for an edge's --max-mbit and --max-packets. Packets is zero if the edge would run out of bits first.
type Flags struct{ Mbit, Packets int64 }

// String returns them as they are typed.
func (f Flags) String() string {
	if f.Packets == 0 {
		return fmt.Sprintf("--max-mbit %d", f.Mbit)
	}
	return fmt.Sprintf("--max-mbit %d --max-packets %d", f.Mbit, f.Packets)
}

// Flags returns what to give the edge.
func (r Result) Flags() Flags {
	flags := Flags{Mbit: roundDown(mbitOf(r.Findings[Bits].Rate))}
	if packets := r.Findings[Packets]; packets.Bottleneck != Ceiling {
		flags.Packets = roundDown(packets.Rate)
	}
	return flags
}

// roundDown keeps three digits. It never returns zero, which a node takes for no limit.
func roundDown(value float64) int64 {
	unit := math.Pow10(max(int(math.Log10(max(value, 1)))-2, 0))
	return int64(max(math.Floor(value/unit)*unit, 1))
}

// String explains the result in a few sentences.
func (r Result) String() string {
	var text strings.Builder
	for q, finding := range r.Findings {
		text.WriteString(finding.explain(Quantity(q)) + "\n")
	}
	fmt.Fprintf(&text, "Each was held for %v, and %s were sent. A burst allowance that lasts longer needs a longer --hold.", r.Hold, gigabytes(r.SentBytes))
	return text.String()
}

func (f Finding) explain(q Quantity) string {
	rate := q.format(f.Rate)
	switch {
	case f.Bottleneck == Ceiling && q == Packets:
		return "The path carries at least " + rate + ", which is more than an edge uses at that bitrate."
	case f.Bottleneck == Ceiling:
		return "The path carries at least " + rate + ". Raise --ceiling-mbit to try more."
	case f.Bottleneck == Receivers:
		return "The path carries at least " + rate + ", but the receivers could take no more. Add some with --receivers."
	}
	text := "The path carries " + rate
	if f.Bottleneck == Machine {
		text = "This machine's own link or processor passes " + rate
	}
	if f.Burst > 0 {
		text += ", after a burst of up to " + q.format(f.Burst)
	}
	return text + "."
}

// format gives a rate of that quantity's datagrams in its unit.
func (q Quantity) format(rate float64) string {
	if q == Bits {
		return fmt.Sprintf("%.1f Mbit/s", mbitOf(rate))
	}
	return fmt.Sprintf("%.0f packets/s", rate)
}

func gigabytes(bytes uint64) string { return fmt.Sprintf("%.2f GB", float64(bytes)/1e9) }

// showProgress writes a line for each sample of a ramp, and for some of the others. It is given a sample before the search is.
func showProgress(out io.Writer, s *search, latest sample, sentBytes uint64) {
	stage := [...]string{Ramping: "ramping", Holding: "holding", Confirming: "confirming"}[s.stage]
	if s.stage != Ramping {
		if (len(s.steps)-s.began)%int(progressEvery/sampleEvery) != 1 {
			return
		}
		stage += fmt.Sprintf(", %v left", s.left()-sampleEvery)
	}
	fmt.Fprintf(out, "%-7s  %-22s  offered %17s  arrived %17s  lost %4.1f%%  sent %s\n", [...]string{Bits: "bits", Packets: "packets"}[s.quantity],
		stage, s.quantity.format(s.offered), s.quantity.format(latest.arrived), 100*max(latest.loss(), 0), gigabytes(sentBytes))
}
