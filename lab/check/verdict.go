package check

import (
	"fmt"
	"slices"

	"spillway.example/spillway/lab/record"
)

const (
	// maxLabLag is the longest that the lab may leave a packet waiting. Any longer,
	// and its own hesitation would be recorded as the server's stall.
	maxLabLag = shortestGap
	// maxEvidence is how many violations of one promise a verdict quotes.
	maxEvidence = 20
)

// Fleet is what the operator says of the system under test.
type Fleet struct {
	Origins, Relays, Edges int
	Seats                  int  // on each edge; zero if unknown
	EdgeCores              int  // given to each edge; zero if they share the machine
	SharedCores            bool // all edges of a machine were given the same ones
	Migrates               bool // the edges were told to back up each other's sessions
	EdgeRate               int  // of each edge's link, in bit/s; zero if it has no known limit
	LinkRate               int  // the same, whether or not the edges were told of it
	// StatedPackets is the share of the packets of each edge's path that the edge was told it may use; zero if it was told nothing.
	StatedPackets float64
	// JoinRate is how many viewers a second each edge's path is declared to admit while others are queued; zero if it has no limit.
	JoinRate float64
	// Reach lists, by node, the edges at which its door seats viewers. A door that is not listed seats them at any.
	Reach map[string][]string
}

// Outcome is a run's result in one word.
type Outcome string

// The outcomes of a run.
const (
	Passed Outcome = "passed"
	Failed Outcome = "failed" // a promise is broken or a threshold missed
	Void   Outcome = "void"   // the lab was at fault, so the run proves nothing either way
)

// Verdict is the judgement of one run.
type Verdict struct {
	Outcome  Outcome        `json:"outcome"`
	Void     []string       `json:"void,omitempty"` // why the run is void
	Promises []Promise      `json:"promises"`
	Waits    Waits          `json:"waits"`
	Figures  []Figure       `json:"figures"`
	Unclean  map[Taint]int  `json:"unclean,omitempty"` // viewers, by the first thing that spoilt their viewing
	Flaws    map[string]int `json:"flaws,omitempty"`   // every flaw, by its kind and place
	Faults   []FaultResult  `json:"faults,omitempty"`
	Groups   []GroupResult  `json:"groups"`
	Edges    []EdgeResult   `json:"edges"` // the worst first
	Parts    []record.Part  `json:"parts"`
	Timeline Timeline       `json:"timeline"`
}

// Broken reports whether a promise was broken or a threshold missed, void or not.
func (v *Verdict) Broken() bool {
	return slices.ContainsFunc(v.Promises, func(p Promise) bool { return p.Broken > 0 }) ||
		slices.ContainsFunc(v.Figures, func(f Figure) bool { return f.Missed })
}

// PromiseID numbers the promises.
type PromiseID int

// The promises.
const (
	WholeChains PromiseID = iota + 1
	SenderOrder
	RequestLimit
	FirstFrame
	Resume
	NoStall
	LossStays
)

func (id PromiseID) String() string { return fmt.Sprintf("P%d", int(id)) }

