//go:build audit

package audit

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"
)

// The promises' limits, and the targets' for a clean viewer.
const (
	requestGap      = 2 * time.Second
	firstFrameLimit = 3 * time.Second
	resumeLimit     = 5 * time.Second
	stallLimit      = 3 * time.Second
	lagLimit        = time.Second
	settling        = 10 * time.Second // after a join, a move or a stall
	freeze          = time.Second
)

// delivery is how long a keyframe may take to arrive when it ends a wait that was excused.
const delivery = time.Second

// tailProbes allows for an origin that asks after the rest of a frame when it, or the sender, has
// stalled in the middle of one. A storm is thousands of NACKs.
const tailProbes = 10

// judge reads a finished record.
type judge struct {
	faults   []fault
	findings map[string][]string
	figures  map[string][]time.Duration
	counts   map[string]int
}

func newJudge(faults []fault) *judge {
	return &judge{faults, map[string][]string{}, map[string][]time.Duration{}, map[string]int{}}
}

func (j *judge) find(promise, format string, arguments ...any) {
	j.findings[promise] = append(j.findings[promise], fmt.Sprintf(format, arguments...))
}

func (j *judge) measure(name string, value time.Duration) {
	j.figures[name] = append(j.figures[name], value)
}

// aboutFrames matches the findings that do not depend on any clock.
var aboutFrames = regexp.MustCompile(`^(P1|P2|wrong stream)`)

func (j *judge) report(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(j.figures)) {
		values := slices.Sorted(slices.Values(j.figures[name]))
		at := func(percent int) int64 { return values[(len(values)-1)*percent/100].Milliseconds() }
		t.Logf("%-52s n=%-5d median %5d  p99 %5d  max %5d ms", name, len(values), at(50), at(99), at(100))
	}
	t.Log(j.counts)
	for _, promise := range slices.Sorted(maps.Keys(j.findings)) {
		details := j.findings[promise]
		if t.Logf("%s: %d times", promise, len(details)); !*untimed || aboutFrames.MatchString(promise) {
			t.Fail()
		}
		for i := 0; i < len(details); i += len(details)/4 + 1 {
			t.Log("    ", details[i])
		}
	}
}

// faultIn returns the last fault that began in the span, or shortly before it.
func (j *judge) faultIn(s span) fault {
	for _, f := range slices.Backward(j.faults) {
		if f.from <= s.to && s.from <= f.to {
			return f
		}
	}
	return fault{name: "no fault"}
}

func (j *judge) sender(s *sender) {
	last := map[int]request{}
	for _, r := range s.requests {
		if before, asked := last[r.layer]; asked && r.at-before.at < requestGap {
			j.find("P3", "%s was asked %+v and %+v", s.stream, before, r)
		}
		last[r.layer] = r
	}
	if s.nacked > tailProbes {
		j.find("P7 NACKs at a sender", "%s lost nothing and was sent %d", s.stream, s.nacked)
	}
	for _, refusal := range s.refusals {
		j.find("sender refused", "%s at %s", s.stream, refusal)
	}
	j.counts["keyframe requests"] += len(s.requests)
	j.counts["NACKs at senders"] += s.nacked
	j.counts["publications"] += len(s.up)
}

// sending is how much of a span the sender was sending for.
func (s *sender) sending(during span) (total time.Duration) {
	for _, up := range s.up {
		total += max(0, min(up.to, during.to)-max(up.from, during.from))
	}
	return total
}

// wait checks a wait for a picture against its limit, less the two excuses that loopback can have.
func (j *judge) wait(promise string, s *sender, wait span, limit, keyWantedAt time.Duration, who string) {
	if wait.to-wait.from <= limit {
		return
	}
	if s.sending(wait) <= limit {
		j.counts["excused: sender down"]++
		return
	}
	next := slices.IndexFunc(s.sent, func(t truth) bool { return t.key() && t.Sent > keyWantedAt })
	if s.deaf && keyWantedAt > 0 && (next < 0 || wait.to <= s.sent[next].Sent+delivery) {
		j.counts["excused: no keyframe"]++
		return
	}
	j.find(promise, "%s waited from %v to %v (%s): %s", s.stream, wait.from, wait.to, j.faultIn(wait).name, who)
}

