package sender

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/lab/link"
)

func (*nowhere) Heard() mono.Time { return mono.Never }

// savers returns viewers of one shard who have had a keyframe, and have saved all the repairs that they may.
func savers(count int) []*Sender {
	e, shard, viewers := newEdge(), new(Shard), make([]*Sender, count)
	e.Begin(game)
	e.Frame(mono.Start, game, &media.Frame{Codec: media.VP8, Key: true, Position: 1, Payloads: [][]byte{{1}}})
	for i := range viewers {
		v := newSender(e, request("game"), trialOffer)
		v.shard, v.link, v.repairs.budget = shard, bwe.NewLink(mono.Start, 1, true), mostRepairs
		v.Follow()
		v.gather(mono.Start)
		v.send(mono.Start, new(nowhere))
		viewers[i] = v
	}
	return viewers
}

// askFor has a viewer ask for its packet so many times, and returns how often it was sent.
func askFor(v *Sender, times int) int {
	return askForPacket(v, v.streams[0].video.OpeningPacket(), times)
}

func askForPacket(v *Sender, seq uint16, times int) int {
	s, before := &v.streams[0], v.shard.repairs.Load()
	nack := rtcp.TransportLayerNack{Nacks: []rtcp.NackPair{{PacketID: seq}}}
	for range times {
		v.repair(mono.Start, s, testkit.Must(nack.Marshal())[feedbackAt:])
		v.send(mono.Start, new(nowhere))
	}
	return int(v.shard.repairs.Load() - before)
}

func TestViewersWhoSpendAllTheirRepairsLeaveAnotherItsOwn(t *testing.T) {
	viewers := savers(5)
	for _, greedy := range viewers[1:] {
		askFor(greedy, 1000)
	}
	if repaired := askFor(viewers[0], 4); repaired != 4 {
		t.Errorf("%d of 4 packets were repaired", repaired)
	}
}

func TestACrowdCannotSpendItsSavingsAtOnce(t *testing.T) {
	repaired := 0
	for _, v := range savers(200) {
		repaired += askFor(v, 100)
	}
	if repaired > 200*10 {
		t.Errorf("200 viewers got %d repairs", repaired)
	}
}

func TestRequestsThatAreRefusedAreNotLookedUpWithoutEnd(t *testing.T) {
	v := savers(1)[0]
	s := &v.streams[0]
	askForPacket(v, s.video.OpeningPacket()-1, mostNamed)
	if askFor(v, 1) != 0 {
		t.Error("a request was looked up after a flood of them")
	}
	v.repair(mono.Start.Add(namedWithin), s, binary.BigEndian.AppendUint32(nil, uint32(s.video.OpeningPacket())<<16))
	if v.shard.repairs.Load() == 0 {
		t.Error("a later request was not answered")
	}
}

// lateViewer has been sent a keyframe of ten packets and a second of other frames, of one packet each.
func lateViewer() (v *Sender, key uint16) {
	e := newEdge()
	e.Begin(game)
	v = newSender(e, request("game"), trialOffer)
	v.shard, v.link = new(Shard), bwe.NewLink(mono.Start, 1, true)
	payloads := slices.Repeat([][]byte{{1}}, 10)
	for n := range 11 {
		now := mono.Start.Add(time.Duration(n) * 100 * time.Millisecond)
		e.Frame(now, game, &media.Frame{Codec: media.VP8, Key: n == 0, Position: 1 + media.Position(n)*media.Second/10, Payloads: payloads})
		v.Follow()
		v.gather(now)
		v.send(now, new(nowhere))
		payloads = payloads[:1]
	}
	return v, v.streams[0].video.OpeningPacket()
}

func TestAKeyframeIsRepairedWhenOtherFramesHaveSpentTheBudget(t *testing.T) {
	v, key := lateViewer()
	if deltas := askForPacket(v, key+19, 1000); deltas > 100 {
		t.Errorf("another frame was repaired %d times", deltas)
	}
	if repaired := askForPacket(v, key, 1000); repaired < 10 || repaired > 40 {
		t.Errorf("a keyframe of 10 packets then got %d repairs", repaired)
	}
}

func TestALateRepairGoesAtOnceIfTheLinkHasRoom(t *testing.T) {
	v, key := lateViewer()
	v.link = fastLink()
	if v.repairable(mono.Start.Add(time.Second), &v.streams[0], key+10) == nil {
		t.Error("a frame of 0.9 s ago was not repaired, although those behind it have arrived")
	}
	for n := range media.Position(12) {
		v.shared.Source.Frame(mono.Start.Add(time.Duration(11+n)*100*ms), game, &media.Frame{Codec: media.VP8, Position: 1 + (11+n)*media.Second/10, Payloads: [][]byte{{1}}})
	}
	if v.repairable(mono.Start.Add(2200*ms), &v.streams[0], key+10) != nil {
		t.Error("a frame of 2.1 s ago was repaired")
	}
}

