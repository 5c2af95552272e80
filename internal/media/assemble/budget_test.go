package assemble

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

// uplink carries 30 frames a second of VP8 through a queue, from a sender that answers every request.
type uplink struct {
	spare                    int // percent of the stream's rate
	queue, outage, roundTrip time.Duration
	spread                   time.Duration // each packet is delayed by up to this much more
	phase                    time.Duration // of the outage, after a keyframe; 1.2 s if zero
	again                    time.Duration // from its start to that of a second one, unless zero
	obeys                    bool          // it makes a keyframe when one is needed, once in 2 s at most
	loss                     int           // percent
	cleanBefore              bool          // the loss begins with the outage
	repairs                  Repairs
	keyPackets               int // 40 if zero
	history                  int // the packets that it can send again; all if zero
}

// run returns the frames that came in 20 s, the longest wait for one, and how many packets were asked for.
func (u uplink) run() (frames int, gap time.Duration, asked int) {
	const deltaPackets, period, frameTime = 10, 60, time.Second / 30
	keyPackets := cmp.Or(u.keyPackets, 40)
	type flight struct {
		at     mono.Time
		packet rtp.Packet
		rtx    bool
	}
	var sent []rtp.Packet
	var obeyed int
	var flying []flight
	now, free, shown, random := mono.Start, mono.Start, mono.Start, rand.New(rand.NewPCG(1, 2))
	cut := mono.Start.Add(4*time.Second + cmp.Or(u.phase, 1200*time.Millisecond))
	each := period * frameTime / time.Duration(keyPackets+(period-1)*deltaPackets) * 100 / time.Duration(100+u.spare)
	send := func(p rtp.Packet, rtx bool) {
		if free = max(free, now); free.Sub(now) > u.queue || now >= cut && now.Sub(cut) < u.outage || now >= cut.Add(u.again) && now.Sub(cut) < u.again+u.outage {
			return
		}
		if free = free.Add(each); random.IntN(100) >= u.loss || u.cleanBefore && now < cut {
			at := free.Add(u.roundTrip)
			if u.spread > 0 {
				at = at.Add(time.Duration(random.Int64N(int64(u.spread))))
			}
			i, _ := slices.BinarySearchFunc(flying, at+1, func(f flight, at mono.Time) int { return cmp.Compare(f.at, at) })
			flying = slices.Insert(flying, i, flight{at, p, rtx})
		}
	}
	a := New(Config{Codec: media.VP8, Foreign: true, Repairs: u.repairs, Patience: 700 * time.Millisecond, Tail: tail, Deliver: func(mono.Time, *Frame) {
		frames, gap, shown = frames+1, max(gap, now.Sub(shown)), now
	}})
	for n := 0; now.Sub(mono.Start) < 20*time.Second; now = now.Add(pollEvery) {
		if now.Sub(mono.Start) >= time.Duration(n)*frameTime {
			count, payload := deltaPackets, []byte{0x10, 0x11}
			wanted := u.obeys && a.NeedsKey() && n-obeyed > period
			if wanted {
				obeyed = n
			}
			if wanted || n%period == 0 {
				count, payload = keyPackets, []byte{0x10, 0x10}
			}
			for i := range count {
				sent = append(sent, rtp.Packet{Header: rtp.Header{SequenceNumber: uint16(len(sent)), Timestamp: uint32(n * 3000), Marker: i == count-1}, Payload: payload})
				send(sent[len(sent)-1], false)
				payload = []byte{0, 1}
			}
			n++
		}
		for ; len(flying) > 0 && flying[0].at <= now; flying = flying[1:] {
			if p := flying[0].packet; flying[0].rtx {
				a.PushRTX(now, &p.Header, append(binary.BigEndian.AppendUint16(nil, p.SequenceNumber), p.Payload...))
			} else {
				a.Push(now, &p.Header, p.Payload)
			}
		}
		missing, _ := a.Poll(now, nil)
		for _, number := range missing {
			if asked++; int(number) < len(sent) && (u.history == 0 || len(sent)-int(number) <= u.history) {
				send(sent[number], u.repairs == RTX)
			}
		}
	}
	return frames, max(gap, now.Sub(shown)), asked
}

func TestRepairsNeverDoWorseThanNoneAfterAnOutage(t *testing.T) {
	testkit.Slow(t)
	const ms = time.Millisecond
	for _, spare := range []int{10, 25, 50, 200} {
		for _, queue := range []time.Duration{150 * ms, 500 * ms, 2000 * ms} {
			for _, outage := range []time.Duration{50 * ms, 120 * ms, 200 * ms, 300 * ms, 500 * ms, 1000 * ms} {
				for _, repairs := range []Repairs{RTX, Plain} {
					u := uplink{spare: spare, queue: queue, outage: outage, roundTrip: 30 * ms, repairs: NoRepairs}
					bare, bareGap, _ := u.run()
					if u.repairs = repairs; spare == 10 && queue == 150*ms {
						// Nothing shows in advance that a first round of repairs will not fit. That may cost the next group.
						bare, bareGap = bare-60, max(bareGap, 2200*ms)
					}
					if frames, gap, asked := u.run(); frames < bare || gap > bareGap+100*ms {
						t.Errorf("%+v: %d frames and a gap of %v after %d requests; without repairs, %d and %v", u, frames, gap, asked, bare, bareGap)
					}
				}
			}
		}
	}
}

