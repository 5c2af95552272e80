package check

import (
	"slices"
	"time"

	"spillway.example/spillway/lab/record"
)

const (
	// ipHeaders is what IPv4 and UDP add to each datagram.
	ipHeaders = 28
	// surgeLength and peakLength are the windows in which joins and load are measured.
	surgeLength = 10 * record.Second
	peakLength  = 5 * record.Second
)

// readings maps a figure's name to its value. A figure that the run says nothing about is absent.
type readings map[string]float64

func (r readings) ratio(name string, part, whole float64) {
	if whole > 0 {
		r[name] = part / whole
	}
}

func (r readings) raise(name string, value float64) { r[name] = max(r[name], value) }

func (r readings) lower(name string, value float64) {
	if least, ok := r[name]; !ok || value < least {
		r[name] = value
	}
}

func (r readings) millis(name string, of Spread, value record.Millis) {
	if of.Count > 0 {
		r[name] = float64(value)
	}
}

func (t *trial) measure(v *Verdict, taints []Taint) readings {
	r := readings{}
	t.measureViewers(r, v)
	surge := busiest(v.Timeline.Joins, surgeLength)
	t.measureEarlier(r, surge, taints)
	t.measureStarts(r, surge)
	leavings := t.leavings(v.Timeline.Joins)
	t.measureGoodput(r, surge, leavings)
	t.measureReopening(r, surge, leavings)
	t.measureKeptLow(r, leavings)
	t.measureBystanders(r)
	measureFaults(r, v.Faults)
	t.measureCoverage(r)
	t.measureMoves(r, v.Timeline.Moves)
	t.measureOutages(r)
	t.measureReturns(r)
	t.measureFloods(r)
	t.measureWitnesses(r)
	t.measureSound(r)
	t.measureSenders(r)
	t.measureNeedlessRequests(r)
	t.measureUnaskedWaits(r)
	t.measureNodes(r)
	t.measureStreams(r)
	t.measureLoad(r, v.Timeline.Joins)
	t.measureLinks(r, v.Timeline.Joins)
	t.measureSavings(r)
	t.measureKickoff(r)
	t.measureBalance(r)
	t.measureBackups(r)
	t.measureClocks(r)
	return r
}

func (t *trial) measureViewers(r readings, v *Verdict) {
	var clean, full, measured, shown, shares, dark float64
	for _, g := range v.Groups {
		clean += float64(g.Clean)
		r.raise("frozen_worst_group", g.Frozen)
	}
	for i := range t.Viewers {
		viewer := &t.Viewers[i]
		_, pictured := firstFrame(viewer)
		dark += oneIf(!pictured)
		r.raise("behind_max", float64(furthestBehind(viewer)))
		if share, ok := t.bitrateShare(viewer); ok {
			measured++
			shown, shares = shown+oneIf(pictured), shares+oneIf(pictured)*min(1, share)
			if share >= fairShare {
				full++
			}
		}
	}
	tried, refused := float64(len(t.Viewers)), float64(v.Unclean[Refused])
	r["viewers"], r["refused"], r["no_picture"] = tried, refused, dark
	r["waits_over_3s"], r["waits_over_5s"] = float64(v.Waits.Over3s), float64(v.Waits.Over5s)
	r.ratio("clean", clean, tried)
	r.ratio("clean_admitted", clean, tried-refused)
	r.ratio("bitrate", shares, shown)
	r.ratio("full_bitrate", full, measured)
	r.ratio("clean_per_core", t.cleanAtOnce(r), float64(t.coresGiven()))

	var all record.GroupTally
	for _, g := range t.Tally.Groups {
		all.Merge(g)
	}
	r.ratio("frozen", float64(all.Frozen), float64(all.Watched))
	r.ratio("audio_lost", float64(all.AudioLost), float64(all.AudioPackets))
	if asked := t.Tally.Playout; asked.Count() > 0 {
		r["playout_p50"], r["playout_p99"] = float64(asked.Quantile(0.5)), float64(asked.Quantile(0.99))
	}
}

func furthestBehind(v *record.Viewer) (behind record.Millis) {
	for _, line := range v.Lines {
		for _, late := range line.Late {
			behind = max(behind, late.Behind)
		}
	}
	return behind
}

