package check_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
)

// collapse returns viewers who lose their edge again and again. One of them sees a frame twice.
func collapse(viewers int) *record.Record {
	const end = 180 * record.Second
	random := rand.New(rand.NewPCG(1, 1))
	upTo := func(m record.Millis) record.Millis { return record.Millis(random.IntN(int(m))) }
	r := &record.Record{Start: epoch}
	for id := range viewers {
		v := record.Viewer{ID: id, Span: record.Span{To: end}, Sessions: []record.Session{{Admitted: 40, Edge: "edge-1"}}}
		line := record.Line{Stream: stream, Start: record.Stall{Span: record.Span{To: upTo(3100)}}}
		for at := 70*record.Second + upTo(1000); at < end; at += upTo(2000) {
			s := record.Session{Asked: at + 600, Admitted: at + 700 + upTo(500), Edge: fmt.Sprint("edge-", random.IntN(80))}
			if random.IntN(10) == 0 {
				s.Refusals = []record.Refusal{{Span: record.Span{From: s.Asked, To: s.Asked}, Reason: "full", Count: 1}}
			}
			gap := record.Stall{Span: record.Span{From: at, To: s.Admitted + upTo(5000)}, OwnLoss: random.IntN(5) == 0}
			v.Sessions, line.Gaps, at = append(v.Sessions, s), append(line.Gaps, gap), gap.To
		}
		v.Lines = []record.Line{line}
		r.Viewers = append(r.Viewers, v)
	}
	r.Viewers[0].Flaws, r.Viewers[0].FlawCount = []record.Flaw{{Kind: record.Repeat}}, 1
	return r
}

func TestAnAbridgedRecordFitsAndHidesNoViolation(t *testing.T) {
	const viewers, limit = 1000, 146_000 / 4
	fleet := check.Fleet{Origins: 1, Edges: 80, Seats: 100}
	faults := []record.Fault{{Span: span(800, 900), Effect: record.EdgeDead, Nodes: []string{"edge-3"}, Count: 1}}
	abridged := collapse(viewers)
	check.Abridge(abridged, limit, fleet, faults)
	var file bytes.Buffer
	testkit.Must(0, abridged.Write(&file))
	if size := file.Len(); size > limit || size < limit/2 || abridged.Audience() != viewers {
		t.Fatalf("%d bytes speak for %d viewers", size, abridged.Audience())
	}
	abridged = testkit.Must(record.Read(&file))

	for _, paused := range []bool{false, true} {
		sender := record.Sender{Stream: stream, Sending: []record.Span{span(-100, 2000)}}
		if paused {
			sender.Sending = []record.Span{span(-100, 1000), span(1100, 2000)}
		}
		judge := func(r *record.Record) *check.Verdict {
			r.Senders, r.Faults = []record.Sender{sender}, faults
			return check.Judge(r, fleet, check.DefaultThresholds())
		}
		got, want := judge(abridged), judge(collapse(viewers))
		if got.Outcome != check.Void || !got.Broken() {
			t.Errorf("the outcome is %s", got.Outcome)
		}
		for i, whole := range want.Promises {
			p := got.Promises[i]
			if p.Checked != whole.Checked || p.Broken < whole.Broken || !paused && p.Broken != whole.Broken || len(p.Evidence) != len(whole.Evidence) {
				t.Errorf("sender paused %t: %v is broken %d times in %d, and %d in %d in the whole record", paused, p.ID, p.Broken, p.Checked, whole.Broken, whole.Checked)
			}
		}
	}
}

func TestARecordLosesUnreadAudioGapsBeforeAnyViewer(t *testing.T) {
	faults := []record.Fault{{Span: record.Span{From: 10_000, To: 12_000}, Effect: record.EdgeDead, Nodes: []string{"edge-1"}, Count: 1}}
	jittery := func() *record.Record {
		r := &record.Record{Faults: faults}
		for id := range record.Millis(100) {
			line := record.Line{Stream: stream, FirstAudio: 1}
			for at := id; at < 60_000; at += 1000 {
				line.Silences = append(line.Silences, record.Stall{Span: record.Span{From: at, To: at + 150 + at/100}})
			}
			r.Viewers = append(r.Viewers, record.Viewer{Span: record.Span{To: 60_000}, Sessions: []record.Session{{Edge: "edge-1"}}, Lines: []record.Line{line}})
		}
		return r
	}
	abridged := jittery()
	check.Abridge(abridged, abridged.Size()/3, check.Fleet{}, faults)
	got, want := check.Judge(abridged, check.Fleet{}, nil), check.Judge(jittery(), check.Fleet{}, nil)
	if len(abridged.Viewers) != 100 || !reflect.DeepEqual(got.Figures, want.Figures) {
		t.Errorf("%d viewers are left, with the figures %v; want all, and %v", len(abridged.Viewers), got.Figures, want.Figures)
	}
}
