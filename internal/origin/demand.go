package origin

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// slowestPace bounds how far a growing backlog can raise the estimate of what packets cost.
const slowestPace = 0.25

// cost is a share of each processor that can limit an origin.
type cost struct {
	serial  float64 // of the busiest shard or the tree's goroutine
	machine float64 // of all cores
}

func (c cost) plus(d cost) cost     { return cost{c.serial + d.serial, c.machine + d.machine} }
func (c cost) times(n float64) cost { return cost{c.serial * n, c.machine * n} }
func (c cost) load() float64        { return max(c.serial, c.machine) }

// senderUsage is the totals from which one sender's demand is worked out.
type senderUsage struct {
	events  int64         // its packets and ticks
	transit time.Duration // of its latest frame, on an arbitrary base; zero before the first
	layers  int
	reading readUsage
}

// demand estimates what one sender would cost if the origin kept up with it. The time spent on it does not show that:
// it is too low while a backlog grows, and too high while one drains.
type demand struct {
	offeredAt   mono.Time
	established bool // the origin has had time to spare with it since it was a newcomer

	before, usage       senderUsage // at the two ends of the latest sample
	readTime, readBytes float64     // recent sums, whose ratio is the seconds that a byte takes to read
	previous, latest    cost
}

// advance takes the sender's totals at the end of a sample.
func (d *demand) advance(usage senderUsage) { d.before, d.usage = d.usage, usage }

// measure works out the sender's cost in the latest sample.
func (d *demand) measure(sample loadSample, pace float64) {
	is, was := d.usage.reading, d.before.reading
	kept, reading := max(1-sample.period.Seconds()/loadMemory.Seconds(), 0), (is.busy - was.busy).Seconds()
	d.readTime, d.readBytes = d.readTime*kept+reading, d.readBytes*kept+float64(is.done-was.done)
	if d.readBytes >= 1 {
		reading = float64(is.queued-was.queued) * d.readTime / d.readBytes
	}
	d.previous, d.latest = d.latest, sample.perEvent.times(float64(d.usage.events-d.before.events)/pace)
	// Each layer has one worker, so it cannot take more than one core.
	d.latest.machine += min(reading/sample.period.Seconds()/pace, float64(d.usage.layers)) / float64(sample.cores)
}

// cost returns the lower of the last two samples, since one may have held a keyframe.
// An estimate that is too low is corrected at a later sample, but a closed session cannot be reopened.
func (d *demand) cost() cost {
	return cost{min(d.previous.serial, d.latest.serial), min(d.previous.machine, d.latest.machine)}
}

// paceOf returns how many seconds of media the shards took in for each second of a sample. It is under 1 while the socket's
// backlog grows, and over 1 while it drains. The median leaves out what happens on one sender's path.
func paceOf(sample loadSample, senders []*demand) float64 {
	var growths []time.Duration
	for _, d := range senders {
		if d.before.transit != 0 && d.usage.transit != d.before.transit {
			growths = append(growths, d.usage.transit-d.before.transit)
		}
	}
	if len(growths) == 0 || sample.load < fullLoad {
		return 1
	}
	slices.Sort(growths)
	return max(1-growths[(len(growths)-1)/2].Seconds()/sample.period.Seconds(), slowestPace)
}
