package bench

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// The runs. In labels, "on" and "off" say whether they had offload.
var (
	tidewater = runSpec{Scenario: "tidewater"}
	// Without offload a core carries about a third as many.
	tidewaterOff = tidewater.sized(1500, 0).withoutOffload()
	cost         = runSpec{Scenario: "bench/cost"}
	costOff      = cost.sized(300, 0).withoutOffload()
	// So many that an edge saves what it can even on a ring.
	busy = cost.sized(1200, 1)

	mix       = runSpec{Scenario: "bench/mix"}
	stream    = runSpec{Scenario: "one-stream", Viewers: 2500, Elastic: true}
	streamOff = stream.sized(1000, 0).withoutOffload()
	thin      = runSpec{Scenario: "bench/thin", Elastic: true}
	thinOff   = thin.withoutOffload()
	storm     = runSpec{Scenario: "bench/join-storm"}
	answered  = runSpec{Scenario: "bench/answered-failover"}
	drain     = runSpec{Scenario: "faults/drain"}
	relay     = runSpec{Scenario: "faults/relay-kill"}
	origin    = runSpec{Scenario: "faults/origin-kill"}
	linkLoss  = runSpec{Scenario: "repair-implosion"}
	loss      = runSpec{Scenario: "bench/loss"}
	joins     = runSpec{Scenario: "bench/joins"}
	overload  = runSpec{Scenario: "bench/join-overload"}
	tenfold   = runSpec{Scenario: "overload/processor-10x"}
	scaling   = runSpec{Scenario: "bench/cores"}
	crowd     = runSpec{Scenario: "bench/crowd"}
	survivor  = runSpec{Scenario: "bench/survivor"}
	soak      = runSpec{Scenario: "bench/soak", Elastic: true}
)

// targets are the rows that run by default.
var targets = []row{
	{name: "headline", about: "Clean viewers per edge core on the Tidewater mix, through the surge and an edge's death: 99% of 1,000", cells: []cell{
		read("on", tidewater, "clean_per_core", Count).atLeast(1000 * cleanShare),
		read("clean", tidewater, "clean", Share).atLeast(cleanShare),
		read("off", tidewaterOff, "clean_per_core", Count),
		read("off clean", tidewaterOff, "clean", Share),
	}},
	{name: "mix", about: "Processor time for a viewer of the mix in each second, over loopback, and as a multiple of the floor", cells: []cell{
		costOf(cost), floorOf(cost), timesFloor(cost).atMost(1.2), costOf(costOff), floorOf(costOff), timesFloor(costOff),
	}},
	{name: "card", about: "The same through the stand-in card, with and without segmentation offload", cells: []cell{
		costOf(cost.overCard()), floorOf(cost.overCard()), timesFloor(cost.overCard()),
		costOf(costOff.overCard()), floorOf(costOff.overCard()), timesFloor(costOff.overCard()),
	}},
	{name: "stream", about: "One 6 Mbit/s stream: verified Gbit/s per core used", plotted: true, cells: slices.Concat(
		streamCells(stream, 2), streamCells(streamOff, 1.3),
	)},
	{name: "joins", about: "Joins a second per edge core, front door included", cells: []cell{
		read("HTTP", joins, "joins_per_core", Count).atLeast(1100),
		read("HTTPS", joins.overHTTPS(), "joins_per_core", Count).atLeast(600),
	}},
	{name: "lab", about: "The lab's own processor time for a viewer of the mix in each second, and for a join", cells: []cell{
		read("viewer", mix, "lab_viewer_cost", Microseconds).atMost(1000),
		read("join", joins, "lab_join_cost", Microseconds).atMost(600),
	}},
	{name: "memory", about: "Resident memory that each viewer of the mix adds", cells: []cell{
		read("", mix, "memory_per_viewer", Kilobytes).atMost(64),
	}},
	{name: "first-frame", about: "First frame in the kickoff surge, at a 40 ms round trip", cells: []cell{
		read("p99", tidewater, "surge_first_frame_p99", Milliseconds).atMost(500),
		read("max", tidewater, "first_frame_max", Milliseconds).atMost(3000),
	}},
	{name: "join-storm", about: "1,000 joins a second onto a loaded edge: first frame, and viewers who froze", cells: []cell{
		read("p99", storm, "surge_first_frame_p99", Milliseconds).atMost(1000),
		read("froze", storm, "frozen_viewers", Count).atMost(0),
	}},
	{name: "edge-death", about: "Picture gap when an edge dies; and when the sender answers and its window is open", cells: []cell{
		read("p99", tidewater, "edge_gap_p99", Milliseconds).atMost(2500),
		read("max", tidewater, "edge_gap_max", Milliseconds).atMost(5000),
		read("answered", answered, "edge_gap_p99", Milliseconds).atMost(1500),
	}},
	{name: "drain", about: "Picture gap in a drain", cells: []cell{
		read("p99", drain, "drain_gap_p99", Milliseconds).atMost(500),
	}},
	{name: "relay-death", about: "Frames lost and the longest stall when a relay dies", cells: []cell{
		read("lost", relay, "relay_frames_lost", Count).atMost(0),
		read("stall", relay, "relay_stall_max", Milliseconds).atMost(600),
	}},
	{name: "origin-death", about: "Picture gap, and viewers who moved, when an origin dies", cells: []cell{
		read("p99", origin, "origin_gap_p99", Milliseconds).atMost(2500),
		read("moves", origin, "origin_moves", Count).atMost(0),
	}},
	{name: "link-loss", about: "A loss between nodes: NACKs from witnesses, and extra packets for each loss", cells: []cell{
		read("NACKs", linkLoss, "witness_nacks", Count).atMost(0),
		read("packets", linkLoss, "packets_per_drop", Number).atMost(4),
	}},
	{name: "loss", about: "2% bursty loss for everyone: the worst group's frozen time, and viewers per core used", cells: []cell{
		read("frozen", loss, "frozen_worst_group", Share).atMost(0.005),
		read("per core", loss, "viewers_per_core", Count),
	}},
	{name: "delay", about: "Delay added by three tiers", cells: []cell{
		read("p99", tidewater, "delay_p99", Milliseconds).atMost(100),
		read("keyframes", tidewater, "keyframe_delay_p99", Milliseconds).atMost(250),
	}},
	{name: "wire", about: "Bytes per verified byte on clean links: UDP payload, and with IP and UDP headers", cells: []cell{
		read("payload", tidewater, "wire_ratio", Number).atMost(1.15),
		read("IP", tidewater, "wire_ratio_ip", Number).atMost(1.15),
	}},
}

