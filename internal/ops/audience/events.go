package audience

import (
	"slices"
	"time"
)

// Event is one thing that happened to a viewer.
type Event struct {
	At   time.Time `json:"at"`
	Kind Kind      `json:"kind"`
	Node string    `json:"node" doc:"The edge that saw it, or the node that took the player's report."`
	// Layer and Why are set for LayerChanged. A freeze has a Why if its cause is known.
	Layer   *int    `json:"layer,omitempty" doc:"0 is the lowest."`
	Why     Why     `json:"why,omitempty"`
	Seconds float64 `json:"seconds,omitempty" doc:"How long it lasted."`
	Count   int     `json:"count,omitempty" doc:"How many freezes came close together."`
	Loss    float64 `json:"loss,omitempty" doc:"The share of packets that were being lost."`
	Reason  string  `json:"reason,omitempty" doc:"Why the session ended, or the player's own word. Treat it as untrusted text."`
}

// Kind says what an Event tells of.
type Kind string

// The kinds that an edge sees, and those that a player reports.
const (
	Joined       Kind = "joined"
	Arrived      Kind = "migrated-here"
	LayerChanged Kind = "layer"
	Froze        Kind = "freeze"
	SenderPaused Kind = "sender-paused"
	OffAir       Kind = "off-air" // none of its streams has a sender
	Ended        Kind = "ended"

	PlayerFroze Kind = "player-freeze"
	SlowStart   Kind = "player-slow-start"
	NoStart     Kind = "player-no-start"
)

func (k Kind) isPlayers() bool { return k == PlayerFroze || k == SlowStart || k == NoStart }

// PacketLoss is the cause of a freeze on a link that has room for its layer.
const PacketLoss Why = "loss"

const (
	// maxEvents is how many a stay keeps of its edge's, and as many again of its player's. The first stays, and then the latest.
	maxEvents = 32
	// Freezes of one cause that are no further apart than togetherWithin make one Event.
	togetherWithin = 5 * time.Second
)

// events are one stay's, in the order in which they were noted.
type events []Event

// add makes room by dropping an event of the same source, so that no player can push its edge's events out. It reports whether it has.
func (e *events) add(event Event) (dropped bool) {
	var alike []int
	for i := 0; len(*e) >= maxEvents && i < len(*e); i++ {
		if (*e)[i].Kind.isPlayers() == event.Kind.isPlayers() {
			alike = append(alike, i)
		}
	}
	if dropped = len(alike) >= maxEvents; dropped {
		*e = slices.Delete(*e, alike[1], alike[1]+1)
	}
	*e = append(*e, event)
	return dropped
}

// diary is what an edge has seen of one stay. Its Visit's lock guards it.
type diary struct {
	events  events
	dropped int

	layer    int // as last noted, counted from 1; zero if none has been
	why      Why
	idle     bool
	unsentAt time.Time // since when its sender has been seen to pause, or zero
	loss     float64   // lately
	reports  int       // that its player has sent
}

func (d *diary) note(event Event) {
	if event.At = event.At.Truncate(time.Millisecond).UTC(); d.events.add(event) {
		d.dropped++
	}
}

// observe notes what has changed since the last observation, given the packets and losses that have been reported since.
func (d *diary) observe(seen Observation, packets, lost int64) {
	if packets > 0 {
		d.loss = (d.loss + float64(min(lost, packets))/float64(packets)) / 2
	}
	d.notePause(seen.UnsentFor)
	if seen.Idle && !d.idle {
		d.note(Event{At: time.Now(), Kind: OffAir})
		d.layer = 0
	}
	why := limitOf(seen)
	if why == "" && seen.OnBest {
		why = Best
	}
	if d.idle = seen.Idle; !seen.Idle && seen.Layer >= 0 && (seen.Layer+1 != d.layer || why != "" && why != d.why) {
		d.layer, d.why = seen.Layer+1, why
		d.note(Event{At: time.Now(), Kind: LayerChanged, Layer: new(seen.Layer), Why: why, Loss: d.roundedLoss()})
	}
}

func (d *diary) notePause(lasting time.Duration) {
	if unsent := lasting > 0; unsent && d.unsentAt.IsZero() {
		d.unsentAt = time.Now().Add(-lasting)
		d.note(Event{At: d.unsentAt, Kind: SenderPaused})
	} else if !unsent && !d.unsentAt.IsZero() {
		for i, e := range slices.Backward(d.events) {
			if e.Kind == SenderPaused {
				d.events[i].Seconds = seconds(time.Since(d.unsentAt).Milliseconds())
				break
			}
		}
		d.unsentAt = time.Time{}
	}
}

func limitOf(seen Observation) Why {
	if seen.Limit < 0 {
		return ""
	}
	return Limits[seen.Limit]
}

func (d *diary) roundedLoss() float64 { return float64(int(1000*d.loss+0.5)) / 1000 }

// freeze notes so many new freezes, and time that has just been spent frozen.
func (d *diary) freeze(seen Observation, freezes int64, lasting time.Duration) {
	const harmfulLoss = 0.01
	now, why := time.Now(), limitOf(seen)
	if seen.TooThin {
		why = ThinLink
	} else if why != ThinLink && why != EdgeLoad && d.loss >= harmfulLoss {
		why = PacketLoss
	}
	for i, last := range slices.Backward(d.events) {
		if last.Kind != Froze {
			continue
		}
		sinceEnd := now.Add(-lasting).Sub(last.At) - time.Duration(last.Seconds*float64(time.Second))
		if freezes > 0 && (sinceEnd > togetherWithin || why != last.Why) {
			break
		}
		e := &d.events[i]
		if e.Count, e.Seconds, e.Loss = e.Count+int(freezes), seconds(int64(1000*e.Seconds+0.5)+lasting.Milliseconds()), max(e.Loss, d.roundedLoss()); e.Why == "" {
			e.Why = why
		}
		return
	}
	d.note(Event{At: now.Add(-lasting), Kind: Froze, Why: why, Count: int(freezes), Seconds: seconds(lasting.Milliseconds()), Loss: d.roundedLoss()})
}
