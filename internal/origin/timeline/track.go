package timeline

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/recent"
	"spillway.example/spillway/internal/media"
)

const (
	// A timestamp has jumped if its frame is earlier than any network could make it, or if it lies further back than B-frames do.
	jumpEarly = media.Second
	jumpBack  = media.Second / 2
	// jumpLate is the longest that a clock may stand still and leave the timeline behind.
	jumpLate = 2 * media.Second
	// Tracks that jump within sameJumpTime by amounts within sameJumpSize made the same jump.
	sameJumpTime = 5 * time.Second
	sameJumpSize = media.Second / 2

	// transitPeriod is how long a quick arrival is remembered, at least.
	transitPeriod = 5 * time.Second
)

// rtpClock follows one RTP clock. Its time is that clock in ticks of the timeline,
// unwrapped and with the jumps taken out; its position is its time plus its offset.
type rtpClock struct {
	slot  media.TrackID
	audio bool

	began     mono.Time // zero until the first frame
	arrived   mono.Time // this and the next five are of the latest frame
	timestamp uint32
	ticks     int64 // of its own clock since the first frame
	time      media.Position
	step      media.Position               // from the frame before
	stood     media.Position               // by how much more than that its arrival was
	shift     media.Position               // the sum of the jumps taken out
	transit   recent.Least[media.Position] // of arrival less time
	transits  [media.Tracks]media.Position // every track's, when its latest frame came
	heldUp    bool                         // it has been late ever since it stood still

	reportTransit recent.Least[media.Position] // of a report's arrival less its wall clock

	// sprang is by how much a timestamp came early that was too small a leap to count as a jump. It lasts until a report.
	sprang   media.Position
	sprangAt mono.Time

	alignment

	held    []pending
	overdue media.Position // how late the frame being emitted is, if it has waited after a silence
	emitted bool
	last    media.Position // of the last frame emitted
	behind  media.Position // how far it had fallen behind the other layers
	reach   media.Position // how far those had got, when it last ceased to seem behind them
	highest media.Position // the highest time emitted
	owed    media.Position // what is yet to be made up of a correction backwards
	madeUp  media.Position // how much of its lateness a correction forwards has put down to its clock
}

type pending struct {
	frame *media.Frame
	time  media.Position
	waits bool // for a silence to be explained
}

type jump struct {
	at    mono.Time
	shift media.Position
}

// advance moves the track's time to that of a new frame, and reports whether its clock jumped.
// The frame may be early by what the path has gained since the last one.
func (k *rtpClock) advance(timestamp uint32, arrived mono.Time, gained media.Position, latest *jump) (jumped bool) {
	before, elapsed := k.time, media.Ticks(arrived.Sub(k.arrived))
	if k.began == 0 {
		k.began, k.timestamp, k.arrived, k.time = arrived, timestamp, arrived, k.shift
		return false
	}
	// Unwrapping around the time that has passed survives a pause of any length.
	expected := k.toTicks(elapsed)
	k.ticks += expected + int64(int32(timestamp-k.timestamp-uint32(expected)))
	k.arrived, k.timestamp = arrived, timestamp
	k.time = k.timeOf(timestamp)
	step, lateness := k.time-before, k.lateness()
	k.stood = elapsed - step
	switch jumped = lateness+gained < -jumpEarly || step < -jumpBack; {
	case jumped:
		k.shift += latest.match(arrived, lateness)
		k.time = k.timeOf(timestamp)
		k.forget()
		k.stood = 0
	case lateness < -driftTolerance && k.step > 0 && step > 2*k.step+driftTolerance:
		k.sprang, k.sprangAt = k.sprang-lateness, arrived
	case arrived.Sub(k.sprangAt) > transitPeriod:
		k.sprang = 0
	}
	k.step, k.heldUp = k.time-before, (k.heldUp || k.stood > jumpLate) && k.lateness() > jumpLate
	return jumped
}

// note takes the latest frame as evidence, once its time is settled. One that may have been in a queue says nothing of the path's length.
func (k *rtpClock) note(queued bool) {
	k.time = k.timeOf(k.timestamp)
	transit := media.Ticks(k.arrived.Sub(mono.Start)) - k.time
	if queued && k.emitted {
		transit = min(transit, k.transit.Value())
	}
	least := k.transit.Value()
	k.transit.Add(k.arrived, transitPeriod, transit)
	// Lateness is counted from the least transit. As that rises it takes in what was made up, which must not excuse a later pause too.
	k.madeUp = max(k.madeUp-max(k.transit.Value()-least, 0), 0)
	k.remember(k.timestamp)
}

// lateness returns how much later than the quickest the latest frame began to arrive.
func (k *rtpClock) lateness() media.Position { return media.Ticks(k.arrived.Sub(mono.Start)) - k.due() }

// due returns when, on our clock, the latest frame would have begun to arrive had it been as quick as any.
func (k *rtpClock) due() media.Position { return k.time + k.transit.Value() }

// margin returns how far the track's positions run ahead of our clock, for its quickest frames.
func (k *rtpClock) margin() media.Position { return k.offset - k.transit.Value() }

// match returns the shift that another track has just made, if it is much the
// same, so that tracks which jump together stay exactly aligned.
func (j *jump) match(now mono.Time, shift media.Position) media.Position {
	if now.Sub(j.at) > sameJumpTime || abs(shift-j.shift) > sameJumpSize {
		*j = jump{now, shift}
	}
	return j.shift
}

// position returns the next frame's position. After a correction backwards
// the track runs at half speed until the correction is made up.
func (k *rtpClock) position(at media.Position) media.Position {
	position := at + k.offset
	switch {
	case !k.emitted:
		k.emitted, k.highest = true, at
	case at > k.highest:
		position = max(position, k.last+(at-k.highest+1)/2)
		k.highest, k.owed = at, position-at-k.offset
	default:
		position = max(position, k.last+media.SameInstant+1)
	}
	k.last = position
	return position
}

func (k *rtpClock) running(now mono.Time) bool { return k.emitted && now.Sub(k.arrived) <= leadSilence }

func (k *rtpClock) dropHeld() {
	clear(k.held)
	k.held = k.held[:0]
}

// timeOf returns the time of a timestamp near the latest frame's.
func (k *rtpClock) timeOf(timestamp uint32) media.Position {
	return k.shift + k.fromTicks(k.ticks+int64(int32(timestamp-k.timestamp)))
}

func (k *rtpClock) rate() int64 {
	if k.audio {
		return 48_000
	}
	return int64(media.Second)
}

func (k *rtpClock) toTicks(p media.Position) int64 { return int64(p) * k.rate() / int64(media.Second) }

func (k *rtpClock) fromTicks(ticks int64) media.Position {
	return media.Position(ticks * int64(media.Second) / k.rate())
}