// extras are the rows that run only when asked for.
var extras = []row{
	{name: "cores", about: "Gbit/s per core used, by the edge's cores, with 300 viewers at 6 Mbit/s on each", plotted: true, cells: coreCells(1, 2, 4, 8, 16)},
	{name: "viewers", about: "Viewers per core used at 300 kbit/s, by the size of the audience", plotted: true, cells: audienceCells(500, 1500, 5000, 15000)},
	{name: "held", about: "Viewers of one 6 Mbit/s stream on 4 cores, with 99.5% of frames and p99 delay under 100 ms", cells: []cell{
		read("on", stream, "held", Count),
		read("p99", stream, "delay_p99", Milliseconds),
		read("off", streamOff, "held", Count),
		read("off p99", streamOff, "delay_p99", Milliseconds),
	}},
	{name: "thin", about: "One 300 kbit/s stream: viewers per core used", plotted: true, cells: slices.Concat(
		rivalCells(thin, "viewers_per_core", Count), rivalCells(thinOff, "viewers_per_core", Count),
	)},
	{name: "overload", about: "730 joins a second onto one core: clean viewers of all who tried, and sessions that were lost", cells: []cell{
		read("clean", overload, "clean", Share),
		read("moves", overload, "moves", Count).atMost(0),
	}},
	{name: "kept", about: "Viewers who keep their picture when ten times what the processor carries come", cells: []cell{
		read("", tenfold, "kept_picture", Share).atLeast(cleanShare),
	}},
	{name: "aes-cm", about: "Gbit/s per core used, to viewers without AES-GCM", cells: onAndOff(runSpec{Scenario: "bench/aes-cm", Elastic: true}, "gbit_per_core")},
	{name: "tcp", about: "Gbit/s per core used, to viewers without UDP", cells: []cell{
		read("", runSpec{Scenario: "bench/tcp", Elastic: true}, "gbit_per_core", Number),
	}},
	{name: "unsegmented", about: "Gbit/s per core used, by an edge that sends packet by packet", cells: []cell{
		read("", runSpec{Scenario: "bench/unsegmented", Elastic: true}, "gbit_per_core", Number),
	}},
	{name: "ring", about: "Processor time for a viewer of the mix in each second, by the stand-in for a zero-copy ring and by the stand-in card", cells: []cell{
		costOf(busy.overRing()), costOf(busy.overCard()), read("ratio", busy.overRing(), "viewer_cost", Times).against(busy.overCard()),
	}},
	{name: "surge-ring", about: "One edge core in a surge, on the stand-in for a zero-copy ring", cells: carriedCells(survivor.sized(2500, 0).overRing(), 2500)},
	{name: "surge-card", about: "The same on the stand-in card", cells: carriedCells(survivor.overCard(), 1250)},
	{name: "surge-card-off", about: "The same without offload", cells: carriedCells(survivor.sized(600, 0).overCard().withoutOffload(), 600)},
	{name: "headline-ring", about: "The headline on the stand-in for a zero-copy ring", cells: carriedCells(tidewater.sized(10000, 0).overRing(), 2000)},
	{name: "headline-card-off", about: "The headline on the stand-in card without offload", cells: carriedCells(tidewater.sized(2400, 0).overCard().withoutOffload(), 480)},
	{name: "relay", about: "Children per core used by a relay, each taking all layers of the four Tidewater streams", cells: []cell{
		read("", runSpec{Scenario: "bench/relay"}, "children_per_core", Count),
	}},
	{name: "soak", about: "The edge's memory and each second's worst delay, in the first and last tenth of 30 minutes with churn", cells: []cell{
		read("first", soak, "memory_first", Megabytes),
		read("last", soak, "memory_last", Megabytes),
		read("growth", soak, "memory_last", Times).per(soak, "memory_first").atMost(flat),
		read("first", soak, "worst_delay_first", Milliseconds),
		read("last", soak, "worst_delay_last", Milliseconds),
		read("drift", soak, "worst_delay_last", Times).per(soak, "worst_delay_first").atMost(flat),
		read("clean", soak, "clean", Share).atLeast(cleanShare),
	}},
}

