package overload

import (
	"cmp"
	"math"
	"time"

	"spillway.example/spillway/internal/edge/cache"
)

// The ledger of a stated path holds what is being sent or is about to be. A seat says that a viewer will fit once others have
// been lowered, but a layer changes only at a keyframe. So whatever adds traffic must also find room here first (journal/join-credits.md).

const (
	// CatchUpTimes is how many times its rate a newcomer takes until it has caught up with live.
	CatchUpTimes = 3
	// moverOverdraft is how far viewers who are failing over may book beyond the path, whatever the others' layers.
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
	// Learnt is what is left of a limit that the edge has found. What seated viewers add must fit that too, since no handshake slows them down.
	Learnt Rate
	// Migrations come all at once, with no offer and no handshake to slow them down. So they may book only what the path is known to carry.
	Migrations   Rate
	MigrationGap time.Duration // the least time between two
	// unmeasuredSeats is how many more viewers an edge can take before it has enough to measure its path. After that only proven counts.
	unmeasuredSeats int
	proven          Rate
}

var unstated = Spare{Newcomers: Stated{}.rate(), Movers: Stated{}.rate(), Learnt: Stated{}.rate(), Migrations: Stated{}.rate()}

// Admits reports whether there is room for one more, after so much has been booked. The last may overdraw, so that any viewer fits an idle edge.
func (s Spare) Admits(moved bool, booked Rate) bool {
	if moved {
		return !booked.exceeds(s.Movers)
	}
	return !booked.exceeds(s.Newcomers)
}

// AdmitsExtra is Admits for more than a seated viewer is being sent.
func (s Spare) AdmitsExtra(booked Rate) bool { return !booked.exceeds(s.Newcomers.atMost(s.Learnt)) }

// AdmitsStart is Admits for the lowest layer of a seated viewer's line. It has its room already, as one who fails over has had.
func (s Spare) AdmitsStart(booked Rate) bool { return !booked.exceeds(s.Movers.atMost(s.Learnt)) }

// Limited reports whether the path has a limit that was stated or has been found.
func (s Spare) Limited() bool { return s.Newcomers != unstated.Newcomers }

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
	case v.Migrating && !v.Checked:
		return booking.atLeast(handshake)
	case v.Playing:
		return booking
	case v.Moved: // it begins at the next keyframe, so it has nothing to catch up on
		return booking.Plus(handshake)
	}
	return booking.atLeast(v.peak(Bottom).Times(CatchUpTimes)).Plus(handshake)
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
			if more := p.of(raised.Booking()).plus(-1, p.of(v.Booking())); booked.fits(more, p.shed()) {
				v.Steps, booked = allotted, booked.plus(1, more)
			}
		}
	}
	spare := func(mark load) Rate {
		share := func(r int, whole float64) float64 {
			if math.IsInf(whole, 1) {
				return whole
			}
			return (mark[r] - booked[r]) * whole
		}
		return Rate{share(bits, path.Bits), share(packets, path.Packets)}
	}
	movers := spare(p.shed().plus(moverOverdraft, load{bits: 1, packets: 1})).Plus(lendable(viewers, path))
	return Spare{Newcomers: spare(p.shed()), Movers: movers, Learnt: unstated.Learnt, Migrations: movers}
}

// lendable returns what viewers who are failing over may book of the others' higher layers. Those are lowered at the keyframe
// that the movers begin with, or else at the next. So it is no more than all can share the delay of for a group.
func lendable(viewers []Viewer, path Rate) (higher Rate) {
	for i := range viewers {
		if v := &viewers[i]; v.Playing && !v.Migrating {
			higher = higher.Plus(cmp.Or(v.Flow[cache.KeepAll], v.Sending).minus(v.peak(Bottom)).atLeast(Rate{}))
		}
	}
	return higher.atMost(path.Times(sharedLoad - 1 - 2*moverOverdraft))
}

// spare books the viewers and some extra traffic, and returns what is left.
func (c *Controller) spare(s *Sample, extra Rate) Spare {
	spare := unstated
	if c.known() {
		stated := c.pathPrices(c.capacity(s.Feed))
		stated.marks = c.statedMarks()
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
	if c.known() && !c.path.enforced() {
		proven = proven.Plus(lendable(s.Viewers, Rate{c.Bitrate, c.Packets}))
	}
	proven = proven.minus(extra.atLeast(Rate{})).minus(Rate{Packets: c.received * float64(len(s.Viewers))})
	for i := range s.Viewers {
		proven = proven.minus(s.Viewers[i].Booking())
	}
	if len(s.Viewers) < leastViewers && !c.path.enforced() {
		spare.unmeasuredSeats, spare.proven = leastViewers-len(s.Viewers), proven
		return spare
	}
	if spare.Migrations = spare.Migrations.atMost(proven); c.path.enforced() {
		spare.Learnt = proven
	}
	return spare
}

func migrationGap(path Rate) time.Duration {
	return time.Duration(pathPerMigration.share(path) * float64(time.Second))
}
