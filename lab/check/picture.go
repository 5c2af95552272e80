package check

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

const (
	// shortestGap is the least stall worth keeping. It lies under every limit that a stall is held to.
	shortestGap = 300 * record.Second / 1000
	// shortestSilence is the same for audio.
	shortestSilence = 150 * record.Second / 1000
	// maxStalls bounds a line's record. Past it the shortest stall makes way.
	maxStalls = 64
	// liveLimit is how far behind live a picture may run (P6).
	liveLimit = record.Second
	// outagePackets of audio lost in a row are an outage, which is judged by its length and not as loss.
	outagePackets = int64(shortestGap) * int64(time.Millisecond) / int64(synth.AudioFrame)
)

// picture is one line as a viewer's decoder sees it.
type picture struct {
	reader       synth.Reader
	video, audio chain
	arrived      record.Millis // the last good frame
	heard        record.Millis // the last good packet of sound
	player       player
	late         record.Stall  // valid while Behind is not zero
	lostAt       record.Millis // when the viewer's link last lost a packet of it
	lostRepairs  []record.Span
}

// Video judges a frame that reached the decoder, given as its RTP payloads or as its NAL units.
func (v *Viewer) Video(now time.Time, line int, payloads [][]byte) {
	if v.condensed {
		v.video(now, line, payloads, (*synth.Reader).AddCondensed)
	} else {
		v.video(now, line, payloads, (*synth.Reader).Add)
	}
}

// VideoAV1 is Video for the RTP payloads of that codec, which are never condensed.
func (v *Viewer) VideoAV1(now time.Time, line int, payloads [][]byte) {
	v.video(now, line, payloads, (*synth.Reader).AddAV1)
}

func (v *Viewer) video(now time.Time, line int, payloads [][]byte, add func(*synth.Reader, []byte)) {
	v.update(now, func(at record.Millis) {
		p := &v.pictures[line]
		for _, payload := range payloads {
			add(&p.reader, payload)
		}
		previous, begun := p.video.last, p.video.begun
		truth, err := p.reader.Finish()
		if !v.admit(at, line, &p.video, truth, err) || v.account.Lines[line].Paused {
			return
		}
		if begun {
			v.noteGap(at, line, previous, truth)
			v.noteSound(at, line)
		} else {
			v.account.Lines[line].Start = v.stall(line, v.account.From, at, 0)
		}
		if !begun || truth.Layer != previous.Layer || truth.AV1 != previous.AV1 {
			v.recorder.tally.Switches.Add(at, 1)
		}
		delay := now.Sub(truth.Sent) - v.linkDelay
		v.noteLateness(at, line, record.ToMillis(delay))
		v.count(at, line, truth, delay)
		v.group.Frozen += p.player.show(truth, delay)
		p.arrived, v.lastFrame = at, at
	})
}

// Audio judges an Opus packet that reached the decoder. Its line is that of its stream's video.
func (v *Viewer) Audio(now time.Time, line int, payload []byte) {
	v.update(now, func(at record.Millis) {
		p := &v.pictures[line]
		previous := p.audio
		truth, err := p.reader.Audio(payload)
		if v.admit(at, line, &p.audio, truth, err) {
			if lost := int64(truth.Frame-previous.last.Frame) - 1; previous.begun && lost < outagePackets && truth.Publication == previous.last.Publication && !v.movedAround(p.heard) {
				v.group.AudioPackets, v.group.AudioLost = v.group.AudioPackets+lost+1, v.group.AudioLost+lost
			}
			v.noteSilence(at, line)
			account := &v.account.Lines[line]
			if account.Paused {
				v.standIn(at, line, previous, truth)
			}
			p.heard, account.FirstAudio = at, cmp.Or(account.FirstAudio, at)
		}
	})
}

// standIn has a paused line's audio take the place of its video, so that its start and its gaps are held to the same limits.
func (v *Viewer) standIn(at record.Millis, line int, previous chain, truth synth.Truth) {
	if previous.begun {
		v.noteGap(at, line, previous.last, truth)
	} else {
		v.account.Lines[line].Start = v.stall(line, v.account.From, at, 0)
	}
	v.pictures[line].arrived, v.lastFrame = at, at
}

// movedAround reports whether the viewer has changed edges since shortly before a moment.
// The audio that a move or a new publication skips is a gap, which is judged by its length and not as loss.
func (v *Viewer) movedAround(at record.Millis) bool {
	session := v.playing()
	return session > 0 && at < v.account.Sessions[session].Admitted+shortestGap
}

// noteSilence records the time since a line's last audio, if that is long.
func (v *Viewer) noteSilence(at record.Millis, line int) {
	if account, heard := &v.account.Lines[line], v.pictures[line].heard; account.FirstAudio != 0 && at-heard >= shortestSilence {
		keep(&account.Silences, record.Stall{Span: record.Span{From: heard, To: at}})
	}
}

// noteSound counts the time since a witness's previous frame, and whether that frame had sound. What stops both is the picture's gap.
func (v *Viewer) noteSound(at record.Millis, line int) {
	p, account := &v.pictures[line], &v.account.Lines[line]
	if step := at - p.arrived; v.account.Witness && step < liveLimit {
		account.Moved += step
		if p.audio.begun && p.arrived-p.heard < shortestGap {
			account.Heard += step
		}
	}
}

