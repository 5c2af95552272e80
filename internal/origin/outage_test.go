package origin

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// dated is a rig that fails the test on a picture that is passed off as newer than it is.
type dated struct {
	*rig
	oldest time.Duration // of the pictures, when they left the origin
	told   election.Sending
}

func (d *dated) Poll(s election.Sending) election.Orders {
	d.told = s
	return d.rig.Poll(s)
}

func (d *dated) Deliver(f *media.Frame, captured mono.Time) {
	if d.rig.Deliver(f, captured); f.Track == media.Audio {
		return
	}
	taken := mono.Start.Add(time.Duration(instantOf(f)) * frameTime)
	if d.oldest = max(d.oldest, d.now.Sub(taken)); captured.Sub(taken) > frameTime {
		d.t.Fatalf("picture %d is said to be %v old, and is %v", instantOf(f), d.now.Sub(captured), d.now.Sub(taken))
	}
}

// The uplink stands still for 7 s, just before a keyframe, and then delivers all that it has held, in a second.
func TestAStaleFrameIsDatedTrulyAndBeginsNoPublication(t *testing.T) {
	for _, state := range []signal.SenderState{signal.OnAir, signal.StandingBy, signal.Starting} {
		d := &dated{rig: newRig(t, 720)}
		d.run(3900 * time.Millisecond)
		d.state, d.sender.publication = state, d
		var queue []*rtp.Packet
		d.lose = func(p *rtp.Packet) bool { queue = append(queue, p); return true }
		d.reports = func(int, *layer) bool { return false }
		for d.run(7 * time.Second); len(queue) > 0; {
			d.run(tickEvery)
			for i := 0; i < 8 && len(queue) > 0; i, queue = i+1, queue[1:] {
				d.sender.receiveRTP(d.now, &queue[0].Header, queue[0].Payload)
			}
		}
		if d.told.Behind == (state == signal.OnAir) {
			t.Errorf("%s: just after stale pictures, it is said to be behind: %t", state, d.told.Behind)
		}
		d.lose = func(*rtp.Packet) bool { return false }
		d.run(3 * time.Second)
		if last := d.frames[0][len(d.frames[0])-1]; instantOf(last) != d.newest() {
			t.Errorf("%s: the picture has not come back", state)
		}
		if d.told.Behind {
			t.Errorf("%s: it has caught up, and makes no bid", state)
		}
		if state == signal.OnAir {
			d.wantComplete(0)
		} else if d.oldest > election.LongestLag {
			t.Errorf("%s: a picture that was %v old could have gone on air", state, d.oldest)
		}
	}
}

// slowPath has all that the rig sends from now on take as long as delay says. It returns what runs the rig.
func (d *dated) slowPath(delay *time.Duration) (run func(time.Duration)) {
	type parcel struct {
		sentAt mono.Time
		arrive func()
	}
	var queue []parcel
	d.lose = func(p *rtp.Packet) bool {
		queue = append(queue, parcel{d.now, func() { d.sender.receiveRTP(d.now, &p.Header, p.Payload) }})
		return true
	}
	d.relay = func(compound []byte) {
		queue = append(queue, parcel{d.now, func() { d.sender.receiveRTCP(d.now, compound) }})
	}
	return func(length time.Duration) {
		for range length / tickEvery {
			for ; len(queue) > 0 && d.now.Sub(queue[0].sentAt) >= *delay; queue = queue[1:] {
				queue[0].arrive()
			}
			d.run(tickEvery)
		}
	}
}

