package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

// lateAsker returns a function that asks a lateViewer's edge for a packet at some time, and reports whether it was sent.
// Packet 9+n is the frame of n tenths of a second.
func lateAsker() func(at time.Duration, packet uint16) bool {
	v, key := lateViewer()
	v.link = fastLink()
	s, filmed := &v.streams[0], time.Second
	return func(at time.Duration, packet uint16) bool {
		for ; filmed+100*ms <= at; filmed += 100 * ms {
			v.shared.Source.Frame(mono.Start.Add(filmed+100*ms), game, &media.Frame{Codec: media.VP8, Position: 1 + media.Ticks(filmed+100*ms), Payloads: [][]byte{{1}}})
		}
		before := v.shard.repairs.Load()
		v.resend(mono.Start.Add(at), s, key+packet)
		return v.shard.repairs.Load() > before
	}
}

func TestALateRepairEndsAStallButDoesNotLetAPictureDrift(t *testing.T) {
	const earlier, later = 13, 14 // the packets of the frames of 0.4 and 0.5 s
	for name, c := range map[string]struct {
		first, second time.Duration // when each is asked for
		repaired      bool
	}{
		"both in time":             {first: 1000 * ms, second: 1200 * ms, repaired: true},
		"both late, together":      {first: 1500 * ms, second: 1500 * ms, repaired: true},
		"late, after a stall":      {first: 1100 * ms, second: 1600 * ms, repaired: true},
		"later still, with no gap": {first: 1250 * ms, second: 1520 * ms},
	} {
		ask := lateAsker()
		if !ask(c.first, earlier) || ask(c.second, later) != c.repaired || ask(c.second+500*ms, later) != c.repaired {
			t.Errorf("%s: a repair went that should not, or the reverse", name)
		}
	}
}

func TestAFrameStaysGivenUpWhenALaterOneIsToo(t *testing.T) {
	ask := lateAsker()
	if !ask(1250*ms, 13) || ask(1520*ms, 14) || ask(1620*ms, 15) {
		t.Fatal("only the first of three ever later repairs should have gone")
	}
	if ask(2000*ms, 14) {
		t.Error("a frame that had been given up was repaired later")
	}
}

func TestASecondLateHoleIsNotRepairedJustAfterTheVideoHasCaughtUp(t *testing.T) {
	ask := lateAsker()
	if !ask(1400*ms, 10) {
		t.Fatal("the repair that ends the stall was refused")
	}
	// The frame of 0.5 s was shown 0.9 s late. That of 0.6 s would be 1.05 s late, after a pause of 0.25 s.
	if ask(1650*ms, 15) {
		t.Error("the repair would put moving video over a second behind")
	}
}

func TestNoRepairOfADeltaFrameComesNearTwoSecondsLate(t *testing.T) {
	if !lateAsker()(2100*ms, 14) || lateAsker()(2300*ms, 14) {
		t.Error("a repair should go 1.6 s late, and not 1.8 s late")
	}
}

func TestOnASnugLinkNoFrameRunsLate(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(3000) {
		if populations["snug"](seed).judge(seed).late {
			t.Fatalf("seed %d: a frame came over 1 s late", seed)
		}
	}
}

func TestAtHeavyLossNoMovingPictureRunsLate(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s := sitting{cameras: []camera{thinGame, thinCam}, link: clearLink, later: link.Settings{Delay: 20 * ms, Loss: 0.45}}
	for seed := range uint64(150) {
		if s.play(seed, nil).screens[0].playback.late > 0 {
			t.Fatalf("seed %d: a frame came over 1 s late", seed)
		}
	}
}

// The feed falls over a second behind, as it does when a flood of senders reaches the origin.
func TestAFrameThatTheFeedHasHeldUpIsRepairedOnAGoodLink(t *testing.T) {
	v, key := lateViewer()
	v.link = fastLink()
	var now mono.Time
	for n := time.Duration(1); n <= 12; n++ {
		now = mono.Start.Add(time.Second + n*200*ms)
		v.shared.Source.Frame(now, game, &media.Frame{Codec: media.VP8, Position: 1 + media.Ticks(time.Second+n*100*ms), Payloads: [][]byte{{1}}})
		v.Follow()
		v.gather(now)
		v.send(now, new(nowhere))
	}
	before := v.shard.repairs.Load()
	if v.resend(now.Add(50*ms), &v.streams[0], key+31); v.shard.repairs.Load() == before {
		t.Error("a packet that was lost 50 ms ago was given up")
	}
}