func (j *judge) viewer(v *viewer, who string) {
	j.counts["viewers"]++
	for _, a := range v.attempts {
		recent := span{a.from - firstFrameLimit, a.to + freeze/4} // a sender learns that it is down a little after the fleet
		down := !slices.ContainsFunc(v.senders, func(s *sender) bool { return s.sending(recent) >= recent.to-recent.from-frameInterval })
		if a.status != 0 && a.status != http.StatusCreated && (a.reason() != "not-live" || !down) {
			j.find("P4 refused while there is room", "at %v (%s) %v: %s", a.from, j.faultIn(a.span).name, a.reply, who)
		}
	}
	if len(v.sessions) == 0 {
		j.wait("P4 never admitted", v.senders[0], span{v.attempts[0].from, v.stay.to}, firstFrameLimit, 0, who)
		return
	}
	for i, s := range v.sessions {
		j.migrations(s, who)
		if i > 0 {
			j.counts["moves"]++
			if f := j.faultIn(span{s.asked, s.asked}); !slices.Contains(f.edges, v.sessions[i-1].edge) {
				j.find("moved for nothing", "at %v from %s (%s): %s", s.asked, v.sessions[i-1].edge, f.name, who)
			}
		}
	}
	j.wire(v, who)
	for index := range v.senders {
		j.timing(v, index, who)
		j.layers(v, index, who)
	}
	if v.sound {
		j.sound(v, who)
	}
}

// migrations checks that a session has only left an edge that was harmed, or gone back to one, and that its numbers have jumped only at a fault.
func (j *judge) migrations(s *session, who string) {
	for _, m := range s.migrations {
		j.counts["migrations"]++
		returns := slices.ContainsFunc(j.faults, func(f fault) bool { return f.from < m.at && m.at < f.from+patience && slices.Contains(f.edges, m.to) })
		if f := j.faultIn(span{m.at, m.at}); !slices.Contains(f.edges, m.from) && !returns {
			j.find("migrated for nothing", "at %v from %s (%s): %s", m.at, m.from, f.name, who)
		}
	}
	for _, l := range s.lines {
		for i, f := range l.frames {
			if f.Jumped && i > 0 && !s.migratedIn(span{l.frames[i-1].At, f.At}) {
				j.find("P1 hole", "the numbers jumped at %v, with no change of edge: %s", f.At, who)
			}
		}
	}
}

// wire checks P1 and P2 on all of a viewer's lines.
func (j *judge) wire(v *viewer, who string) {
	for _, s := range v.sessions {
		for _, l := range s.lines {
			j.counts["packets"] += len(l.packets)
			j.counts["frames"] += len(l.frames)
			if !v.storms {
				j.counts["copies not asked for"] += l.copies
			}
			for _, f := range l.findings {
				j.find(f.promise, "%s: %s", f.detail, who)
			}
		}
	}
	for index := range v.sessions[0].lines {
		j.order(v, index, who)
	}
}

// order checks P1 and P2 on one line, across the viewer's sessions.
func (j *judge) order(v *viewer, index int, who string) {
	var last frame
	for _, s := range v.sessions {
		for i, f := range s.lines[index].frames {
			medium := "video"
			if index >= len(v.senders) {
				medium = "sound"
			}
			broken := func(promise string) {
				j.find(promise+" ("+medium+")", "%+v after %+v, frame %d of its session (%s): %s", f, last, i, j.faultIn(span{last.At, f.At}).name, who)
			}
			switch {
			case f.Stream != v.senders[index%len(v.senders)].stream:
				broken("wrong stream")
			case !f.key() && (i == 0 || f.Jumped || !f.follows(last.truth)):
				broken("P1 chain")
			case last.At != 0 && f.Index <= last.Index:
				broken("P2 order")
			case last.At != 0 && int32(f.Timestamp-last.Timestamp) <= 0:
				broken("P2 timestamp")
			}
			last = f
		}
	}
}

