package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	lab "spillway.example/spillway/lab/link"
)

const (
	sparsePacket, sparseRoundTrip = 900, 40 * time.Millisecond
	// A sparse audience's trouble begins at troubleFrom.
	troubleFrom = 4 * time.Second
)

// sparseAudience is an edge's viewers of a stream whose frames are few packets each. It is not paced, and its layers change at once.
type sparseAudience struct {
	viewers, packets        int // in a frame
	frameEvery, reportEvery time.Duration
	link                    lab.Settings // of each viewer, once the trouble has begun
	policed                 int          // so many then share a policer, which passes 60% of their top layers
}

// sparseViewer sends its reports, in which a lost train shows only once a later one has arrived.
type sparseViewer struct {
	member            Member
	receiver          Receiver
	link              lab.Model
	frameAt, reportAt mono.Time
	frames, missed    int
	unreported        []sparseTrain
}

type sparseTrain struct {
	sentAt         mono.Time
	received, lost int
}

// send passes a train through the viewer's link, and through a policer's bucket of bits unless that is nil.
func (v *sparseViewer) send(now mono.Time, shard *Feedback, packets, bytes int, bucket *float64) sparseTrain {
	t := sparseTrain{sentAt: now}
	for range packets {
		_, copies := v.link.Send(now, bytes)
		if bucket != nil && *bucket < float64(8*bytes) {
			copies = 0
		} else if bucket != nil {
			*bucket -= float64(8 * bytes)
		}
		t.received, t.lost = t.received+copies, t.lost+1-copies
	}
	shard.Charge(now, &v.member, packets*bytes)
	v.unreported = append(v.unreported, t)
	return t
}

func (v *sparseViewer) report(now mono.Time, shard *Feedback) (troubled bool) {
	known := len(v.unreported)
	for known > 0 && (v.unreported[known-1].received == 0 || now.Sub(v.unreported[known-1].sentAt) < sparseRoundTrip) {
		known--
	}
	for _, t := range v.unreported[:known] {
		wait := time.Millisecond
		if t.received == 0 {
			wait = -1
		}
		troubled = shard.Report(&v.receiver, t.sentAt, t.received, t.lost, wait) || troubled
	}
	v.unreported = append(v.unreported[:0], v.unreported[known:]...)
	return troubled
}

// mostLowered plays so much of the trouble, and returns the most viewers whom their groups have lowered at once.
func (a sparseAudience) mostLowered(seed uint64, trouble time.Duration) (most int) {
	var gs groups
	var shard Feedback
	var p path
	var s Sample
	random, viewers := rand.New(rand.NewPCG(seed, 2)), make([]sparseViewer, a.viewers)
	within := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	top := Rate{Bits: float64(8*sparsePacket*a.packets) / a.frameEvery.Seconds()}
	demand := [...]Rate{top, top.Times(0.75), top.Times(0.5)}
	for i := range viewers {
		v := &viewers[i]
		v.receiver.Member, v.link = &v.member, lab.NewModel(lab.Settings{Loss: 0.002}, lab.Down, random.Uint64())
		v.frameAt, v.reportAt = mono.Start.Add(within(a.frameEvery/2)), mono.Start.Add(within(a.reportEvery))
		s.Viewers = append(s.Viewers, Viewer{Member: &v.member, Demand: demand, Playing: true})
	}
	bucket, policer := 0.0, 0.6*top.Bits*float64(a.policed)
	for at := time.Duration(0); at < troubleFrom+trouble; at += slotSpan {
		now, first := mono.Start.Add(at), random.IntN(len(viewers))
		s.Feedback = append(s.Feedback, shard.Advance(now, Rate{}, 0, 0))
		bucket = min(bucket+policer*slotSpan.Seconds(), policer*a.frameEvery.Seconds())
		for n := range viewers {
			i := (first + n) % len(viewers)
			v := &viewers[i]
			if at == troubleFrom && a.link.Loss > 0 {
				v.link.Set(a.link)
			}
			if now >= v.frameAt {
				v.frameAt, v.frames = v.frameAt.Add(a.frameEvery+within(2*slotSpan)-slotSpan), v.frames+1
				s.Viewers[i].Sending = demand[v.member.Lowered()]
				packets, bytes := a.packets, int(sparsePacket*s.Viewers[i].Sending.Bits/top.Bits)
				if v.frames%int(group/a.frameEvery) == 0 {
					packets *= 2 // a keyframe
				}
				if i < a.policed && at >= troubleFrom {
					v.send(now, &shard, packets, bytes, &bucket)
				} else if t := v.send(now, &shard, packets, bytes, nil); t.received == 0 {
					v.missed += t.lost
				} else if v.missed += t.lost; v.missed > 0 {
					v.missed = v.send(now, &shard, v.missed, bytes, nil).lost // repairs
				}
			}
			if now >= v.reportAt {
				if v.reportAt = v.reportAt.Add(a.reportEvery); v.report(now, &shard) {
					s.Viewers[i].Troubled = now
				}
			}
		}
		if at > 0 && at%Interval == 0 {
			p.vote, p.pattern = countVotes(now, s.Viewers, len(viewers)), pattern{heard: allBins, bin: binAt(now)}
			p.record(now, s.Feedback)
			gs.step(now, &s, &p, false)
			s.Feedback, most = nil, max(most, loweredAmong(viewers))
		}
	}
	return most
}

func loweredAmong(viewers []sparseViewer) (lowered int) {
	for i := range viewers {
		lowered += min(viewers[i].member.Lowered(), 1)
	}
	return lowered
}

// The first audience is that of an edge in scale/breadth.
func TestBurstsOfLossOnASparseStreamLowerNobody(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const ms = time.Millisecond
	for _, a := range []sparseAudience{
		{viewers: 5000, packets: 1, frameEvery: 100 * ms, reportEvery: 400 * ms, link: lab.Settings{Loss: 0.02, Burst: 4}},
		{viewers: 2000, packets: 1, frameEvery: 100 * ms, reportEvery: 200 * ms, link: lab.Settings{Loss: 0.05, Burst: 8}},
		{viewers: 2000, packets: 1, frameEvery: 33 * ms, reportEvery: 100 * ms, link: lab.Settings{Loss: 0.03, Burst: 10}},
		{viewers: 2000, packets: 2, frameEvery: 200 * ms, reportEvery: 60 * ms, link: lab.Settings{Loss: 0.03, Burst: 4}},
	} {
		for seed := range uint64(3) {
			if lowered := a.mostLowered(seed, 10*time.Second); lowered > 0 {
				t.Errorf("seed %d: %d are lowered of %+v", seed, lowered, a)
			}
		}
	}
}

// Those whose ticks come last lose every train, so that their losses are long runs too.
func TestAPolicerThatSomeViewersOfASparseStreamShareIsFound(t *testing.T) {
	t.Parallel()
	const seeds = 10
	a, lowered := sparseAudience{viewers: 600, packets: 1, frameEvery: 100 * time.Millisecond, reportEvery: 100 * time.Millisecond, policed: 40}, 0
	for seed := range uint64(seeds) {
		lowered += a.mostLowered(seed, 2*group)
	}
	if losing := 0.4 * float64(a.policed); float64(lowered) < seeds*losing {
		t.Errorf("%d are lowered in %d runs", lowered, seeds)
	}
}
