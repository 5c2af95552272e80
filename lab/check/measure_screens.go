package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

// measureSavings compares the bytes that viewers got with what the senders made of the layers that they would have got, had none stated a size or been hidden.
func (t *trial) measureSavings(r readings) {
	var full float64
	saves := false
	for _, v := range t.Viewers {
		v.Lines = slices.Clone(v.Lines)
		for i := range v.Lines {
			line := &v.Lines[i]
			saves = saves || line.Spared > 0 || line.Paused
			line.Layer, line.Paused = line.Layer+line.Spared, false
		}
		for i, line := range v.Lines {
			if sender := t.sender(line.Stream); len(sender.Layers) > 0 {
				watched := record.Span{From: line.Start.To, To: v.To}
				full += t.due(&v, i, watched) + oneIf(line.FirstAudio != 0)*float64(sender.Audio)/8*watched.Length().Seconds()
			}
		}
	}
	if saves {
		r.ratio("bytes_of_full", float64(t.Tally.Verified.Total()), full)
	}
}

// measureKickoff reads how those fared who waited for the broadcast to start.
func (t *trial) measureKickoff(r readings) {
	kickoff := record.Never
	for _, s := range t.Senders {
		if len(s.Sending) > 0 {
			kickoff = min(kickoff, s.Sending[0].From)
		}
	}
	var waits []record.Millis
	var looks, waited float64
	for i := range t.Viewers {
		if v := &t.Viewers[i]; v.Looks > 0 && v.To > kickoff {
			start, _ := firstFrame(v)
			waits = append(waits, v.From+start-max(kickoff, v.From-v.Waited))
			looks, waited = looks+float64(v.Looks), waited+v.Waited.Seconds()
		}
	}
	spread := spreadOf(waits)
	r.millis("kickoff_wait_p99", spread, spread.P99)
	r.millis("kickoff_wait_max", spread, spread.Max)
	r.ratio("waiting_requests", looks, waited)
}
