package check

import (
	"math/rand/v2"
	"slices"

	"spillway.example/spillway/lab/record"
)

// Abridge makes an audience's record fit a file of limit bytes. It first drops what no verdict depends on.
// Then it leaves out viewers at random, so that the rest are a fair sample, and keeps what they hold against each promise.
//
// A shard knows the faults, but neither when the senders paused nor how full the edges were. Both
// can only excuse a violation, so it judges without them: it may count too many violations, and never too few.
func Abridge(r *record.Record, limit int, fleet Fleet, faults []record.Fault) {
	if r.Size() <= limit {
		return
	}
	dropUnreadSilences(r.Viewers, faults)
	size := r.Size()
	if size <= limit {
		return
	}
	t := &trial{Record: &record.Record{Faults: faults}, fleet: fleet, senders: map[string]*record.Sender{}, promises: newPromises()}
	for _, v := range r.Viewers {
		for _, line := range v.Lines {
			t.senders[line.Stream] = &tirelessSender
		}
	}
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(r.Viewers), func(i, j int) { r.Viewers[i], r.Viewers[j] = r.Viewers[j], r.Viewers[i] })
	for ; size > limit && len(r.Viewers) > 0; size = r.Size() {
		const margin = 0.98 // so that one round is nearly always enough
		kept := int(margin * float64(len(r.Viewers)) * float64(limit) / float64(size))
		for i := range r.Viewers[kept:] {
			t.judgeViewer(&r.Viewers[kept+i])
		}
		r.Omitted = []record.Omitted{{Viewers: r.Audience() - kept, Findings: t.findings(), Flaws: t.flaws}}
		r.Viewers = r.Viewers[:kept]
	}
}

// dropUnreadSilences keeps only the gaps in audio that a figure reads, which are those after a fault on the viewer's edge.
// On a busy machine the others are two thirds of a record.
func dropUnreadSilences(viewers []record.Viewer, faults []record.Fault) {
	for i := range viewers {
		v := &viewers[i]
		unread := func(silence record.Stall) bool {
			return !slices.ContainsFunc(faults, func(f record.Fault) bool {
				return (f.Effect == record.EdgeDead || f.Effect == record.EdgeDrain) && silence.Overlaps(aftermath(&f)) && Struck(&f, v)
			})
		}
		for j := range v.Lines {
			v.Lines[j].Silences = slices.DeleteFunc(v.Lines[j].Silences, unread)
		}
	}
}

// tirelessSender excuses nothing.
var tirelessSender = record.Sender{Sending: []record.Span{{From: longAgo, To: record.Never}}}

func (t *trial) findings() (findings []record.Finding) {
	for _, p := range t.promises {
		findings = append(findings, record.Finding{Checked: p.Checked, Broken: p.Broken, Evidence: slices.Clone(p.Evidence)})
	}
	return findings
}

// judgeOmitted adds what the shards found among the viewers whom they left out.
func (t *trial) judgeOmitted() {
	for _, omitted := range t.Omitted {
		for class, count := range omitted.Flaws {
			t.countFlaws(class, count)
		}
		for i, found := range omitted.Findings[:min(len(omitted.Findings), len(t.promises))] {
			p := &t.promises[i]
			for _, violation := range found.Evidence {
				t.violate(p.ID, violation)
			}
			p.Checked += found.Checked
			p.Broken += found.Broken - len(found.Evidence)
		}
	}
}