func TestALongBurstIsRepairedOnOneRequestAndBeforeNewFrames(t *testing.T) {
	const lost = 17 // more than the link takes at once
	v := savers(1)[0]
	s, now := &v.streams[0], mono.Start
	film := func(n media.Position) {
		v.shared.Source.Frame(now, game, &media.Frame{Codec: media.VP8, Position: n * media.Second / 20, Payloads: slices.Repeat([][]byte{make([]byte, 1100)}, lost)})
	}
	tick := func() {
		now = now.Add(10 * ms)
		v.gather(now)
		v.send(now, new(nowhere))
	}
	film(1)
	for range 20 {
		tick()
	}
	last, _ := s.video.Tail()
	nack := rtcp.TransportLayerNack{Nacks: []rtcp.NackPair{{PacketID: last + 1 - lost, LostPackets: 0xffff}}}
	v.repair(now, s, testkit.Must(nack.Marshal())[feedbackAt:])
	if v.send(now, new(nowhere)); v.shard.repairs.Load() == lost {
		t.Fatal("the repairs were not paced")
	}
	film(2)
	for tail := last; tail == last; tail, _ = s.video.Tail() {
		tick()
	}
	if repaired := v.shard.repairs.Load(); repaired != lost {
		t.Errorf("the next frame began after %d repairs of %d", repaired, lost)
	}
}

func TestARequestThatCrossedAKeyframeGoesNoFurther(t *testing.T) {
	s := sitting{cameras: []camera{thinGame}, link: link.Settings{Delay: 100 * ms}}
	s.play(1, func(r *theatre) {
		// The viewer asks until it has each keyframe, and from when that leaves the sender.
		main := r.screens[0]
		if sinceKey := main.frame % (2 * main.fps); r.warm() && sinceKey >= 1 && sinceKey <= 6 {
			if r.v.pictureLost(r.now, &r.v.streams[0]); main.wanted {
				t.Fatalf("the sender was asked %d frames after a keyframe", sinceKey)
			}
		}
	})
}

func TestAnEdgeThatIsBehindRepairsNoStaleFrameButAKeyframe(t *testing.T) {
	v, key := lateViewer()
	stale, fresh := key+12, key+15
	if got := [...]int{askForPacket(v, key, 1), askForPacket(v, stale, 1)}; got != [...]int{1, 1} {
		t.Errorf("at an edge that keeps up, the keyframe and a frame of 0.7 s ago got %v repairs", got)
	}
	v.shared.Decided().Pressure = pressure.Late
	if got := [...]int{askForPacket(v, key, 1), askForPacket(v, stale, 1), askForPacket(v, fresh, 1)}; got != [...]int{1, 0, 1} {
		t.Errorf("the keyframe, a frame of 0.7 s ago and one of 0.4 s ago got %v repairs", got)
	}
	now := mono.Start.Add(1100 * time.Millisecond)
	v.shared.Source.Frame(now, game, &media.Frame{Codec: media.VP8, Key: true, Position: 11 * media.Second / 10, Payloads: [][]byte{{1}}})
	v.Follow()
	v.gather(now)
	if v.send(now, new(nowhere)); askForPacket(v, key, 1) != 0 {
		t.Error("a stale keyframe was repaired after a newer one had been sent")
	}
}

func TestARepairIsNotChargedForTheQueueThatItGoesAheadOf(t *testing.T) {
	for measured, want := range map[bool][2]int{false: {0, 1}, true: {0, 1}} {
		v, key := lateViewer()
		decision := v.shared.Decided()
		decision.Pressure, decision.Measured, v.progress.queued = pressure.Late, measured, 500*time.Millisecond
		if got := [...]int{askForPacket(v, key+10, 1), askForPacket(v, key+12, 1)}; got != want {
			t.Errorf("measured %v: frames of 0.9 and 0.7 s ago got %v repairs, want %v", measured, got, want)
		}
	}
}

// path is an outlet that has room for repairs, or has none.
type path struct {
	nowhere
	room bool
}

func (p *path) MayRepair(mono.Time) bool { return p.room }
func (*path) SkipReports(mono.Time)      {}