const (
	// cleanShare of all who tried must be clean. So 1,000 viewers on a core are carried if 990 of them are.
	cleanShare = 0.99
	// linear is the share of its efficiency that an edge must keep as it grows.
	linear = 0.8
	// flat is how much a soak's figures may grow and still count as level.
	flat = 1.1
)

func onAndOff(r runSpec, figure string) []cell {
	return []cell{read("on", r, figure, Number), read("off", r.withoutOffload(), figure, Number)}
}

// carriedCells say whether each core carries so many viewers.
func carriedCells(r runSpec, viewers float64) []cell {
	return []cell{
		read("per core", r, "clean_per_core", Count).atLeast(viewers * cleanShare),
		read("clean", r, "clean", Share).atLeast(cleanShare),
		read("delay p99", r, "delay_p99", Milliseconds).atMost(100),
		read("first frame p99", r, "first_frame_p99", Milliseconds).atMost(500),
	}
}

func costOf(r runSpec) cell  { return read(r.path(), r, "viewer_cost", Microseconds) }
func floorOf(r runSpec) cell { return read("floor", r.on(floorServer), "viewer_cost", Microseconds) }

func timesFloor(r runSpec) cell {
	return read("ratio", r, "viewer_cost", Times).against(r.on(floorServer))
}

// rivalCells reads a figure from Spillway and from the rival, and gives their ratio.
func rivalCells(r runSpec, figure string, unit Unit) []cell {
	return []cell{
		read(r.path(), r, figure, unit),
		read(rivalWord+" "+r.path(), r.on(rival), figure, unit),
		read("ratio", r, figure, Times).against(r.on(rival)),
	}
}

func streamCells(r runSpec, timesBaseline float64) []cell {
	const figure = "gbit_per_core"
	return append(rivalCells(r, figure, Number),
		read("baseline "+r.path(), r.on(baseline), figure, Number),
		read("gain", r, figure, Times).against(r.on(baseline)).atLeast(timesBaseline),
		read("ceiling "+r.path(), r.on(ceiling), figure, Number),
		read("share", r, figure, Share).against(r.on(ceiling)))
}

// coreCells keeps the load on each core the same, so throughput is linear if a core's work stays as cheap.
func coreCells(counts ...int) []cell {
	const viewersPerCore = 300
	var cells []cell
	first := scaling.sized(viewersPerCore*counts[0], counts[0])
	for _, cores := range counts {
		r := scaling.sized(viewersPerCore*cores, cores)
		cells = append(cells, read(fmt.Sprintf("%d-core edge", cores), r, "gbit_per_core", Number))
		if r != first {
			cells = append(cells, read("linear", r, "gbit_per_core", Share).against(first).atLeast(linear))
		}
	}
	return cells
}

func audienceCells(sizes ...int) []cell {
	const viewersPerCore = 1300
	var cells []cell
	for _, viewers := range sizes {
		cells = append(cells, read(fmt.Sprintf("%d viewers", viewers), crowd.sized(viewers, 1+viewers/viewersPerCore), "viewers_per_core", Count))
	}
	smallest, largest := cells[0].of.run, cells[len(cells)-1].of.run
	return append(cells, read("flat", largest, "viewers_per_core", Share).against(smallest).atLeast(linear))
}

// choose returns the named rows and sets of rows, in the order named.
func choose(names []string) ([]row, error) {
	if len(names) == 0 {
		return targets, nil
	}
	sets := map[string][]row{"targets": targets, "extras": extras}
	for _, r := range slices.Concat(targets, extras) {
		sets[r.name] = []row{r}
	}
	var rows []row
	for _, name := range names {
		if sets[name] == nil {
			return nil, fmt.Errorf("no row is called %q; --list shows them", name)
		}
		for _, r := range sets[name] {
			if !slices.ContainsFunc(rows, func(chosen row) bool { return chosen.name == r.name }) {
				rows = append(rows, r)
			}
		}
	}
	return rows, nil
}

// List writes the name and the meaning of every row.
func List(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	list := func(set string, rows []row) {
		fmt.Fprintf(table, "%s:\t\n", set)
		for _, r := range rows {
			fmt.Fprintf(table, "  %s\t%s\n", r.name, r.about)
		}
	}
	list("targets", targets)
	list("extras", extras)
}
