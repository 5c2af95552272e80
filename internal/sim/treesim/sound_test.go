package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
)

// requireSound fails unless every edge gets the stream's sound for two seconds on end, in one publication.
func (w *world) requireSound(stream media.StreamID) {
	first := map[*host]*cache.Publication{}
	for range 20 {
		for _, edge := range w.edges {
			p := edge.sink.Publication(stream)
			if first[edge] == nil {
				first[edge] = p
			}
			w.require(p != nil && p == first[edge] && w.now.Sub(p.LiveAt()) < 300*time.Millisecond, "%s has no steady sound", edge.Name)
		}
		w.run(100 * time.Millisecond)
	}
}

func TestASenderWhosePictureHasStoppedIsHeardAfterItPublishesAgain(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		s, _ := w.inTurn(pick(w, []encoding{stockEncoder, browser}), pick(w, pairings)[0], plain)
		s.blind = true
		w.run(3 * time.Second)
		if w.seed%2 == 0 {
			s.prefer.kill()
		} else {
			s.leave(true)
		}
		w.run(2800 * time.Millisecond)
		w.requireSound(s.stream)
		p := w.edges[0].sink.Publication(s.stream)
		w.require(p != nil && p.AwaitsPicture(), "newcomers would wait for a picture")

		s.blind = false
		w.run(3 * time.Second)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
		w.require(p != nil && !p.SoundOnly(), "it still counts as sound alone")
	})
}

func TestAStandbyWithoutAPictureTakesOverTheSoundAndGivesWayToAPicture(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		ranks := pairings[0]
		first, second := w.inTurn(stockEncoder, ranks[w.seed%2], ranks[1-w.seed%2])
		second.encoder, second.blind, second.dialAt = new(encoder), true, 0
		w.requireFlow(steady+2*time.Second, 300*time.Millisecond) // whatever its priority
		first.blind = w.seed%4 < 2
		w.requireSound(first.stream)
		w.run(3 * time.Second)

		mend := w.breakSender(first, 1)
		w.run(2500 * time.Millisecond)
		w.requireSound(first.stream)

		first.blind = false
		mend()
		w.run(3500 * time.Millisecond)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
		w.requireStates(first)
	})
}

func TestSoundWithoutAPictureKeepsOutNoSenderThatHasOne(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(small)
		w.run(time.Second)
		connections := w.connect(stockEncoder, pairings[0][0], plain)
		sound, picture := connections[0], connections[1]
		sound.blind, picture.encoder, picture.dialAt = true, new(encoder), mono.Never
		w.addViewers()
		w.run(5 * time.Second)
		w.requireSound(sound.stream)
		picture.dialAt = 0
		w.run(5 * time.Second)
		w.requireStates(picture)
	})
}

func TestAStandbyDoesNotTakeTheAirBySoundAfterItsEncodersPause(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		first, second := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		second.dialAt = 0
		w.run(3 * time.Second)
		before := w.edges[0].sink.Publication(first.stream)
		first.silent, second.silent = true, true
		w.run(2*time.Second + w.upTo(time.Second))
		first.silent, second.silent, first.blind, second.blind = false, false, true, true
		w.run(150 * time.Millisecond)
		w.require(w.edges[0].sink.Publication(first.stream) == before, "the sound came back first, and began a publication")
	})
}

func TestSoundDoesNotTakeTheAirFromAStillScreen(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		screen, sound := w.inTurn(browser, pairings[0][0], pairings[0][1])
		sound.encoder, sound.blind, sound.dialAt = new(encoder), true, 0
		w.run(3 * time.Second)
		before := w.edges[0].sink.Publication(screen.stream)
		screen.silent = true
		w.run(4 * time.Second)
		w.require(w.edges[0].sink.Publication(screen.stream) == before, "the screen's next change would not be shown")
	})
}