func (t *trial) measureStarts(r readings, surge record.Span) {
	var all, surging []record.Millis
	for i := range t.Viewers {
		wait, _ := firstFrame(&t.Viewers[i])
		all = append(all, wait)
		if surge.Contains(t.Viewers[i].From) {
			surging = append(surging, wait)
		}
	}
	starts, surgeStarts := spreadOf(all), spreadOf(surging)
	r.millis("first_frame_p50", starts, starts.P50)
	r.millis("first_frame_p99", starts, starts.P99)
	r.millis("first_frame_max", starts, starts.Max)
	r.millis("surge_first_frame_p99", surgeStarts, surgeStarts.P99)
}

// busiest returns the latest window of the given length in which the series sums highest.
func busiest(s record.Series, length record.Millis) record.Span {
	best := record.Span{To: length}
	for window := best; window.To <= record.Millis(len(s))*record.Second; window = window.Widen(-record.Second, record.Second) {
		if s.Sum(window) >= s.Sum(best) {
			best = window
		}
	}
	return best
}

func (t *trial) measureWitnesses(r readings) {
	groups := map[string]bool{}
	for _, v := range t.Viewers {
		if v.Witness {
			groups[v.Group] = true
		}
	}
	if len(groups) == 0 {
		return
	}
	var all record.GroupTally
	for name := range groups {
		all.Merge(t.Tally.Group(name))
	}
	r.ratio("wire_ratio", float64(all.WireBytes), float64(all.Verified))
	r.ratio("wire_ratio_ip", float64(all.WireBytes+ipHeaders*all.WirePackets), float64(all.Verified))
	r["witness_nacks"] = float64(t.Tally.NACKed.Total())
	r["witness_frames_lost"] = float64(t.Tally.Skipped.Total())
	r["witness_gap_max"] = float64(t.Tally.WorstGap.Peak())
	if delay := t.Tally.Delay; delay.Count() > 0 {
		r["delay_p50"], r["delay_p99"] = float64(delay.Quantile(0.5)), float64(delay.Quantile(0.99))
		r["delay_max"] = float64(t.Tally.WorstDelay.Peak())
	}
	if delay := t.Tally.KeyDelay; delay.Count() > 0 {
		r["keyframe_delay_p99"] = float64(delay.Quantile(0.99))
	}
}

func (t *trial) measureSound(r readings) {
	var moved, heard float64
	for i := range t.Viewers {
		for _, line := range t.Viewers[i].Lines {
			if sender := t.senders[line.Stream]; sender != nil && sender.Audio > 0 {
				moved, heard = moved+float64(line.Moved), heard+float64(line.Heard)
			}
		}
	}
	r.ratio("sound", heard, moved)
}

func (t *trial) measureSenders(r readings) {
	r["viewer_requests"] = float64(t.Tally.Asked.Total())
	var gaps []time.Duration
	for i := range t.Senders {
		s := &t.Senders[i]
		r["sender_requests"] += float64(len(s.Requests))
		r["sender_nacks"] += float64(s.NACKed.Total())
		r.raise("sender_outage_max", float64(t.longestOutage(s)))
		eachRequestGap(s, func(_ record.Request, gap time.Duration) { gaps = append(gaps, gap) })

		rate, sending := s.Audio, 0.0
		for _, layer := range slices.Concat(s.Layers, s.AV1) {
			rate += layer.Rate
		}
		for _, span := range s.Sending {
			sending += span.Length().Seconds()
		}
		if nominal := float64(rate) * sending / 8; nominal > 0 {
			r.raise("sender_uplink", float64(s.Uplink.Total())/nominal)
		}
	}
	if len(gaps) > 0 {
		r["request_gap_min"] = float64(slices.Min(gaps)) / float64(time.Millisecond)
	}
}

func (t *trial) measureNodes(r readings) {
	var crashes, drops, repairs float64
	for _, node := range t.Nodes {
		if node.Crashed {
			crashes++
		}
		drops, repairs = drops+float64(node.LinkDrops), repairs+float64(node.Repairs)
	}
	r["crashes"] = crashes
	if drops > 0 {
		r["link_drops"], r["repairs_per_drop"] = drops, repairs/drops
	}
}

// measureClocks estimates the worst clock error from each audience's fastest frame.
// That frame's true trip through the servers, a few milliseconds, is part of the estimate.
func (t *trial) measureClocks(r readings) {
	for _, part := range t.Parts {
		if part.FastestTrip != nil {
			r.raise("clock_error", float64(part.FastestTrip.Abs())/float64(time.Millisecond))
		}
	}
}
