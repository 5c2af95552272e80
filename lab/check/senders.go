package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/lab/record"
)

const (
	// requestGap is the least time between two keyframe requests for one layer (P3).
	requestGap = 2 * time.Second
	// An origin may ask a few times for each packet that the sender's link lost, and for a few
	// that were only late. Losses passed up from an audience come in far greater numbers (P7).
	nacksPerDrop = 10
	strayNACKs   = 50
)

func (t *trial) judgeSender(s *record.Sender) {
	who := "the sender of " + s.Stream
	t.promise(RequestLimit).Checked += int64(len(s.Requests))
	eachRequestGap(s, func(r record.Request, gap time.Duration) {
		if gap < requestGap {
			t.violate(RequestLimit, Violation{
				At: record.ToMillis(r.At), Who: who,
				What: fmt.Sprintf("a keyframe request for layer %d came %v after the last", r.Layer, gap),
			})
		}
	})

	t.promise(LossStays).Checked++
	allowed := nacksPerDrop*s.LinkDrops + strayNACKs
	for second, nacked := range s.NACKed {
		at := record.Millis(second) * record.Second
		// An origin that was paused has lost packets in its own socket, and rightly asks for them.
		if t.faultDuring(record.Span{From: at - recovery, To: at + record.Second}, record.OriginDead) {
			continue
		}
		if allowed -= nacked; allowed < 0 {
			t.violate(LossStays, Violation{
				At: at, Who: who,
				What: fmt.Sprintf("it was asked to repair %d packets in all, though its link lost %d", s.NACKed.Total(), s.LinkDrops),
			})
			return
		}
	}
}

// longestOutage returns the longest that a sender did not send while viewers were there, less the time
// that senders were told not to. Such time excuses every wait, so a fleet that keeps a sender out shows only here.
func (t *trial) longestOutage(s *record.Sender) (longest record.Millis) {
	watched := record.Span{From: record.Never}
	for i := range t.Viewers {
		watched = record.Span{From: min(watched.From, t.Viewers[i].From), To: max(watched.To, t.Viewers[i].To)}
	}
	if s.Match != nil {
		watched = watched.Within(*s.Match)
	}
	var stopped record.Millis
	for _, next := range slices.Concat(s.Sending, []record.Span{{From: record.Never}}) {
		outage := record.Span{From: stopped, To: next.From}.Within(watched)
		length := outage.Length()
		for _, f := range t.Faults {
			if f.Effect == record.SenderIdle {
				length -= f.Within(outage).Length()
			}
		}
		longest, stopped = max(longest, length), next.To
	}
	return longest
}

// eachRequestGap visits every request that follows another for the same layer.
func eachRequestGap(s *record.Sender, visit func(r record.Request, gap time.Duration)) {
	last := map[int]time.Duration{}
	for _, r := range slices.SortedFunc(slices.Values(s.Requests), func(a, b record.Request) int { return cmp.Compare(a.At, b.At) }) {
		if previous, ok := last[r.Layer]; ok {
			visit(r, r.At-previous)
		}
		last[r.Layer] = r.At
	}
}

// sentThroughout reports whether the sender was sending for the whole span.
func sentThroughout(s *record.Sender, span record.Span) bool {
	return slices.ContainsFunc(s.Sending, func(sending record.Span) bool {
		return sending.Contains(span.From) && sending.Contains(span.To)
	})
}

// sendingTime returns for how much of the span the sender was sending.
func sendingTime(s *record.Sender, span record.Span) (total record.Millis) {
	for _, sending := range s.Sending {
		total += sending.Within(span).Length()
	}
	return total
}

// nextKeyframe returns when the sender first sent a keyframe, on any layer, after the given moment.
func nextKeyframe(s *record.Sender, after record.Millis) record.Millis {
	next := record.Never
	for _, layer := range s.Layers {
		if i, _ := slices.BinarySearch(layer.Keyframes, after+1); i < len(layer.Keyframes) {
			next = min(next, layer.Keyframes[i])
		}
	}
	return next
}