// timing checks P4, P5 and P6 on one video line.
func (j *judge) timing(v *viewer, index int, who string) {
	source := v.senders[index]
	last, disturbed := v.sessions[0].asked, time.Duration(0)
	var shown *session
	arrive := func(s *session, at time.Duration) {
		gap := span{last, at}
		switch {
		case shown == nil && s == v.sessions[0]:
			j.wait("P4 first frame", source, gap, firstFrameLimit, 0, who)
		case shown != s:
			j.wait("P4 first frame after a move", source, span{s.asked, at}, firstFrameLimit, s.asked, who)
			j.wait("P5 resume", source, gap, resumeLimit, s.asked, who)
		case s.migratedIn(gap):
			j.wait("P5 resume", source, gap, resumeLimit, last+silenceLimit, who)
		default:
			j.wait("P6 stall", source, gap, stallLimit, j.causeOf(gap).to, who)
		}
	}
	for _, s := range v.sessions {
		for _, f := range s.lines[index].frames {
			arrive(s, f.At)
			if gap := (span{last, f.At}); shown == nil {
				j.measure("first frame", f.At-last)
				disturbed = f.At
			} else if shown != s || f.At-last > freeze/4 {
				j.gap(source, gap, who)
				disturbed = f.At
			}
			if f.At-f.Sent > lagLimit && f.At-disturbed > settling {
				j.find("P6 behind live", "%+v: %s", f, who)
			}
			last, shown = f.At, s
		}
	}
	arrive(v.sessions[len(v.sessions)-1], v.stay.to)
}

// causeOf returns the fault during which a gap began. A long one may last into the next.
func (j *judge) causeOf(gap span) fault {
	return j.faultIn(span{gap.from, min(gap.to, gap.from+freeze)})
}

func (j *judge) gap(source *sender, gap span, who string) {
	f := j.causeOf(gap)
	if !source.deaf {
		j.measure("gap: "+f.name, gap.to-gap.from)
	}
	// Only a keyframe that cannot be asked for explains a gap that goes on through a later, harmless fault.
	if later := j.faultIn(gap); later.harmless && gap.to-later.from > freeze && !source.deaf {
		f = later
	}
	if f.harmless && gap.to-gap.from > freeze {
		j.find("P7 frozen", "%s from %v to %v (%s): %s", source.stream, gap.from, gap.to, f.name, who)
	}
}

// layers checks that a viewer on a fast link reaches the layer that it asked for, and none higher.
func (j *judge) layers(v *viewer, index int, who string) {
	wanted := min(v.layers[index], v.senders[index].layers-1)
	for _, s := range v.sessions {
		frames := s.lines[index].frames
		var since time.Duration // when the layer became wrong
		for i, f := range frames {
			// A mover starts on whichever layer has a keyframe first.
			chosen := i == 0 && s == v.sessions[0] || i > 0 && !f.Jumped && frames[i-1].Layer != f.Layer
			switch {
			case f.Layer > wanted && chosen:
				j.find("layer above the wanted", "%+v: %s", f, who)
			case f.Layer == wanted && since != 0:
				j.measure("off the wanted layer: "+f.Stream, f.At-since)
				since = 0
			case f.Layer != wanted && since == 0:
				since = f.At
			case f.Layer != wanted && v.senders[index].sending(span{since, f.At}) > settling:
				j.find("layer not the wanted", "%+v since %v (%s): %s", f, since, j.faultIn(span{since, since}).name, who)
				return
			}
		}
	}
}

func (j *judge) sound(v *viewer, who string) {
	for _, s := range v.sessions {
		pictures, sounds := s.lines[0].frames, s.lines[len(v.senders)].frames
		if long := len(pictures) > int(settling/frameInterval); long && len(sounds) < len(pictures) {
			j.find("sound missing", "%d sounds beside %d pictures: %s", len(sounds), len(pictures), who)
		}
	}
}