func TestARequestThatFindsTheEdgesPathFullCostsNothingAndIsAnsweredLater(t *testing.T) {
	v := savers(1)[0]
	line := &v.streams[0].video
	nack := rtcp.TransportLayerNack{MediaSSRC: line.SSRC, Nacks: []rtcp.NackPair{{PacketID: line.OpeningPacket()}}}
	v.feedback(mono.Start, &path{room: false}, nack.Header(), testkit.Must(nack.Marshal()))
	if sent := v.shard.repairs.Load(); sent != 0 || v.repairs.budget != mostRepairs {
		t.Errorf("%d repairs were sent to a full path, and the budget is %d", sent, v.repairs.budget)
	}
	v.feedback(mono.Start, &path{room: true}, nack.Header(), testkit.Must(nack.Marshal()))
	if sent := v.shard.repairs.Load(); sent != 1 {
		t.Errorf("then %d repairs were sent", sent)
	}
}

func TestARequestThatFindsTheEdgesPathFullIsAnsweredInTheViewersNextTick(t *testing.T) {
	v := savers(1)[0]
	line := &v.streams[0].video
	nack := rtcp.TransportLayerNack{MediaSSRC: line.SSRC, Nacks: []rtcp.NackPair{{PacketID: line.OpeningPacket()}}}
	for range 3 {
		v.feedback(mono.Start, &path{room: false}, nack.Header(), testkit.Must(nack.Marshal()))
	}
	if v.gather(mono.Start.Add(50 * time.Millisecond)); v.shard.repairs.Load() != 1 {
		t.Errorf("%d repairs were sent", v.shard.repairs.Load())
	}
}

func TestRepairsGetSomeGraceJustAfterACrowdsGoodbyes(t *testing.T) {
	for ago, want := range map[time.Duration]int{0: 1, 5 * time.Second: 0} {
		v, key := lateViewer()
		v.shared.Decided().Pressure, v.progress.queued = pressure.Late, 500*time.Millisecond
		v.shared.NoteOverrun(mono.Start.Add(time.Second - ago))
		if got := askForPacket(v, key+10, 1); got != want {
			t.Errorf("%v after the goodbyes, a frame of 0.9 s ago got %d repairs", ago, got)
		}
	}
}

func TestALateEdgeRepairsALayerThatWasLeftIfItsViewerStillWaits(t *testing.T) {
	e := newEdge()
	e.Begin(game)
	v := newSender(e, request("game"), trialOffer)
	v.shard, v.link = new(Shard), fastLink()
	s, step := &v.streams[0], 100*time.Millisecond
	var hole uint16
	for n := range 21 { // it falls to the lower layer at the last frame
		now := mono.Start.Add(time.Second + time.Duration(n)*step)
		for track := range media.TrackID(2) {
			payload := make([]byte, 100+900*int(track))
			e.Frame(now, game, &media.Frame{Codec: media.VP8, Track: track, Key: n%20 == 0, Position: 2 + media.Position(n)*media.Second/10, Payloads: [][]byte{payload}})
		}
		v.Follow()
		s.frames.Aim(s.frames.Layers()[1-n/20])
		v.gather(now)
		if v.send(now, new(nowhere)); n == 16 {
			hole, _ = s.video.Tail()
		}
	}
	v.shared.Decided().Pressure, v.shared.Decided().Recovering = pressure.Late, true
	for after, want := range map[time.Duration]bool{step: false, 3 * step: true} {
		if got := v.repairable(mono.Start.Add(3*time.Second+after), s, hole) != nil; got != want {
			t.Errorf("%v after the lower layer's keyframe, a frame before it is repaired: %v", after, got)
		}
	}
}

func TestABurstThatEndsBehindAKeyframeIsRepairedWhole(t *testing.T) {
	const silence = 950 * ms
	s := sitting{cameras: []camera{{fps: 10, rates: []int{64e3}, keyRatio: 3}}, link: clearLink, length: 16 * time.Second}
	for seed := range uint64(4) {
		var from mono.Time
		r := s.play(seed, func(r *theatre) {
			cut := clearLink
			if cut.Cut = link.Down; from == 0 && r.now.Sub(mono.Start) > sittingChange && r.screens[0].frame%20 == 15 {
				from = r.now
				r.down.model.Set(cut)
			} else if from != 0 && r.now == from.Add(silence) {
				r.down.model.Set(clearLink)
			}
		})
		// The next frame shows the hole, and the repairs take a round trip.
		if r.gap > silence+300*ms || r.skips > 0 {
			t.Errorf("seed %d: %+v", seed, r.seen)
		}
	}
}
