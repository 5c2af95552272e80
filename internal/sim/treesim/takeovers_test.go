package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// besideAStandby connects two encoders with the given trail, each at an origin of its own, and waits until the first is on air.
func (w *world) besideAStandby(e encoding, trail signal.Trail) (primary, standby *sender) {
	w.run(2 * time.Second)
	both := w.connect(e, pairings[0][:]...)
	for _, s := range both {
		s.rank.Trail, s.rank.OwnEncoder, s.unstated, s.stock, s.encoder = standbyTrail(trail), true, true, true, new(encoder)
	}
	primary, standby = both[0], both[1]
	standby.chunks, standby.dialAt = e.chunks+1, w.now.Add(3*time.Second)
	w.run(8*time.Second + w.upTo(2*time.Second))
	w.requireStates(primary, standby)
	return primary, standby
}

// The standby's bid holds the primary's frames back, which lets the link drain.
func TestAStandbyWithATrailTakesOverFromAStarvedOrigin(t *testing.T) {
	eachSeed(t, 8, func(w *world) {
		w.build(small)
		trail := pick(w, []signal.Trail{{}, {Stated: true, Length: time.Second + w.upTo(4*time.Second)}})
		primary, standby := w.besideAStandby(heavy, trail)
		limit([]*host{primary.prefer}, 0.5+w.random.Float64()*0.4, 100*time.Millisecond)
		w.run(6*time.Second + trail.OrDefault())
		w.requireStates(standby)
		w.run(time.Second)
		w.requireFlow(12*time.Second, 300*time.Millisecond)
	})
}

func TestAPrimaryWithoutWholeFramesHoldsNobodyBack(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(small)
		e := pick(w, []encoding{browser, thin})
		primary, standby := w.besideAStandby(e, pick(w, []signal.Trail{{}, noTrail}))
		primary.torn = true
		w.run(8 * time.Second)
		for range 4 {
			w.requireFlow(5*time.Second+w.upTo(5*time.Second), 300*time.Millisecond)
			primary.torn = w.seed%2 == 0
			w.requireFlow(w.upTo(5*time.Second), 300*time.Millisecond)
			primary.torn = true
		}
		primary.torn = false
		w.run(steady + 10*time.Second)
		w.requireStates(primary, standby)
	})
}

// Edges reach both relays, and each relay reaches one origin.
func TestOriginsThatShareNoRelayLeaveThePrimaryOnAir(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		w.selective = w.selective || w.seed%2 == 0
		w.build(shape{origins: 2, relays: 2, edges: 2})
		primary, _ := w.besideAStandby(stockEncoder, noTrail)
		w.airPastStreams(w.origins[0], 10)
		w.run(5 * time.Second)
		w.impair(w.relays[0], w.origins[1], severed)
		w.impair(w.relays[1], w.origins[0], severed)
		w.run(steady + 6*time.Second)
		w.requireFlow(20*time.Second, time.Second)
		w.requireStates(primary)
	})
}

func TestAFarZoneWithoutAnOriginSlowsNoTakeover(t *testing.T) { takeOverBesideAFarZone(t, 2) }

func TestAFarOriginWithoutASenderSlowsNoTakeover(t *testing.T) { takeOverBesideAFarZone(t, 4) }

// takeOverBesideAFarZone has both senders in one zone. A fourth origin is in the other.
func takeOverBesideAFarZone(t *testing.T, origins int) {
	eachSeed(t, 20, func(w *world) {
		far := 150*time.Millisecond + w.upTo(130*time.Millisecond)
		w.delay = zonesApart(far)
		w.build(shape{origins: origins, relays: 4, edges: 2, zones: 2})
		w.origins[1].Zone, w.listed[1].Zone = w.origins[0].Zone, w.origins[0].Zone
		e := stockEncoder
		e.keyInterval, w.edges = 200*time.Millisecond, w.edges[:1]
		primary, standby := w.besideAStandby(e, noTrail)
		mend := w.breakSender(primary, 0)
		got := w.measure(5 * time.Second)
		w.require(got.stall < time.Second && got.lag < time.Second, "the takeover: %+v", got)
		mend()
		got = w.measure(steady + 4*time.Second)
		w.require(got.stall < 500*time.Millisecond && got.lag < time.Second, "the way back: %+v", got)
		w.requireStates(primary, standby)
	})
}

func TestAPrimaryTakesItsStreamBackFromAStandbyInAFarZone(t *testing.T) {
	eachSeed(t, 30, func(w *world) {
		far := 50*time.Millisecond + w.upTo(230*time.Millisecond)
		w.delay = zonesApart(far)
		w.build(shape{origins: 2, relays: 4, edges: 2, zones: 2})
		primary, standby := w.besideAStandby(stockEncoder, noTrail)
		mend := w.breakSender(primary, 0)
		w.run(6 * time.Second)
		mend()
		got := w.measure(steady + 6*time.Second)
		w.require(got.stall < time.Second/2+5*far, "%v apart, the way back: %+v", far, got)
		w.requireStates(primary, standby)
	})
}

func zonesApart(far time.Duration) func(a, b *host) time.Duration {
	return func(a, b *host) time.Duration {
		if a.Zone == b.Zone {
			return time.Millisecond
		}
		return far
	}
}

// restartAnEdgeAfterThePictureStops first has a group grow so long that parents let it go, since another can be asked for.
func (w *world) restartAnEdgeAfterThePictureStops(stop func(*sender)) *sender {
	e := browser
	e.chunkSize = media.MaxPayload
	w.playing(small, e)
	w.run(15 * time.Second)
	s, edge := w.senders[0], w.edges[0]
	stop(s)
	w.run(5 * time.Second)
	edge.kill()
	edge.start()
	w.run(3 * time.Second)
	return s
}

func TestAnEdgeAsksForTheKeyframeOfAStillPicture(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		s := w.restartAnEdgeAfterThePictureStops(func(s *sender) { s.motionless = true })
		w.require(w.edges[0].sink.tracks(s.stream)[0].key != nil, "the edge has no picture")
		asked := s.requests
		w.run(10 * time.Second)
		w.require(s.requests == asked, "the sender is still being asked")
	})
}

func TestANewEdgeServesTheAudioOfAStreamWhoseCameraHasGone(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		s := w.restartAnEdgeAfterThePictureStops(func(s *sender) { s.blind = true })
		w.run(time.Second)
		p := w.edges[0].sink.Publication(s.stream)
		w.require(p.AwaitsPicture(), "the edge has nothing to start a viewer with")
		s.blind = false
		w.run(s.keyInterval + 3*time.Second)
		w.require(!p.SoundOnly() && len(p.Layers()) == s.layers, "the picture has not come back")
	})
}

func TestANewEdgeHasAPictureOfAStreamWhoseCameraHasGone(t *testing.T) {
	if testkit.ExpectFailure(t, "the edge has no picture") {
		return
	}
	eachSeed(t, 1, func(w *world) {
		s := w.restartAnEdgeAfterThePictureStops(func(s *sender) { s.blind = true })
		w.require(w.edges[0].sink.tracks(s.stream)[0].key != nil, "the edge has no picture")
	})
}
