package assemble

import (
	"bytes"
	"slices"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// maxSamples end a trial that has had no answer. They are asked for sampleGap apart, so they outlast any round trip.
	maxSamples = 12
	sampleGap  = 100 * time.Millisecond
	// proofsAfterNoise keeps a packet that the network has duplicated from clearing a sender that garbles.
	proofsAfterNoise = 3
	// maxParked bounds the repairs that wait for a trial. It holds a second of 10 Mbit/s.
	maxParked = 1024
)

// trial finds out whether a foreign sender's repairs are true. OBS 30.1 encrypts a packet again to resend it, so
// it is authentic and yet noise, and no look at a payload can tell noise from coded media. So a repair that is
// in doubt waits while the sender is asked for a packet that has already come, and the two copies are compared.
type trial struct {
	verdict
	open     bool // a repair has been doubted, and samples are being asked for
	latest   sample
	samples  []sample // those asked for
	sampleAt mono.Time
	parked   []parked
}

// verdict is what is known of the sender.
type verdict struct {
	owed    int  // true copies to come before repairs are believed
	suspect bool // a repair has not looked like its codec since the last true copy
	garbles bool // repairs are taken for noise, so none is waited for
	odd     bool // it has been cleared after such a repair, so that is how it packs
}

type sample struct {
	seq     repair.Seq
	payload []byte
	matched bool
}

type parked struct {
	seq     repair.Seq
	header  rtp.Header
	payload []byte
	rtx     bool
}

// Repeat takes a packet of the track's own SSRC whose number has come before. It is used for nothing but a comparison.
func (a *Assembler) Repeat(now mono.Time, header *rtp.Header, payload []byte) {
	if a.window != nil {
		a.repeated(now, a.window.End().Nearest(header.SequenceNumber), payload)
	}
}

// repeated takes a packet that is no longer wanted.
func (a *Assembler) repeated(now mono.Time, seq repair.Seq, payload []byte) {
	t := &a.trial
	a.requests.repeated(now, seq)
	i := slices.IndexFunc(t.samples, func(s sample) bool { return s.seq == seq })
	switch {
	case i < 0:
	case !bytes.Equal(t.samples[i].payload, payload):
		a.convict()
	case !t.samples[i].matched:
		t.samples[i].matched = true
		if t.owed--; t.owed <= 0 {
			a.acquit(now)
		}
	}
}

// believesRepair reports whether a packet that was asked for may be used now. If not, it waits for the trial.
func (a *Assembler) believesRepair(seq repair.Seq, header *rtp.Header, payload []byte, rtx bool) bool {
	t := &a.trial
	if len(payload) > 0 && !t.odd && !a.format.Plausible(payload) {
		t.owed, t.suspect = max(t.owed, 1), true
	}
	if t.owed == 0 {
		return true
	}
	if !t.open {
		t.open, t.samples = true, nil
	}
	if t.garbles {
		a.stats.Garbled++
	} else if len(t.parked) < maxParked && !t.holds(seq) {
		t.parked = append(t.parked, parked{seq, header.Clone(), bytes.Clone(payload), rtx})
	}
	return false
}

func (t *trial) holds(seq repair.Seq) bool {
	return slices.ContainsFunc(t.parked, func(p parked) bool { return p.seq == seq })
}

func (t *trial) sampled(seq repair.Seq) bool {
	return slices.ContainsFunc(t.samples, func(s sample) bool { return s.seq == seq })
}

// sample appends the number of the newest packet, if the trial needs another.
func (a *Assembler) sample(now mono.Time, missing []uint16) []uint16 {
	t := &a.trial
	if !t.open || now.Sub(t.sampleAt) < sampleGap || len(t.latest.payload) == 0 {
		return missing
	}
	if len(t.samples) == maxSamples {
		// The sender does not send packets again, so those that came late were only overtaken, unless they were noise.
		if t.suspect {
			a.convict()
		} else {
			a.acquit(now)
		}
		return missing
	}
	t.samples, t.sampleAt = append(t.samples, t.latest), now
	t.latest.payload = nil
	return append(missing, uint16(t.latest.seq))
}

func (a *Assembler) convict() {
	t := &a.trial
	a.stats.Garbled += uint64(len(t.parked))
	t.owed, t.suspect, t.garbles, t.open, t.parked = proofsAfterNoise, true, true, false, nil
}

func (a *Assembler) acquit(now mono.Time) {
	t := &a.trial
	waiting := t.parked
	t.verdict, t.open, t.parked = verdict{odd: t.odd || t.suspect && !t.garbles}, false, nil
	for _, p := range waiting {
		a.take(now, p.seq, &p.header, p.payload, p.rtx)
	}
}
