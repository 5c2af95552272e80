package timeline

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// A track is moved again only when it has been out by driftTolerance for driftTime.
	// Nobody sees less, and some encoders stamp their reports that roughly.
	driftTolerance = 30 * media.Second / 1000
	driftTime      = 2 * time.Second
	// sameCapture is how far a layer is moved to put its frames on the lead's. Pion stamps its reports
	// by when a frame was written, so on a busy machine they are out by more than media.SameInstant.
	sameCapture = 20 * media.Second / 1000
	// plausible is how far reports may contradict arrival. They do so by more
	// when the sender's wall clock has stepped between one track's and another's.
	plausible = 2 * media.Second
	// conceivable is how far they may do so and yet be true, of a layer that is that late.
	conceivable = 10 * media.Second
	// remembered is how many timestamps are compared between layers: half a second's at 60 frames a second.
	remembered = 32
)

// evidence is what a track's offset rests on, from worst to best.
type evidence uint8

const (
	unplaced evidence = iota
	// byArrival takes the tracks' paths to be equally slow.
	byArrival
	// byReports relates both tracks to the sender's wall clock.
	byReports
	// byTimestamps is for layers that share one RTP clock, as OBS's do. It reports on only one at a time.
	byTimestamps
)

type alignment struct {
	offset     media.Position
	evidence   evidence
	driftSince mono.Time // zero while within tolerance
	said       estimates // when it was last aligned

	report report
	recent []uint32 // timestamps, oldest first
}

type report struct {
	valid     bool
	wall      media.Position // the sender's wall clock
	timestamp uint32
}

func (a *alignment) placed() bool { return a.evidence != unplaced }

func (a *alignment) remember(timestamp uint32) {
	if len(a.recent) == remembered {
		a.recent = slices.Delete(a.recent, 0, 1)
	}
	a.recent = append(a.recent, timestamp)
}

// unsettle makes the track take the next good evidence exactly, since a jump was only estimated.
func (a *alignment) unsettle() { a.evidence = min(a.evidence, byArrival) }

// forget drops the evidence from before a jump.
func (a *alignment) forget() { a.report, a.recent = report{}, a.recent[:0] }

// align adopts better evidence at once, and corrects lasting drift.
func (k *rtpClock) align(now mono.Time, lead *rtpClock) {
	k.said = k.estimates(lead)
	offset, basis := k.said.best()
	tolerance := driftTolerance
	if miss := k.missAt(offset, lead); abs(miss) < sameCapture {
		offset, tolerance = offset-miss, media.SameInstant
	}
	switch {
	case !k.placed() && basis == byArrival && now.Sub(k.began) < reportWait:
		// Better evidence may yet come.
	case basis > k.evidence:
		k.offset, k.evidence, k.driftSince = offset, basis, 0
	case basis == byArrival && k.evidence > byArrival || abs(offset-k.offset) <= tolerance:
		k.driftSince = 0
	case k.driftSince == 0:
		k.driftSince = now
	case basis == byArrival && min(k.arrived, lead.arrived).Sub(k.driftSince) < driftTime:
		// One of the two has paused, and its arrivals tell of the path as it was.
	case now.Sub(k.driftSince) >= driftTime:
		k.offset, k.evidence, k.driftSince = offset, basis, 0
	}
}

// outran reports whether reports and arrival both say that the lead's clock has stood still, and k's has not.
// The lead is then to be moved forwards, which is quick. Moving all the others back would leave them in doubt for twice as long as it stood.
func (k *rtpClock) outran(lead *rtpClock) bool {
	stood := k.offset - k.said.reports
	return k != lead && k.said.believed && stood > guessedSkew && abs(lead.lateness()-k.lateness()-stood) < guessedSkew
}

// estimates are the offsets that line a track up with the lead, by each kind of evidence.
type estimates struct {
	arrival, reports, timestamps media.Position

	reported, believed bool // both tracks have reports; and those are plausible
	shared             bool // the two have had a timestamp in common, and not by chance
}

func (k *rtpClock) estimates(lead *rtpClock) estimates {
	e := estimates{arrival: lead.offset + k.transit.Value() - lead.transit.Value()}
	if e.reported = k.report.valid && lead.report.valid; e.reported {
		e.reports = lead.offset + k.wallAtZero() - lead.wallAtZero()
		// A clock that has stood still shows in the latest arrival, long before it does in the quickest.
		e.believed = abs(e.reports-e.arrival) < plausible || abs(e.reports-e.arrival-k.lateness()+lead.lateness()) < plausible
	}
	if !k.audio && (slices.Contains(lead.recent, k.timestamp) || slices.Contains(k.recent, lead.timestamp)) {
		e.timestamps = lead.offset + lead.timeOf(k.timestamp) - k.timeOf(k.timestamp)
		// Layers may only happen to count alike, so timestamps refine other evidence, and do not overturn it.
		if e.shared = !k.placed() || abs(e.timestamps-k.offset) <= guessedSkew; e.believed {
			e.shared = abs(e.timestamps-e.reports) <= guessedSkew
		}
	}
	return e
}

func (e estimates) best() (media.Position, evidence) {
	switch {
	case e.shared:
		return e.timestamps, byTimestamps
	case e.believed:
		return e.reports, byReports
	}
	return e.arrival, byArrival
}

// missAt returns how closely, at best, an offset puts one of k's recent frames on one of the lead's. Audio is never that close.
func (k *rtpClock) missAt(offset media.Position, lead *rtpClock) media.Position {
	closest := sameCapture
	if k.audio {
		return closest
	}
	leads := make([]media.Position, 0, remembered)
	for _, timestamp := range lead.recent {
		leads = append(leads, lead.timeOf(timestamp)+lead.offset)
	}
	for _, timestamp := range k.recent {
		ours := k.timeOf(timestamp) + offset
		for _, theirs := range leads {
			if miss := ours - theirs; abs(miss) < abs(closest) {
				closest = miss
			}
		}
	}
	// If the two have no picture in common, as after a loss, the closest may be the next one.
	if min(abs(abs(closest)-k.step), abs(abs(closest)-lead.step)) <= media.SameInstant && abs(closest) > 2*media.SameInstant {
		return sameCapture
	}
	return closest
}

// wallAtZero returns what the sender's wall clock read when the track's time was zero.
func (k *rtpClock) wallAtZero() media.Position { return k.report.wall - k.timeOf(k.report.timestamp) }
