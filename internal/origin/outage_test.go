package origin

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// dated is a rig that fails the test on a picture that is passed off as newer than it is.
type dated struct {
	*rig
	oldest time.Duration // of the pictures, when they left the origin
	told   tree.Sending
}

func (d *dated) Poll(s tree.Sending) tree.Orders {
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
		} else if d.oldest > tree.LongestLag {
			t.Errorf("%s: a picture that was %v old could have gone on air", state, d.oldest)
		}
	}
}