// MarshalText writes the promise's short name.
func (id PromiseID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// Promise is the verdict on one promise.
type Promise struct {
	ID       PromiseID      `json:"id"`
	Title    string         `json:"title"`
	Checked  int64          `json:"checked"` // how many cases put it to the test
	Cases    string         `json:"cases"`   // what a case is
	Broken   int            `json:"broken"`
	Excused  map[Excuse]int `json:"excused,omitempty"`
	Evidence []Violation    `json:"evidence,omitempty"` // the earliest violations
}

func newPromises() []Promise {
	return []Promise{
		{ID: WholeChains, Title: "No delta without its whole chain; nothing damaged", Cases: "frames"},
		{ID: SenderOrder, Title: "Sender order, no duplicates", Cases: "frames"},
		{ID: RequestLimit, Title: "One keyframe request per layer per 2 s", Cases: "requests"},
		{ID: FirstFrame, Title: "First frame in 3 s, or a true reason", Cases: "starts"},
		{ID: Resume, Title: "Resume in 5 s when an edge dies", Cases: "failovers"},
		{ID: NoStall, Title: "No long stall, no drifting behind", Cases: "pictures"},
		{ID: LossStays, Title: "Loss stays on its link", Cases: "witnesses and senders"},
	}
}

// Excuse is a reason for which a late picture breaks no promise.
type Excuse string

// The excuses.
const (
	OwnLink    Excuse = "own-link"    // the viewer's link dropped set-up or repair packets that the wait depended on, or had just narrowed
	SenderDown Excuse = "sender-down" // the sender was not sending
	NoKeyframe Excuse = "no-keyframe" // the sender ignores requests and had sent no new keyframe
	NoRoom     Excuse = "no-room"     // P5 only: the surviving edges had no room for the lowest layers
	Uncovered  Excuse = "uncovered"   // P5 only: the client never asks again, and no backup covered its session
)

// Violation is one instance of a broken promise.
type Violation = record.Violation

// trial holds the evidence while it is weighed.
type trial struct {
	*record.Record
	fleet      Fleet
	senders    map[string]*record.Sender
	seating    seating
	holdings   holdings
	admissions []record.Millis // in order
	rushes     record.Series   // for each second, the most admissions in any 1 s that begins in it
	promises   []Promise
	flaws      map[string]int // by class; nil until one is found

	saturations map[saturationQuestion]bool // nil until one is asked

	// These are worked out at the first failover that is late.
	roomAnswers map[roomQuestion]bool
	lowestCost  float64
}

// Judge weighs a run's merged record against the promises and the thresholds.
func Judge(r *record.Record, fleet Fleet, thresholds Thresholds) *Verdict {
	t := &trial{Record: r, fleet: fleet, senders: map[string]*record.Sender{}, seating: seat(r.Viewers), holdings: holdingsOf(r), promises: newPromises()}
	t.admissions = admissionsOf(r.Viewers)
	t.rushes = rushesOf(t.admissions)
	for i := range r.Senders {
		t.senders[r.Senders[i].Stream] = &r.Senders[i]
		t.judgeSender(&r.Senders[i])
	}
	t.promise(WholeChains).Checked = r.Tally.Frames.Total()
	t.promise(SenderOrder).Checked = r.Tally.Frames.Total()

	v := &Verdict{Void: t.doubts(), Parts: r.Parts}
	taints := make([]Taint, len(r.Viewers))
	for i := range r.Viewers {
		t.judgeViewer(&r.Viewers[i])
		taints[i] = t.taint(&r.Viewers[i])
	}
	t.judgeOmitted()
	v.Promises, v.Flaws = t.promises, t.flaws
	t.summarise(v, taints)
	v.Figures = thresholds.apply(t.measure(v, taints))

	switch {
	case len(v.Void) > 0:
		v.Outcome = Void
	case v.Broken():
		v.Outcome = Failed
	default:
		v.Outcome = Passed
	}
	return v
}

// doubts lists the reasons not to trust the record.
func (t *trial) doubts() []string {
	var doubts []string
	for _, part := range t.Parts {
		if part.Lag > maxLabLag {
			when := ""
			if part.LagAt != 0 {
				when = fmt.Sprintf(" at %.1f s", part.LagAt.Seconds())
			}
			doubts = append(doubts, fmt.Sprintf("%s lagged by %v%s; the limit is %v", part.Name, part.Lag, when, maxLabLag))
		}
		if part.Dropped > 0 {
			doubts = append(doubts, fmt.Sprintf("%s dropped %d packets in its own sockets", part.Name, part.Dropped))
		}
	}
	if len(t.Viewers) == 0 {
		doubts = append(doubts, "the record holds no viewer")
	}
	if omitted := t.Audience() - len(t.Viewers); omitted > 0 {
		doubts = append(doubts, fmt.Sprintf("the records had no room for %d of %d viewers: their violations are counted, but the figures are those of the rest", omitted, t.Audience()))
	}
	missing := map[string]bool{}
	for _, v := range t.Viewers {
		for _, line := range v.Lines {
			if t.senders[line.Stream] == nil && !missing[line.Stream] {
				missing[line.Stream] = true
				doubts = append(doubts, fmt.Sprintf("the record holds no sender of %q", line.Stream))
			}
		}
	}
	return doubts
}

// sender returns the stream's sender, or one that never sent if the record lacks it.
func (t *trial) sender(stream string) *record.Sender {
	if s := t.senders[stream]; s != nil {
		return s
	}
	return &record.Sender{}
}

func (t *trial) promise(id PromiseID) *Promise { return &t.promises[id-1] }

func (t *trial) violate(id PromiseID, v Violation) {
	p := t.promise(id)
	p.Broken++
	i, _ := slices.BinarySearchFunc(p.Evidence, v.At+1, func(e Violation, at record.Millis) int { return int(e.At - at) })
	p.Evidence = slices.Insert(p.Evidence, i, v)
	p.Evidence = p.Evidence[:min(len(p.Evidence), maxEvidence)]
}

func (t *trial) excuse(id PromiseID, excuse Excuse) {
	p := t.promise(id)
	if p.Excused == nil {
		p.Excused = map[Excuse]int{}
	}
	p.Excused[excuse]++
}
