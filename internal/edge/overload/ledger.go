package overload

import (
	"math"
	"time"
)

// The ledger of a stated path holds what is being sent or is about to be. A seat says that a viewer will fit once others have
// been lowered, but a layer changes only at a keyframe. So whatever adds traffic must also find room here first (journal/join-credits.md).

const (
	// catchUpTimes is how many times its rate a newcomer takes until it has caught up with live.
	catchUpTimes = 3
	// moverOverdraft is how far viewers who are failing over may book beyond the path. The layers that are lowered for them
	// end it within a group, so it delays everyone by a twentieth of a group at most.
	moverOverdraft = 0.05
)

// handshake is what a viewer takes each second until it has connected.
// A migration's checks and heartbeats take about the same, until its viewer acknowledges media.
var handshake = Rate{Bits: 120e3, Packets: 50}

// pathPerMigration is how much of its path lets an edge begin one migration a second. Their first checks, which no pacer holds back, then take a quarter of it.
var pathPerMigration = Rate{Bits: 32e3, Packets: 24}

// leastPath is what any path is taken to carry, since fewer than leastViewers cannot measure one.
var leastPath = handshake.Times(leastViewers)

// Spare is what may still be booked. It is infinite where no rate is stated, and negative where too much has been.
type Spare struct {
	Newcomers, Movers Rate
	// Migrations come all at once, with no offer and no handshake to slow them down. So they may book only what the path is known to carry.
	Migrations   Rate
	MigrationGap time.Duration // the least time between two
	// unmeasuredSeats is how many more viewers an edge can take before it has enough to measure its path. After that only proven counts.
	unmeasuredSeats int
	proven          Rate
}

var unstated = Spare{Newcomers: Stated{}.rate(), Movers: Stated{}.rate(), Migrations: Stated{}.rate()}

// Admits reports whether there is room for one more, after so much has been booked. The last may overdraw, so that any viewer fits an idle edge.
func (s Spare) Admits(moved bool, booked Rate) bool {
	if moved {
		return !booked.exceeds(s.Movers)
	}
	return !booked.exceeds(s.Newcomers)
}

// AdmitsMigration is Admits for a session that is taken over from another edge.
func (s Spare) AdmitsMigration(booked Rate) bool { return !booked.exceeds(s.Migrations) }

// MigrationsFitting returns how many sessions could be taken over at once, at most.
func (s Spare) MigrationsFitting() int {
	fitting := func(free Rate) int {
		return int(math.Ceil(min(free.Bits/handshake.Bits, free.Packets/handshake.Packets, math.MaxInt32)))
	}
	if s.unmeasuredSeats > 0 {
		return min(fitting(s.Migrations), max(fitting(s.proven), s.unmeasuredSeats))
	}
	return fitting(s.Migrations)
}

// Booking returns the viewer's entry in the ledger: the layers that it is on or has been allotted, whichever take more.
func (v *Viewer) Booking() Rate {
	booking := v.Sending.atLeast(v.peak(v.Steps))
	switch {
	case v.Migrating:
		return booking.atLeast(handshake)
	case v.Playing:
		return booking
	case v.Moved: // it begins at the next keyframe, so it has nothing to catch up on
		return booking.Plus(handshake)
	}
	return booking.atLeast(v.peak(Bottom).Times(catchUpTimes)).Plus(handshake)
}

// book returns what is spare of a path once the viewers and an overhead are booked. It first takes back the upgrades
// that do not fit yet, the newest viewers' first. Had holds each viewer's steps before they were allotted.
func (p *prices) book(viewers []Viewer, had []int, booked load, path Rate) Spare {
	for i := range viewers {
		v := &viewers[i]
		v.Steps, had[i] = max(v.Steps, had[i]), v.Steps
		booked = booked.plus(1, p.of(v.Booking()))
	}
	for i, allotted := range had {
		if v := &viewers[i]; allotted < v.Steps {
			raised := *v
			raised.Steps = allotted
			if more := p.of(raised.Booking()).plus(-1, p.of(v.Booking())); booked.fits(more, shedLimit) {
				v.Steps, booked = allotted, booked.plus(1, more)
			}
		}
	}
	spare := func(beyond float64) Rate {
		share := func(r int, whole float64) float64 {
			if math.IsInf(whole, 1) {
				return whole
			}
			return (shedLimit[r] + beyond - booked[r]) * whole
		}
		return Rate{share(bits, path.Bits), share(packets, path.Packets)}
	}
	return Spare{Newcomers: spare(0), Movers: spare(moverOverdraft), Migrations: spare(moverOverdraft)}
}

// spare books the viewers and some extra traffic, and returns what is left.
func (c *Controller) spare(s *Sample, extra Rate) Spare {
	spare := unstated
	if c.known() {
		stated := c.pathPrices(c.capacity(s.Feed))
		spare = stated.book(s.Viewers, c.had, stated.overhead(extra), c.capacity(s.Feed))
	}
	if c.Trusted() && !c.path.enforced() {
		spare.MigrationGap = migrationGap(c.rate())
		return spare
	}
	if !c.NoDoor { // a viewer who is failing over would ask again on this same path, and is already staggered
		spare.Movers = unstated.Movers
	}
	proven := c.path.capacity()
	if !c.path.enforced() {
		proven = proven.atLeast(leastPath).atLeast(Rate{c.Bitrate, c.Packets})
	}
	spare.MigrationGap = migrationGap(proven.atMost(c.rate()))
	proven = proven.minus(extra.atLeast(Rate{})).minus(Rate{Packets: c.received * float64(len(s.Viewers))})
	for i := range s.Viewers {
		proven = proven.minus(s.Viewers[i].Booking())
	}
	if len(s.Viewers) < leastViewers && !c.path.enforced() {
		spare.unmeasuredSeats, spare.proven = leastViewers-len(s.Viewers), proven
		return spare
	}
	spare.Migrations = spare.Migrations.atMost(proven)
	return spare
}

// surplusMark returns the load beyond which the newest viewers wait while the edge is late.
// Those whom the ledger has let in must not: what it overdraws ends within a group by itself, unless a front door adds to it.
func (c *Controller) surplusMark(d *Decision) load {
	mark := shedLimit
	if c.Trusted() && !c.path.enforced() {
		mark = mark.plus(3*moverOverdraft, load{bits: 1, packets: 1})
	}
	if d.Bursting {
		mark[bits], mark[packets] = math.Inf(1), math.Inf(1)
	}
	if d.Recovering {
		mark[processor] = math.Inf(1)
	}
	return mark
}

func migrationGap(path Rate) time.Duration {
	return time.Duration(pathPerMigration.share(path) * float64(time.Second))
}
