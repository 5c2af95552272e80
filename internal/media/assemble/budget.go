package assemble

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// repairShare is how many requests each new packet earns: enough for an uplink that loses a fifth.
	repairShare = 0.5
	// savedTime is how much of a track may be asked for before the uplink has been timed. One with
	// little to spare would not have sent more again before it was given up.
	savedTime = 250 * time.Millisecond
	// leastBudget takes its place for a thin track, and before the rate is known.
	leastBudget = 64
	// burstRequests allows for repairs that overflow the queue in their turn.
	burstRequests = 2
	// spareEvery spaces the requests for a larger loss. ffmpeg reads one for each frame that it sends.
	spareEvery = 40 * time.Millisecond
	// If new packets are lost while the repairs for a largeRound of requests stand in the uplink's queue, which is
	// for roundTime at most, those have filled it. Nothing is then asked for until it has had restTime to drain.
	largeRound          = 24
	roundTime, restTime = 700 * time.Millisecond, 1500 * time.Millisecond
	// lastChance is for a hole that cannot be asked for, whose packet may only have been overtaken.
	lastChance = 40 * time.Millisecond
	ratePeriod = time.Second
)

// budget bounds what a foreign sender is asked for. Stock senders answer every request, and on
// a full uplink each answer pushes out a new packet, whose hole would be asked for in turn.
type budget struct {
	left     float64       // requests
	interval time.Duration // between packets, on average; zero until it is known
	latest   mono.Time     // of the newest packet
	since    mono.Time     // of the packets that are being counted
	packets  int

	gauge   gauge
	largeAt mono.Time // the holes noticed by then were more than the budget
	spareAt mono.Time // of the latest requests beyond the budget

	burstAt   mono.Time // a keyframe last lost packets
	roundAt   mono.Time // of the latest large round
	round     int       // its requests
	pushedOut int       // packets lost since
	restUntil mono.Time
}

// spend notes requests.
func (b *budget) spend(now mono.Time, holes []repair.Seq, spare bool) {
	if !spare {
		b.left -= float64(len(holes))
	} else if len(holes) > 0 {
		b.spareAt = now
	}
	if b.gauge.asked(now, holes); len(holes) >= largeRound && now.Sub(b.burstAt) >= roundTime {
		b.roundAt, b.round, b.pushedOut = now, len(holes), 0
	}
}

// putOff returns how long the requests for a hole were put off while the uplink was timed, if it then proved to have room.
func (b *budget) putOff(noticed mono.Time) time.Duration {
	if noticed > b.largeAt || noticed > b.spareAt {
		return 0
	}
	return b.gauge.roundTrip
}

// queued reports whether the repairs of a large round may still hold up new packets.
func (b *budget) queued(now mono.Time) bool {
	g := &b.gauge
	g.settle(now)
	if now.Sub(b.roundAt) >= roundTime || g.first < b.roundAt {
		return false
	}
	return g.askedAt != 0 || now.Sub(g.first) < g.spareTime(b.round, b.interval)
}

// earn notes a new packet, and how many are missing just before it. Those of a keyframe are
// worth asking for beyond the budget if they left in one burst: the next keyframe would lose as many.
func (b *budget) earn(now mono.Time, missing int, ofKeyframe bool) {
	if missing > 0 && b.queued(now) {
		if b.pushedOut += missing; b.pushedOut >= largeRound/2 {
			b.left, b.roundAt, b.restUntil = 0, 0, now.Add(restTime)
		}
	}
	if now < b.restUntil {
		b.since = 0 // the rate is measured afresh
		return
	}
	if ofKeyframe && missing > 0 && now.Sub(b.latest) < savedTime {
		b.left, b.burstAt = b.left+float64(burstRequests*missing), now
	}
	b.packets, b.latest = b.packets+1+missing, now
	if elapsed := now.Sub(b.since); elapsed >= ratePeriod {
		if elapsed < 2*ratePeriod { // or else there was an outage
			b.interval = elapsed / time.Duration(b.packets)
		}
		b.since, b.packets = now, 0
	}
	most := float64(leastBudget)
	if b.interval > 0 {
		most = max(most, float64(savedTime/b.interval))
	}
	if b.left < most || b.packets == 0 {
		b.left = min(b.left+repairShare, most)
	}
}

// ration fits a schedule to the budget, and reports whether its requests are for room that the uplink has been seen to have.
// Repairing only some holes saves no chain, so if not all can be asked for, they are given up.
func (a *Assembler) ration(now mono.Time, schedule *repair.Schedule) (spare bool) {
	b, g := &a.budget, &a.budget.gauge
	g.settle(now)
	// Repairs queue behind each other. But a request may have been lost, and there must be time for another.
	each := b.interval
	if g.measuredAt != 0 {
		each = min(each, g.each)
	}
	measured := g.measuredAt != 0 && now.Sub(g.measuredAt) < a.config.Patience
	retry := max(schedule.Retry, a.requests.queued+retryMargin)
	if measured && b.largeAt > g.beganAt.Add(-a.config.Patience) {
		retry = max(retry, g.roundTrip+retryMargin)
	}
	schedule.Retry = retry + min(time.Duration(max(a.window.Holes()-1, 0))*each, a.config.Patience/3)

	count, highest := a.window.Unasked(now.Add(-schedule.Reorder))
	if float64(count) > b.left {
		b.largeAt = now.Add(-schedule.Reorder)
	}
	rest, _ := a.window.Unasked(b.largeAt)
	since, _ := a.window.Blocked()
	switch {
	case rest == 0:
		schedule.Limit = min(schedule.Limit, int(b.left))
	case measured && now >= b.restUntil && g.spareTime(count, b.interval) < a.config.Patience-now.Sub(since):
		if schedule.Limit = min(schedule.Limit, int(spareEvery/g.spareTime(1, b.interval))); now.Sub(b.spareAt) < spareEvery {
			schedule.Limit = 0
		}
		return true
	case !measured && g.askedAt != 0 && now.Sub(g.askedAt) < retry+gaugeSilence:
		schedule.Limit = 0
	case !measured && b.left >= gaugeRound:
		// The sender may have forgotten the oldest, and still have a keyframe among the rest.
		schedule.Skip, schedule.Limit = a.window.LastUnasked(highest, gaugeRound)-a.window.Next(), gaugeRound
	default:
		schedule.Limit = 0
		a.forgo(now, now.Add(-schedule.Reorder-lastChance))
	}
	return false
}

// forgo gives up the holes that were noticed by a time and have not been asked for, and all before them.
func (a *Assembler) forgo(now, by mono.Time) {
	lost := a.stats.Lost
	for count, highest := a.window.Unasked(by); count > 0 && a.window.Next() <= highest; {
		a.giveUp(now)
		a.release(now)
	}
	a.stats.Forgone += a.stats.Lost - lost
}