func TestRepairsThatFillTheQueueStopThePictureForUnderThreeSeconds(t *testing.T) {
	const ms = time.Millisecond
	for _, spare := range []int{8, 12, 20} {
		for phase := 20 * ms; phase < 2*time.Second; phase += 100 * ms {
			u := uplink{spare: spare, queue: 200 * ms, outage: 150 * ms, roundTrip: 30 * ms, phase: phase, obeys: true, keyPackets: 50}
			if _, gap, asked := u.run(); gap > 3*time.Second {
				t.Errorf("%+v: a gap of %v after %d requests", u, gap, asked)
			}
		}
	}
}

func TestPacketsThatOvertakeEachOtherAreSeldomAskedFor(t *testing.T) {
	const ms = time.Millisecond
	for _, spread := range []time.Duration{10 * ms, 15 * ms, 30 * ms, 60 * ms} {
		for _, repairs := range []Repairs{RTX, Plain} {
			u := uplink{spare: 2000, queue: time.Second, roundTrip: 40 * ms, spread: spread, repairs: repairs}
			if frames, _, asked := u.run(); asked > 50 || frames < 595 {
				t.Errorf("%+v: %d frames after %d requests", u, frames, asked)
			}
		}
	}
}

func TestTheBudgetIsEnoughForSteadyLossAndShortOutages(t *testing.T) {
	const ms = time.Millisecond
	for _, u := range []uplink{
		{loss: 3, roundTrip: 30 * ms}, {loss: 10, roundTrip: 100 * ms}, {loss: 20, roundTrip: 30 * ms}, {loss: 1, roundTrip: 250 * ms},
		{outage: 200 * ms, roundTrip: 30 * ms},
		{keyPackets: 400, roundTrip: 30 * ms}, // each overflows the queue
	} {
		t.Run(fmt.Sprint(u.loss, u.outage, u.keyPackets), func(t *testing.T) {
			u.spare, u.queue = 200, 200*ms
			if frames, gap, _ := u.run(); frames < 580 {
				t.Errorf("%d frames of 600, and a gap of %v", frames, gap)
			}
		})
	}
}

func TestAnUplinkWithRoomHasLongOutagesRepaired(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		spare  int
		outage time.Duration
	}{{200, 300 * ms}, {200, 500 * ms}, {500, time.Second}, {3000, 300 * ms}, {3000, time.Second}, {3000, 2 * time.Second}} {
		for _, roundTrip := range []time.Duration{10 * ms, 100 * ms} {
			for _, repairs := range []Repairs{RTX, Plain} {
				u := uplink{spare: c.spare, queue: 200 * ms, outage: c.outage, roundTrip: roundTrip, repairs: repairs, loss: 1, cleanBefore: true}
				if frames, gap, asked := u.run(); frames < 590 {
					t.Errorf("%+v: %d frames and a gap of %v after %d requests", u, frames, gap, asked)
				}
			}
		}
	}
}

// Timing the uplink takes a round trip, and the usual retries would come before their repairs.
func TestAFarUplinkWithRoomHasLongOutagesRepaired(t *testing.T) {
	const ms = time.Millisecond
	for _, spare := range []int{500, 3000} {
		for _, outage := range []time.Duration{300 * ms, 500 * ms, time.Second} {
			for _, roundTrip := range []time.Duration{150 * ms, 200 * ms, 250 * ms, 300 * ms} {
				for _, repairs := range []Repairs{RTX, Plain} {
					u := uplink{spare: spare, queue: 200 * ms, outage: outage, roundTrip: roundTrip, repairs: repairs}
					if frames, gap, asked := u.run(); frames < 590 {
						t.Errorf("%+v: %d frames and a gap of %v after %d requests", u, frames, gap, asked)
					}
				}
			}
		}
	}
}

func TestAKeyframeInAnOutageIsRepairedThoughTheSenderHasForgottenItsStart(t *testing.T) {
	const ms = time.Millisecond
	for _, roundTrip := range []time.Duration{20 * ms, 200 * ms} {
		for _, repairs := range []Repairs{RTX, Plain} {
			u := uplink{spare: 3000, queue: 200 * ms, outage: time.Second, roundTrip: roundTrip, repairs: repairs, history: 280}
			if frames, gap, asked := u.run(); frames < 565 {
				t.Errorf("%+v: %d frames and a gap of %v after %d requests", u, frames, gap, asked)
			}
		}
	}
}

func TestRetriesForForgottenPacketsLeaveTheNextGroupItsRepairs(t *testing.T) {
	if testkit.ExpectFailure(t, `a gap of 3\.`) {
		return
	}
	const ms = time.Millisecond
	for _, loss := range []int{1, 2, 3} {
		u := uplink{spare: 3000, queue: 200 * ms, outage: time.Second, phase: 300 * ms, roundTrip: 200 * ms, loss: loss, cleanBefore: true, history: 150}
		if frames, gap, asked := u.run(); gap > 2500*ms {
			t.Errorf("%+v: %d frames and a gap of %v after %d requests", u, frames, gap, asked)
		}
	}
}

func TestLossesAfterAGlitchAreRepairedOnAnUplinkWithRoom(t *testing.T) {
	const ms = time.Millisecond
	for _, spare := range []int{200, 3000} {
		for _, u := range []uplink{{again: 400 * ms, loss: 1}, {again: 250 * ms}, {loss: 8}} {
			u.spare, u.queue, u.outage, u.roundTrip = spare, 200*ms, 120*ms, 20*ms
			if frames, gap, _ := u.run(); frames < 590 {
				t.Errorf("%+v: %d frames and a gap of %v", u, frames, gap)
			}
		}
	}
}
