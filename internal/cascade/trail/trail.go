// Package trail measures how far one connection of an encoder runs behind another.
//
// No origin can time a delay inside an encoder, but both connections then bring the same bytes. So each origin takes
// digests of the same frames, called samples: every video keyframe, and audio frames that are picked by their content.
// The samples of the sender on air reach every origin, which compares them with those of its standbys.
package trail

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

const (
	// SettleTime is how long a comparison stays open, since a repeat may yet show that the sample was of a still picture.
	SettleTime = 5 * time.Second
	// RepeatWindow is how close together equal samples of one sender are taken for a still picture or silence.
	RepeatWindow = 2 * SettleTime
	// matchSlack is more than the times of two copies of a sample can be misjudged by.
	matchSlack = time.Second
	// One audio frame in audioSampleRatio is a sample.
	audioSampleRatio = 8
)

// Sampler picks a sender's samples. Its zero value is ready.
type Sampler struct {
	// Opening is the digest of the sender's first sample on its first layer, or of its audio if it offered no video.
	Opening   int64
	firsts    [media.VideoTracks]int64 // the same on each layer
	lastAudio uint32
}

// Digest takes the sender's next frame. It returns a positive number for a video sample, a negative one for an audio sample, or else zero.
// An audio digest covers two frames, since a quiet one has few bytes. Silence is one frame over and over, and has no samples.
func (s *Sampler) Digest(frame *media.Frame) (digest int64) {
	const scatter = 0x9E3779B1
	if !frame.Key {
		return 0
	}
	var sum uint32
	payloads := frame.Payloads
	if carrier := codec.CarrierOf(frame.Codec); carrier != nil { // each origin adds messages to frames of its own choice
		payloads = carrier.Coded(payloads)
	}
	for _, payload := range payloads {
		sum = crc32.Update(sum, crc32.IEEETable, payload)
	}
	if digest = int64(sum); frame.Track == media.Audio {
		before := cmp.Or(s.lastAudio, sum)
		pair := (before*scatter + sum) * scatter
		if s.lastAudio, digest = sum, -1-int64(pair); sum == before || pair > math.MaxUint32/audioSampleRatio {
			return 0
		}
	}
	if frame.Track != media.Audio {
		s.firsts[frame.Track] = cmp.Or(s.firsts[frame.Track], digest)
	}
	if frame.Track == 0 || frame.Alone {
		s.Opening = cmp.Or(s.Opening, digest)
	}
	return digest
}

// Aired holds the samples of the sender on air. Its zero value is empty.
type Aired struct {
	VideoAt, AudioAt mono.Time // when the latest sample of each kind was on air; zero if none was
	samples          map[int64]airedSample
	prunedAt         mono.Time
	firstAt          mono.Time             // when the earliest was on air
	gapUntil         mono.Time             // samples that were on air before this may be missing
	earlier          map[int64]airedSample // of the loop that the senders before this one played
	round            round                 // of the latest sample that was on air before
}

// round is the time from a sample to its return in a loop.
type round struct{ from, to mono.Time }

type airedSample struct {
	position media.Position
	at       mono.Time
	repeated bool
}

// Add notes a sample that its origin had no earlier than at. It may be told of one many times. Samples are kept for at least the given time.
func (a *Aired) Add(at mono.Time, position media.Position, digest int64, keep time.Duration) {
	last, known := a.samples[digest]
	if known && position <= last.position {
		return
	}
	if a.samples == nil {
		a.samples, a.firstAt = map[int64]airedSample{}, at
	}
	if before := cmp.Or(last.at, a.earlier[digest].at); before != 0 && at.Sub(before) > RepeatWindow && (digest > 0 || a.VideoAt == 0) {
		a.round = round{before, at}
	}
	a.samples[digest] = airedSample{position, at, known && at.Sub(last.at) <= RepeatWindow}
	if digest > 0 {
		a.VideoAt = max(a.VideoAt, at)
	} else {
		a.AudioAt = max(a.AudioAt, at)
	}
	if at.Sub(a.prunedAt) > RepeatWindow {
		old := func(_ int64, s airedSample) bool { return at.Sub(s.at) > keep }
		maps.DeleteFunc(a.samples, old)
		maps.DeleteFunc(a.earlier, old)
		a.prunedAt = at
	}
}

// ChangeSender empties the samples. If they were of a loop, the next sender is known to carry on with it as soon as it brings one of them.
func (a *Aired) ChangeSender() {
	var loop map[int64]airedSample
	if a.samples == nil || a.loopedAt(a.latestAt()) {
		loop = maps.Collect(maps.All(a.earlier))
		maps.Copy(loop, a.samples)
	}
	*a = Aired{earlier: loop}
}

// OpenedLike reports whether the sender, which connected at the given time, opened with the frame that another did on any layer.
// Their first layers can differ although both play one file, since a gateway's conversion gives other bytes each time.
// And a sender of audio alone often goes on air before its first sample, so that the others never learn its Opening.
func (a *Aired) OpenedLike(other *Sampler, connectedAt mono.Time) bool {
	return a.firstAt.Sub(connectedAt) < SettleTime && slices.ContainsFunc(append(other.firsts[:], other.Opening), func(digest int64) bool {
		sample, aired := a.samples[digest]
		return aired && sample.at.Sub(a.firstAt) < matchSlack
	})
}

