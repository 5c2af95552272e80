package overload

import (
	"math"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// A newcomer who is refused asks again, so a new crowd's requests will be askedAgain times what they are so far.
	askedAgain = 2
	// Lasting requests cost mostLasting of the seats at most. If they take more of the path than that, its queue shows it.
	mostLasting = 0.25
	// Fewer than leastOffers a second are no rush, whatever else the door is doing.
	leastOffers = 10
	// Requests are a crowd's from crowdShare of a path. Against a stated rate, a packet counts for leastCharge bits.
	crowdShare, leastCharge = 0.1, 4800
	// A rush is over once its requests have paused for overAfter.
	overAfter = time.Second
	// Media leaves requests the room that its bursts would take, but keeps leastGain times its mean. They are sent again if they are lost.
	leastGain = 1.25
	// On a path whose packets are not known, it keeps only rushGain until it has waited for long.
	rushGain = 1.05
	// Beyond what a path has been seen to carry, an audience may grow blindGrowth times within seenWithin.
	// Once its bursts meet a queue, the path has probably no more than was seen, and that is waryGrowth.
	blindGrowth, waryGrowth, seenWithin = 2.0, 1.25, time.Second
	// While bursts pass clear and show room for the lowest layers, it doubles with each round of feedback. Up to comingTimes as many may wait for that.
	comingTimes = 12
	// It grows only crushGrowth times while requests take crushShare of what was seen. They grow too, and no pace holds them back.
	crushShare, crushGrowth = 0.5, 1.5
	// No keyframe may come in time to show their room, so media pauses to make a burst. A player's buffer hides that.
	pauseFor, pauseEvery = 100 * time.Millisecond, 300 * time.Millisecond
	// An edge that fills from empty at a steady rate grows faster than that for 2 s. It has no earlier viewers until earlierAfter.
	earlierAfter = 2500 * time.Millisecond
	// And it may always go on at steadySlack times that rate.
	steadySlack = 2.0
)

// requests is the traffic of a node's front door, and of the calls that place its viewers. As a rule it takes the same path
// as the media, where a crowd's can be a third of all packets. The edge cannot pace it, and no feedback shows it but as a queue.
type requests struct {
	latest  Rate
	held    Rate // it rises at once, and falls within a second or two
	lasting Rate // over a few groups
	// lull is for how long they have been far below what is held.
	lull time.Duration
}

func (r *requests) measure(s *Sample) {
	span := s.Span.Seconds()
	last := s.Requests.Times(1 / span)
	if r.latest = r.latest.Plus(last).Times(0.5); !last.Times(4).exceeds(r.latest) {
		r.latest = last // media needs the path at once, to make up for them
	}
	r.held = r.held.Times(1 - weight(2*span)).atLeast(r.latest)
	r.lasting = r.lasting.Plus(r.latest.minus(r.lasting).Times(weight(span / 2)))
	if r.lull += s.Span; r.latest.Times(4).exceeds(r.held) {
		r.lull = 0
	}
	if r.lull >= overAfter {
		r.held = r.latest
	}
}

// burst returns the part that is new. It may be over in a moment, as when a crowd says goodbye.
func (r *requests) burst() Rate { return r.held.minus(r.lasting).atLeast(Rate{}) }

// charged returns what the port counts against a stated rate for some requests: each segment, but not its acknowledgement.
func charged(requests Rate) Rate { return Rate{leastCharge, 1}.Times(requests.Packets / 2) }

// gone returns the part of the lasting requests that has ended.
func (r *requests) gone() Rate { return r.lasting.minus(r.held).atLeast(Rate{}) }

// crowd reports whether they take so much of a path that the media cannot show what it carries.
func (r *requests) crowd(path Rate) bool { return r.held.exceeds(path.Times(crowdShare)) }

// crush reports whether they have just taken most of a path.
func (r *requests) crush(path Rate) bool { return r.burst().exceeds(path.Times(crushShare)) }

// makeWay returns what is left of a pace for media that needs so much. Some is left even if nobody is seated,
// since handshakes and the next viewer's first frame are charged at that pace too.
func (r *requests) makeWay(pace, need Rate) Rate {
	const leastShare = 0.1
	return pace.minus(r.latest).atLeast(pace.atMost(need.Times(leastGain))).atLeast(pace.Times(leastShare))
}

// load returns the share of a path that is kept for them: the lasting part, and so many times the new.
func (r *requests) load(path Rate, bursts float64) load {
	all := r.lasting.atMost(r.held).atMost(path.Times(mostLasting)).Plus(r.burst().Times(bursts))
	return load{bits: all.Bits / path.Bits, packets: all.Packets / path.Packets}
}

// RoomFor returns the room that holds for the next viewer, as in Room.For. It names a rush unless the edge is full anyway.
func (d *Decision) RoomFor(moved bool, seated Audience, next Rate) Room {
	lasting, passing := d.rooms(moved)
	room := lasting.For(seated, next)
	if d.rush.holds && seated.Viewers < room.Viewers {
		if inRush := passing.For(seated, next).Viewers; inRush < room.Viewers {
			return Room{Viewers: inRush, Limit: d.rush.limit}
		}
	}
	return room
}

// Left returns the highest rate for which RoomFor has a seat.
func (d *Decision) Left(moved bool, seated Audience) Rate {
	lasting, passing := d.rooms(moved)
	if d.rush.holds {
		return lasting.Left(seated).atMost(passing.Left(seated))
	}
	return lasting.Left(seated)
}