// The primary's session outlasts it. The standby is the same encoder's, and nothing shows its trail.
func TestAStandbysSoundFollowsACrashedPrimaryOnceNothingCanRepeat(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, sound := w.inTurn(pick(w, []encoding{stockEncoder, browser}), pairings[0][0], pairings[0][1])
		sound.blind, sound.dialAt, sound.lag = true, 0, w.upTo(5*time.Second)
		w.run(8 * time.Second)
		primary.silent = true
		w.run(6200 * time.Millisecond)
		w.requireSound(primary.stream)
	})
}

func TestAStandbysSoundGoesOnUntilTheKeyframeOfAPrimaryThatHadStalled(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e := pick(w, []encoding{stockEncoder, browser})
		e.keyInterval = 8 * time.Second
		primary, sound := w.inTurn(e, pairings[0][0], pairings[0][1])
		sound.encoder, sound.blind, sound.dialAt = new(encoder), true, 0
		w.run(3*time.Second + w.upTo(8*time.Second))
		before, stall := w.edges[0].sink.Publication(primary.stream), 2*time.Second+w.upTo(8*time.Second)
		primary.silent = true
		w.run(stall)
		w.require(stall > 5*time.Second || w.edges[0].sink.Publication(primary.stream) == before, "a stall of %v cost the primary the air", stall)
		if primary.silent = false; stall < 6200*time.Millisecond {
			return
		}
		heard := &w.edges[0].sink.tracks(primary.stream)[media.Audio]
		heard.stall = 0
		w.run(e.keyInterval + 2*time.Second)
		w.require(heard.stall < time.Second, "the sound stopped for %v", heard.stall)
		w.requireFlow(2*time.Second, 300*time.Millisecond)
		w.requireStates(primary)
	})
}

func TestSoundNeverTakesTheAirFromAStillScreenThatHasNone(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		screen, sound := w.inTurn(browser, pairings[0][0], pairings[0][1])
		sound.encoder, sound.blind, sound.dialAt, screen.mute = new(encoder), true, 0, true
		w.run(3 * time.Second)
		before := w.edges[0].sink.Publication(screen.stream)
		screen.silent = true
		w.run(20 * time.Second)
		w.require(w.edges[0].sink.Publication(screen.stream) == before, "the screen's next change would not be shown")
	})
}

func TestAStandbysSoundIsSoonHeardAfterItsPrimaryHasCrashed(t *testing.T) {
	if testkit.ExpectFailure(t, `has no steady sound`) {
		return
	}
	eachSeed(t, 1, func(w *world) {
		primary, sound := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		sound.encoder, sound.blind, sound.dialAt = new(encoder), true, 0
		w.run(3 * time.Second)
		primary.silent = true // its sound too, unlike a still screen's
		w.run(3 * time.Second)
		w.requireSound(primary.stream)
	})
}

func TestSoundWhoseTrailIsUnknownWaitsOutTheLongest(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(small)
		w.run(time.Second)
		connections := w.connect(stockEncoder, pairings[0][0], pairings[0][1])
		first, second := connections[0], connections[1]
		first.blind, second.blind, second.dialAt, second.lag = true, true, mono.Never, 2*time.Second+w.upTo(3*time.Second)
		w.run(4 * time.Second)
		second.dialAt = 0
		w.run(8 * time.Second)
		w.requireStates(first)
		w.breakSender(first, 1)
		w.run(second.lag)
		w.require(second.session.state != signal.OnAir, "sound that trails by %v is heard again", second.lag)
		w.run(7*time.Second - second.lag)
		w.requireSound(first.stream)
	})
}

var soundAlone = encoding{interval: 20 * time.Millisecond, deaf: true}