// BeganBefore reports whether the sender had a sample on air before the given time.
func (a *Aired) BeganBefore(at mono.Time) bool { return a.firstAt != 0 && a.firstAt < at }

// NoteGap says that samples which were on air before the given time may not have been heard of.
func (a *Aired) NoteGap(until mono.Time) { a.gapUntil = until }

// wholeSince reports whether the sender has been on air since the given time, and all its samples since then are here.
func (a *Aired) wholeSince(at mono.Time) bool { return a.BeganBefore(at) && a.gapUntil < at }

// latestAt returns the time of the latest video sample, or of the latest audio sample if there is no video.
func (a *Aired) latestAt() mono.Time { return cmp.Or(a.VideoAt, a.AudioAt) }

// loopedAt reports whether the sender is playing a loop, and the given time is within its latest round.
func (a *Aired) loopedAt(at mono.Time) bool {
	return a.round.to != 0 && a.latestAt().Sub(a.round.to) <= SettleTime && at >= a.round.from
}

// Ahead returns how much sooner than the other's sender this one had their last common sample, or zero if they have had none lately.
func (a *Aired) Ahead(other *Aired) (ahead time.Duration) {
	latest := other.latestAt().Add(-SettleTime)
	for digest, theirs := range other.samples {
		own, found := a.samples[digest]
		if by := theirs.at.Sub(own.at); found && !own.repeated && !theirs.repeated && (theirs.at > latest || theirs.at == latest && by > ahead) {
			latest, ahead = theirs.at, by
		}
	}
	return max(ahead, 0)
}

// Reference describes the sender on air to a Meter.
type Reference struct {
	Aired   *Aired
	FrameAt mono.Time // when its origin had its latest frame
	// Identity stays the same when it connects anew. A measurement says nothing about a sender with another.
	Identity int
	// Limit is the longest trail to believe.
	Limit time.Duration
	// ConnectedAt is when the measured sender's session began. While a loop is on air, a match with anything earlier is with its last round.
	ConnectedAt mono.Time
}

// Meter measures the trail of a sender that is off the air. Its zero value is ready.
type Meter struct {
	open    []sample // of the last SettleTime, oldest first
	settled reading  // from all earlier samples
}

type sample struct {
	digest            int64
	arrived, captured mono.Time
	repeated          bool
}

// reading is what a run of samples has shown.
type reading struct {
	identity int           // of the sender that it is relative to
	trail    time.Duration // by the latest match; below zero if this sender leads
	airedAt  mono.Time     // when that match was on air
	// agreement rises with each match, and falls with each keyframe that the other sender did not have. Two encoders
	// can make equal bytes of a black picture, and one encoder's connection can lose a keyframe, so one sample decides nothing.
	agreement int
}

// Add takes one of the sender's samples.
func (m *Meter) Add(now mono.Time, digest int64, captured mono.Time) {
	repeated := slices.ContainsFunc(m.open, func(s sample) bool { return s.digest == digest })
	m.open = append(m.open, sample{digest, now, captured, repeated})
}

// Measurement is what a Meter has found. The zero Measurement is nothing.
type Measurement struct {
	Trail   time.Duration // by the latest sample that both senders have brought
	Exact   bool          // they are still seen to send the same bytes
	Current bool          // that sample is of the present sender's turn on air
}

// Read returns the measurement against the sender on air.
func (m *Meter) Read(now mono.Time, ref Reference) Measurement {
	for ; len(m.open) > 0 && now.Sub(m.open[0].arrived) > SettleTime; m.open = m.open[1:] {
		m.settled.compare(m.open[0], ref)
	}
	r := m.settled
	for _, s := range m.open {
		r.compare(s, ref)
	}
	if r.identity != ref.Identity {
		return Measurement{}
	}
	return Measurement{r.trail, r.agreement > 1 || r.agreement > 0 && !r.leads(), ref.Aired.firstAt != 0 && r.airedAt >= ref.Aired.firstAt}
}

// Settle closes the open comparisons. Call it as the sender goes on air, when the reference is about to be lost.
func (m *Meter) Settle(ref Reference) { m.Read(mono.Never, ref) }

// leads reports whether the sender seems to be well ahead. In a short loop, one that trails seems so too, with a picture that was skipped and then came round again.
func (r *reading) leads() bool { return r.trail < -matchSlack }

func (r *reading) compare(s sample, ref Reference) {
	aired, found := ref.Aired.samples[s.digest]
	trail, dueAt := s.captured.Sub(aired.at), s.captured.Add(-r.trail)
	switch {
	case s.repeated || aired.repeated:
		if r.leads() {
			r.agreement = min(r.agreement, 0)
		}
	case found && (aired.at < r.airedAt.Add(-matchSlack) || trail > ref.Limit):
		// Each connection sends in order, so this is an earlier round of a loop.
	case found && aired.at < ref.ConnectedAt && ref.Aired.loopedAt(aired.at):
	case found:
		*r = reading{ref.Identity, trail, aired.at, min(r.agreement+1, 2)}
	case s.digest > 0 && dueAt.Sub(r.airedAt) > matchSlack && ref.FrameAt.Sub(dueAt) > matchSlack:
		r.agreement = max(r.agreement-1, -1)
	}
}