func (d *Decision) rooms(moved bool) (lasting, inRush *Room) {
	if moved {
		return &d.Movers, &d.rush.movers
	}
	return &d.Newcomers, &d.rush.newcomers
}

// Coming returns for how many newcomers beyond its room an edge may have some within a second or two. They are worth holding back.
func (d *Decision) Coming() int { return d.rush.coming }

// rushRoom is how many viewers an edge takes just now. It passes within seconds, so it says nothing of what the edge carries.
type rushRoom struct {
	holds             bool
	limit             signal.Limit
	newcomers, movers Room
	coming            int // the further newcomers for whom feedback may soon show room
}

// rushRoom takes the load of the lowest layers, and the mark for newcomers.
func (c *Controller) rushRoom(now mono.Time, s *Sample, t *totals, lowest, mark load) rushRoom {
	switch known, viewers := c.path.capacity(), len(s.Viewers); {
	case c.path.enforced() && s.Offers >= leastOffers:
		return rushRoom{
			holds:     true,
			newcomers: t.room(t.promised.plus(1, c.path.requests.load(known, askedAgain)), mark),
			movers:    t.room(lowest.plus(c.path.pacer.trust(), c.path.requests.load(known, 1)), failoverLimit),
		}
	case c.known() && !c.NoDoor && s.Offers >= leastOffers && viewers >= leastViewers:
		burst := c.path.requests.burst() // the lasting part is in the overhead by now
		share := load{bits: charged(burst).Bits / c.rate().Bits, packets: burst.Packets / c.rate().Packets}
		left := t.room(t.promised.plus(askedAgain, share), mark)
		return rushRoom{holds: max(share[bits], share[packets]) > crowdShare, newcomers: left, movers: unlimited}
	case !c.path.enforced() && !c.known():
		// Movers were watching too, so a limit that is only guessed does not keep them out.
		room := rushRoom{holds: true, newcomers: Room{Viewers: c.provenRoom(now, s.Viewers)}, movers: unlimited}
		if room.coming = room.newcomers.Viewers / 2; !c.path.queuedLately() {
			room.coming = min(room.newcomers.Viewers, math.MaxInt32/comingTimes) * comingTimes
		}
		return room
	}
	return rushRoom{}
}

// packetsInARush returns the packets a second to which bursts keep during a rush, on a path of which only the bits are stated.
// The crowd's requests come on top of them, so they stay within what has been seen to arrive, as far as the viewers' mean allows.
// That goes on until the backlog has left, which would otherwise leave all at once.
func (c *Controller) packetsInARush(s *Sample, need Rate) float64 {
	seen := c.path.capacity()
	rush := len(s.Viewers) >= leastViewers && s.Offers >= leastOffers && c.path.requests.crowd(seen)
	c.rushed = c.Bitrate > 0 && c.Packets == 0 && !c.NoDoor && !c.path.enforced() && (rush || c.rushed && s.Queued > Interval)
	if !c.rushed {
		return math.Inf(1)
	}
	urgency := min(max(float64(s.Queued-allowance)/float64(lingering-allowance), 0), 1)
	return max(seen.Packets-c.path.requests.latest.Packets, (rushGain+urgency*(leastGain-rushGain))*need.Packets)
}

// provenRoom returns up to how many viewers an edge takes newcomers while it has found no limit to its path.
//
// A crowd fills a path before any feedback on that can come, and a seat cannot be taken back. So for the sake of those
// who were there before, seats are given only as far as bursts have been seen to arrive, which as a rule is several times the mean.
func (c *Controller) provenRoom(now mono.Time, viewers []Viewer) int {
	var earlier, timed, seen, heard, quiet int
	for i := range viewers {
		if v := &viewers[i]; v.abstains(now) {
			quiet++
		} else if v.Playing {
			if now.Sub(v.Since) >= seenWithin {
				seen++
			}
			if v.Timed && v.Since.Add(joinTime) <= startOf(c.path.judged) {
				heard++
			}
			if now.Sub(v.Since) >= earlierAfter {
				if earlier++; v.Timed {
					timed++
				}
			}
		}
	}
	// An edge that fills from empty has nobody to protect, and a bound would slow every restart. It pauses at the first sign of a queue.
	if earlier == 0 && c.path.slowedLately() {
		return quiet + max(seen, leastViewers)
	}
	if timed <= earlier/2 {
		return math.MaxInt32
	}
	seenRate := c.path.capacity().atLeast(Rate{1, 1})
	p := c.pathPrices(seenRate)
	t := p.total(now, now, viewers)
	provenLow := t.room(t.lowest.plus(1, p.overhead(c.extra)), shedLimit).Viewers
	t.lowest = t.wanted // nobody is lowered for a limit that is not known
	proven := t.room(t.wanted.plus(1, p.overhead(c.extra)).plus(1, c.path.requests.load(seenRate, askedAgain)), admitLimit).Viewers
	growth := blindGrowth
	if c.path.queuedLately() || c.path.vote.bursts && c.path.requests.crowd(seenRate) {
		filling := now.Sub(viewers[0].Since) - seenWithin
		growth = min(max(waryGrowth, 1+steadySlack*seenWithin.Seconds()/filling.Seconds()), growth)
	}
	if c.path.clear() {
		step := blindGrowth
		if heard > leastViewers && c.path.requests.latest.exceeds(seenRate.Times(crushShare)) {
			step = crushGrowth
		}
		proven = max(proven, min(provenLow, quiet+int(step*float64(heard))))
	}
	return max(proven, quiet+max(int(growth*float64(seen)), leastViewers))
}