// Edges fail the test if they get a frame of sound again.
func TestAStandbyOfSoundAloneRepeatsNothingThatItTrailsBy(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		e := soundAlone
		e.interval = pick(w, []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond})
		w.build(small)
		w.run(time.Second)
		connections := w.connect(e, pairings[0][:]...)
		first, second := connections[0], connections[1]
		first.stock, second.stock, second.lag = true, true, w.upTo(4800*time.Millisecond)
		w.run(12 * time.Second)
		w.requireStates(first)
		w.breakSender(first, int(w.seed%4))
		w.run(second.lag + 1500*time.Millisecond)
		w.requireSound(first.stream)
	})
}

// Its first frames come before any that could show its trail.
func TestSoundAloneThatOpensWithWhatWasHeardRepeatsNothing(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		w.build(small)
		w.run(time.Second)
		connections := w.connect(soundAlone, pick(w, []signal.Rank{plain, backup}), plain)
		first, second := connections[0], connections[1]
		second.stock, second.dialAt, second.lag = true, mono.Never, time.Second+w.upTo(3500*time.Millisecond)
		w.run(7 * time.Second)
		second.dialAt = 0
		if w.run(second.lag - 500*time.Millisecond); w.seed%3 < 2 {
			w.breakSender(first, int(w.seed%3))
		}
		w.run(second.lag + 2*time.Second)
		w.requireSound(first.stream)
		w.require(second.session.state == signal.OnAir, "the newer sender is %s", second.session.state)
	})
}

// Silence has nothing to be compared by, and must not wait for that for ever.
func TestASenderOfSilenceReplacesOneOfSound(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		w.build(small)
		w.run(time.Second)
		connections := w.connect(soundAlone, plain, plain)
		first, second := connections[0], connections[1]
		second.encoder, second.dialAt = &encoder{hushed: true}, mono.Never
		w.run(7 * time.Second)
		second.dialAt = 0
		w.run(7 * time.Second)
		w.requireStates(second)
		stall := w.edges[0].sink.tracks(first.stream)[media.Audio].stall
		w.require(stall < time.Second, "the sound stopped for %v", stall)
	})
}

func TestAStandbysSoundSoonFollowsAPrimaryWhoseLastKeyframeIsOld(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, sound := w.inTurn(browser, pairings[0][0], pairings[0][1])
		sound.encoder, sound.blind, sound.dialAt = new(encoder), true, 0
		primary.blind = true
		w.run(20 * time.Second)
		w.breakSender(primary, 1)
		w.run(3 * time.Second)
		w.requireSound(primary.stream)
	})
}

func TestAStandbyWithOnlyThePrimarysSoundRepeatsNothingThatItTrailsBy(t *testing.T) {
	eachSeed(t, 3, func(w *world) {
		primary, sound := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		sound.blind, sound.dialAt, sound.lag = true, 0, 4*time.Second
		w.run(8 * time.Second)
		w.breakSender(primary, 1)
		w.run(7 * time.Second)
		w.requireSound(primary.stream)
	})
}

func TestAStandbysSoundFollowsACrashedPrimaryOfSoundAlone(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		primary, sound := w.inTurn(soundAlone, pairings[0][0], pairings[0][1])
		sound.layers = 1
		sound.encoder, sound.blind, sound.dialAt = new(encoder), true, 0
		w.run(8 * time.Second)
		primary.silent = true
		w.run(6200 * time.Millisecond)
		w.requireSound(primary.stream)
	})
}

func TestSoundGoesOnWhenThePictureStopsBesideAStandbyThatTrails(t *testing.T) {
	eachSeed(t, 5, func(w *world) {
		primary, standby := w.inTurn(stockEncoder, pairings[0][0], pairings[0][1])
		standby.dialAt, standby.lag = 0, 2*time.Second
		w.run(10 * time.Second)
		heard := &w.edges[0].sink.tracks(primary.stream)[media.Audio]
		heard.stall, primary.blind = 0, true
		w.run(standby.lag)
		standby.blind = true
		w.run(5 * time.Second)
		w.require(heard.stall < time.Second, "the sound stopped for %v", heard.stall)
	})
}