// admit counts a frame's bytes as verified, or notes its flaw.
func (v *Viewer) admit(at record.Millis, line int, c *chain, truth synth.Truth, err error) bool {
	if kind, detail := c.accept(truth, err); kind != "" {
		if truth.Audio {
			detail = "audio: " + detail
		}
		v.flaw(record.Flaw{At: at, Kind: kind, Stream: v.account.Lines[line].Stream, Frame: int64(truth.Frame), Detail: detail})
		return false
	}
	v.group.Verified += int64(truth.Length)
	v.recorder.tally.Verified.Add(at, int64(truth.Length))
	return true
}

func (v *Viewer) count(at record.Millis, line int, truth synth.Truth, delay time.Duration) {
	tally := &v.recorder.tally
	tally.Frames.Add(at, 1)
	v.recorder.fastestTrip = min(v.recorder.fastestTrip, delay)
	if at < v.settledAt {
		return
	}
	v.account.Lines[line].Settled[min(truth.Layer, record.MaxLayers-1)]++
	if p := &v.pictures[line].player; truth.Key && p.told {
		tally.Playout.Add(record.ToMillis(p.asked))
	}
	if !v.account.Witness {
		return
	}
	added := record.ToMillis(delay)
	tally.WorstDelay.Raise(at, int64(added))
	if truth.Key {
		tally.KeyDelay.Add(added)
	} else {
		tally.Delay.Add(added)
	}
}

// noteGap looks at the time between the previous frame and the next.
func (v *Viewer) noteGap(at record.Millis, line int, previous, next synth.Truth) {
	since := v.pictures[line].arrived
	skipped := int(next.Frame - previous.Frame - 1)
	if len(v.account.Sessions) > 1 && since < v.settledAt {
		v.session().Gap = max(v.session().Gap, at-since)
	}
	if v.account.Witness {
		v.recorder.tally.WorstGap.Raise(at, int64(at-since))
	}
	// A joiner may leap from the cached group, which was sent before its first picture, to a newer keyframe.
	if v.account.Witness && v.clock(previous.Sent) >= v.account.Lines[line].Start.To {
		v.recorder.tally.Skipped.Add(at, int64(skipped))
	}
	stood := at - since
	if skipped == 0 && stood >= shortestGap {
		stood -= record.ToMillis(next.Sent.Sub(previous.Sent)) // a slow sender is no stall
	}
	if stood >= shortestGap {
		gap := v.stall(line, since, at, previous.Frame)
		gap.Skipped = skipped
		keep(&v.account.Lines[line].Gaps, gap)
	}
}

func (v *Viewer) noteLateness(at record.Millis, line int, behind record.Millis) {
	p := &v.pictures[line]
	if behind < liveLimit {
		v.endLateness(line)
		return
	}
	if p.late.Behind == 0 {
		p.late = record.Stall{Span: record.Span{From: at}, Frame: int64(p.video.last.Frame)}
	}
	p.late.To, p.late.Behind = at, max(p.late.Behind, behind)
}

func (v *Viewer) endLateness(line int) {
	if p := &v.pictures[line]; p.late.Behind != 0 {
		p.late.Lost = v.losses(line, p.late.From-p.late.Behind)
		keep(&v.account.Lines[line].Late, p.late)
		p.late = record.Stall{}
	}
}

func (v *Viewer) closePicture(at record.Millis, line int) {
	p, account := &v.pictures[line], &v.account.Lines[line]
	v.noteSilence(at, line)
	if account.Paused && !p.audio.begun || !account.Paused && !p.video.begun {
		account.Start = v.stall(line, v.account.From, at, 0)
		account.Start.Open = true
		return
	}
	v.endLateness(line)
	if !account.Paused {
		account.Lowered = max(0, account.Layer-int(p.video.last.Layer))
	}
	v.group.Watched += (at - account.Start.To).Duration()
	if at-p.arrived >= shortestGap {
		gap := v.stall(line, p.arrived, at, p.video.last.Frame)
		gap.Open = true
		keep(&account.Gaps, gap)
		v.group.Frozen += gap.Length().Duration() - min(p.player.buffer(), gap.Length().Duration())
	}
}

func (v *Viewer) stall(line int, from, to record.Millis, frame uint32) record.Stall {
	return record.Stall{Span: record.Span{From: from, To: to}, Frame: int64(frame), Lost: v.losses(line, from)}
}

// keep appends a stall, in place of the shortest if the list is full.
func keep(stalls *[]record.Stall, s record.Stall) {
	*stalls = append(*stalls, s)
	if len(*stalls) > maxStalls {
		shortest := slices.MinFunc(*stalls, func(a, b record.Stall) int { return int(a.Length() - b.Length()) })
		i := slices.IndexFunc(*stalls, func(s record.Stall) bool { return s.Span == shortest.Span })
		*stalls = slices.Delete(*stalls, i, i+1)
	}
}
