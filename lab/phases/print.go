package phases

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Print writes the phases as a table, with two rows for each: all of its machines, and the last one.
func Print(w io.Writer, phases []Phase) {
	if len(phases) == 0 {
		fmt.Fprintln(w, "There are no phases to show: they need the records of a list of machines.")
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "Phase\tAt\tViewers who waited\tWait: median, p99\tMachines\tThrough: half, 90%, last\t"+
		"Computing\tSending\tOther nodes\tLab\tRest\tStolen\tDisk\tIdle\tEdges queued")
	for _, p := range phases {
		fmt.Fprintf(table, "%s\t%v\t%d\t%v, %v\t%d\t%v, %v, %v\t%s\n", p.Name, p.From, p.Waits.Count(), p.Waits.Quantile(0.5), p.Waits.Quantile(0.99),
			p.Machines, p.Half, p.Most, p.Last, p.Time.cells())
		fmt.Fprintf(table, "  last: %q, with %d viewers\t\t\t\t\t\t%s\n", p.Laggard.Host, p.Laggard.Viewers, p.LaggardTime.cells())
	}
}

func (t Time) cells() string {
	var cells []string
	for _, share := range []float64{t.Computing, t.Sending, t.Nodes, t.Lab, t.Rest, t.Stolen, t.Disk, t.Idle, t.Queued} {
		cells = append(cells, fmt.Sprintf("%.0f%%", 100*max(0, share))) // the counters are not read at one instant
	}
	return strings.Join(cells, "\t")
}