// After half a minute nothing tells such a path from a sender whose clocks both stood still.
func TestFramesOverAPathThatHasBecomeSlowerForGoodKeepTheirAge(t *testing.T) {
	testkit.Slow(t)
	for _, slower := range []time.Duration{1500 * time.Millisecond, 2300 * time.Millisecond, 3 * time.Second, 7 * time.Second} {
		d := &dated{rig: newRig(t, 720)}
		d.run(11900 * time.Millisecond)
		d.state, d.sender.publication = signal.StandingBy, d
		delay := slower
		run := d.slowPath(&delay)
		run(time.Minute)
		if late := slower > election.LongestLag; d.told.Behind || d.told.Late != late {
			t.Errorf("%v slower: it is said to be behind: %t, and late: %t", slower, d.told.Behind, d.told.Late)
		}
		d.sender.publication, delay = d.rig, 0 // the backlog comes at once, with the report that ends it
		run(2 * time.Second)
		d.sender.publication = d
		if run(time.Second); d.told.Late || d.sender.timeline.Slower() != 0 {
			t.Errorf("%v slower: the path is as it was, and counts as %v slower", slower, d.sender.timeline.Slower())
		}
	}
}

func TestAStepOfTheSendersWallClockIsNoSlowerPath(t *testing.T) {
	d := &dated{rig: newRig(t, 720)}
	d.run(12 * time.Second)
	d.state, d.sender.publication = signal.StandingBy, d
	d.relay = func(compound []byte) {
		const seconds = 8 // where a report has those of its wall clock
		binary.BigEndian.PutUint32(compound[seconds:], binary.BigEndian.Uint32(compound[seconds:])-5)
		d.sender.receiveRTCP(d.now, compound)
	}
	if d.run(time.Minute); d.told.Late || d.sender.timeline.Slower() != 0 {
		t.Errorf("its path counts as %v slower", d.sender.timeline.Slower())
	}
}

func TestAStandbyWhoseUplinkQueuesIsNotCountedOn(t *testing.T) {
	d := &dated{rig: newRig(t, 720)}
	d.state = signal.StandingBy
	d.run(12 * time.Second)
	var delay time.Duration
	run := d.slowPath(&delay)
	fit := func() bool {
		stats := d.sender.snapshot.Load()
		return stats.carries() || Stats{Senders: []SenderStats{*stats}}.Standbys(stats.Stream) > 0
	}
	for ; delay < 8*time.Second; delay += 10 * time.Millisecond {
		if run(100 * time.Millisecond); delay < 2*time.Second && !fit() || delay > 3*time.Second && fit() {
			t.Fatalf("with a queue of %v it is counted on: %t", delay, fit())
		}
	}
	d.wantProblems(Behind)
	delay = 0
	if run(5 * time.Second); !fit() {
		t.Errorf("it has caught up, and has the warnings %v", d.sender.snapshot.Load().Warnings)
	}
}

// ffmpeg reports every 5 s, so the silence may have passed for a stopped clock before a report shows the queue.
func TestAPathThatHasBecomeSlowerIsKnownByTheNextOfRareReports(t *testing.T) {
	testkit.Slow(t)
	const reportEvery = 5 * time.Second
	for _, slower := range []time.Duration{3 * time.Second, 7 * time.Second} {
		for phase := time.Duration(0); phase < reportEvery; phase += time.Second {
			d := &dated{rig: newRig(t, 720)}
			var delay time.Duration
			run := d.slowPath(&delay)
			relay, reportedAt := d.relay, mono.Time(0)
			d.relay = func(compound []byte) {
				if reportedAt == 0 || reportedAt == d.now || d.now.Sub(reportedAt) >= reportEvery {
					reportedAt = d.now
					relay(compound)
				}
			}
			run(11900*time.Millisecond + phase)
			d.state, delay = signal.StandingBy, slower
			run(slower + reportEvery + time.Second/2) // less than it takes to displace a sender
			d.sender.publication = d
			for range 60 {
				if run(time.Second); !d.told.Behind && !d.told.Late {
					t.Errorf("%v slower, %v after a report: it passes for live", slower, phase)
					break
				}
			}
			d.sender.publication, delay = d.rig, 0
			run(reportEvery + 2*time.Second)
			if got := d.sender.timeline.Slower(); got != 0 {
				t.Errorf("%v slower, %v after a report: the path is as it was, and counts as %v slower", slower, phase, got)
			}
		}
	}
}
