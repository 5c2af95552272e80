package keyframe

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	step = 10 * time.Millisecond
	all  = Layers(1<<media.MaxLayers - 1)
)

// encoder drives a gate as a sender does, and records the requests that it gets.
type encoder struct {
	Gate
	now      mono.Time
	running  Layers
	period   time.Duration
	obeys    bool
	nextKey  mono.Time
	requests []mono.Time
	asked    Layers
}

func newEncoder(period time.Duration, obeys bool) *encoder {
	return &encoder{now: mono.Start, running: all, period: period, obeys: obeys}
}

func (e *encoder) run(d time.Duration, wanted Layers) {
	for end := e.now.Add(d); e.now < end; e.now = e.now.Add(step) {
		key := e.now >= e.nextKey
		if key {
			e.nextKey = e.now.Add(e.period)
		}
		for layer := range media.TrackID(media.MaxLayers) {
			if e.running.Has(layer) {
				e.Media(e.now, layer)
			}
			if e.running.Has(layer) && key {
				e.Frame(e.now, layer, true, 0)
				e.Keyframe(e.now, layer)
			}
		}
		if due := e.Due(e.now, wanted); due != 0 {
			e.Sent(e.now, due, 0)
			e.requests, e.asked = append(e.requests, e.now), due
			if e.obeys {
				e.nextKey = e.now.Add(80 * time.Millisecond)
			}
		}
	}
}

func (e *encoder) wantRequests(t *testing.T, count int) {
	t.Helper()
	if len(e.requests) != count {
		t.Fatalf("%d requests after %v, want %d", len(e.requests), e.now.Sub(mono.Start), count)
	}
}

func TestRequestsAreAlwaysAWindowApart(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		e := newEncoder(time.Duration(1+random.IntN(100))*100*time.Millisecond+time.Second, seed%2 == 0)
		for range 200 {
			e.running = Layers(random.IntN(8))
			e.run(time.Duration(random.IntN(60))*step, Layers(random.IntN(8)))
		}
		if len(e.requests) < 10 {
			t.Fatalf("seed %d: only %d requests", seed, len(e.requests))
		}
		previous := mono.Start
		for _, at := range e.requests {
			if at.Sub(previous) < Window {
				t.Fatalf("seed %d: requests %v apart", seed, at.Sub(previous))
			}
			previous = at
		}
	}
}

func TestStormIsAnsweredEveryWindow(t *testing.T) {
	e := newEncoder(100*time.Second, true)
	e.run(10*Window+step, all)
	e.wantRequests(t, 10)
	if e.Answers() != Obeys {
		t.Errorf("Answers = %v", e.Answers())
	}
}

func TestInAStormTheKeyframesOfALongPeriodCountAsAnswers(t *testing.T) {
	var g Gate
	var keys []time.Duration
	answerAt := time.Duration(-1)
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += step {
		now := mono.Start.Add(elapsed)
		if g.Media(now, 0); elapsed%(4*time.Second) == 0 || elapsed == answerAt {
			g.Frame(now, 0, true, 0)
			g.Keyframe(now, 0)
			keys = append(keys, elapsed)
		}
		if g.Due(now, Only(0)) != 0 {
			g.Sent(now, Only(0), 0)
			answerAt = elapsed + 80*time.Millisecond
		}
	}
	for i := 2; i < len(keys); i++ {
		if gap := keys[i] - keys[i-1]; gap < 1500*time.Millisecond || gap > Window {
			t.Fatalf("keyframes came at %v", keys)
		}
	}
}

func TestWindowCountsFromAfterTheWrite(t *testing.T) {
	e := newEncoder(100*time.Second, true)
	e.run(5*time.Second, 0)
	due := e.Due(e.now, all)
	e.now = e.now.Add(2 * time.Second) // paused between deciding and writing
	e.Sent(e.now, due, 0)
	e.nextKey = e.now.Add(step)
	e.run(Window, all)
	e.wantRequests(t, 0)
	e.run(step, all)
	e.wantRequests(t, 1)
}

func TestQuietWhileTheSenderIsSilentAndAfterAPause(t *testing.T) {
	e := newEncoder(100*time.Second, true)
	e.run(5*time.Second, 0)
	e.running = 0
	e.run(senderSilence, 0)
	e.run(10*time.Second, all)
	e.running = all
	e.Hush(e.now)
	e.run(Window, all)
	e.wantRequests(t, 0)
	e.run(step, all)
	e.wantRequests(t, 1)
}

func TestASenderOfRarePicturesIsSilentOnlyAfterItsUsualPause(t *testing.T) {
	for _, c := range []struct {
		gaps  []time.Duration
		usual time.Duration
	}{
		{[]time.Duration{time.Second, time.Second}, time.Second},
		{[]time.Duration{time.Second, 4 * time.Second, step}, time.Second},
		{[]time.Duration{4 * time.Second, step}, 0}, // an outage
	} {
		e := newEncoder(time.Hour, true)
		e.run(5*time.Second, 0)
		e.Media(e.now, 0)
		for _, gap := range c.gaps {
			e.now = e.now.Add(gap)
			e.Media(e.now, 0)
		}
		last := e.now.Add(c.usual + senderSilence)
		if e.Due(last, Only(0)) == 0 || e.Due(last.Add(step), Only(0)) != 0 {
			t.Errorf("after gaps of %v, the asking does not end %v after the last picture", c.gaps, c.usual+senderSilence)
		}
	}
}

func TestStoppedLayerIsNotAskedFor(t *testing.T) {
	e := newEncoder(100*time.Second, true)
	e.run(time.Second, 0)
	e.running = Only(0)
	e.run(layerSilence, 0)
	e.run(10*time.Second, Only(2))
	e.wantRequests(t, 0)
	if e.run(step, all); e.asked != Only(0) {
		t.Errorf("asked for layers %03b", e.asked)
	}
}

func TestOnlyAnImminentKeyframeIsWaitedFor(t *testing.T) {
	for before, requests := range map[time.Duration]int{300 * time.Millisecond: 0, 500 * time.Millisecond: 1} {
		e := newEncoder(2*time.Second, true)
		e.run(8*time.Second-before, 0)
		e.run(before, all)
		e.wantRequests(t, requests)
	}

	e := newEncoder(2*time.Second, true)
	e.run(7900*time.Millisecond, 0)
	e.nextKey = mono.Never
	e.run(100*time.Millisecond+slack+2*step, all)
	e.wantRequests(t, 1)
}

func TestOnATightUplinkNoKeyframeIsAskedForBesideAPeriodicOne(t *testing.T) {
	const period = 2 * time.Second
	for wantedAt := -time.Second; wantedAt < 2*time.Second; wantedAt += 5 * step {
		var g Gate
		for elapsed := time.Duration(0); elapsed < 5*period+wantedAt; elapsed += step {
			// A keyframe waits for up to 120 ms, and then takes 250 or 450 to arrive.
			group, now := elapsed/period, mono.Start.Add(elapsed)
			queue, transfer := group%3*60*time.Millisecond, (250+(group+1)%2*200)*time.Millisecond
			if g.Media(now, 0); elapsed%period == queue+transfer && group < 5 {
				g.Frame(now.Add(-transfer), 0, true, queue)
				g.Keyframe(now, 0)
			}
		}
		if due := g.Due(mono.Start.Add(5*period+wantedAt), Only(0)); due != 0 {
			t.Errorf("it asked %v from the beat", wantedAt)
		}
	}
}

func TestTheBeatOutlastsARequestedKeyframe(t *testing.T) {
	var g Gate
	for elapsed := time.Duration(0); elapsed < 11800*time.Millisecond; elapsed += step {
		now := mono.Start.Add(elapsed)
		if g.Media(now, 0); elapsed%(2*time.Second) == 0 || elapsed == 8700*time.Millisecond {
			g.Keyframe(now, 0)
		}
	}
	if g.Due(mono.Start.Add(11800*time.Millisecond), Only(0)) != 0 {
		t.Error("it asked 200 ms before the beat")
	}
}

func TestOnATightUplinkTheBeatIsFoundAmongRequestedKeyframes(t *testing.T) {
	const transfer = 400 * time.Millisecond
	var g Gate
	for elapsed := time.Duration(0); elapsed <= 7*time.Second; elapsed += step {
		now, began := mono.Start.Add(elapsed), elapsed-transfer
		if g.Media(now, 0); began >= 0 && (began%(2*time.Second) == 0 || began%Window == 900*time.Millisecond) {
			g.Frame(now.Add(-transfer), 0, true, 0)
			g.Keyframe(now, 0)
		}
	}
	if g.Due(mono.Start.Add(7*time.Second), Only(0)) != 0 {
		t.Error("it went on asking")
	}
}

func TestDeafSenderIsFoundOut(t *testing.T) {
	e := newEncoder(8*time.Second, false)
	e.run(4*time.Second, all)
	if e.Answers() != Ignores || e.Interval(0) < 3*time.Second {
		t.Errorf("Answers = %v, Interval = %v", e.Answers(), e.Interval(0))
	}
}

func TestOneKeyframeByChanceDoesNotClearADeafSender(t *testing.T) {
	const second = 2 * Window
	e := newEncoder(second+300*time.Millisecond, false)
	if e.run(second+400*time.Millisecond, all); e.Answers() != Ignores {
		t.Errorf("after a keyframe that followed the second request by chance, Answers = %v", e.Answers())
	}
	e.obeys = true
	if e.run(2*Window, all); e.Answers() != Obeys {
		t.Errorf("after two answers, Answers = %v", e.Answers())
	}
}

func TestAPauseIsNeitherAnIgnoredRequestNorALongInterval(t *testing.T) {
	for _, pause := range []time.Duration{1100 * time.Millisecond, 5 * time.Second} {
		e := newEncoder(2*time.Second, true)
		e.run(Window+step, all)
		e.wantRequests(t, 1)
		e.now = e.now.Add(pause)
		e.Media(e.now, 0)
		if e.Answers() == Ignores || e.Interval(0) > 2*time.Second+step {
			t.Errorf("after a pause of %v: Answers = %v, Interval = %v", pause, e.Answers(), e.Interval(0))
		}
	}
}

func TestTheAnswerForOneLayerPutsOffNoRequestForAnother(t *testing.T) {
	e := newEncoder(100*time.Second, true)
	e.run(5*time.Second, 0)
	e.run(step, Only(2))
	e.nextKey = e.now.Add(answerTime / 2) // a distant sender
	e.run(answerTime, 0)
	e.run(Window-answerTime+step, Only(0))
	e.wantRequests(t, 2)
}

func TestARequestIsSavedForAFailedEdgesViewers(t *testing.T) {
	for name, c := range map[string]struct{ wantedFor, savedFor, renewedFor, wait time.Duration }{
		"until the term's end":      {savedFor: time.Second, wait: time.Second},
		"for one failure at a time": {savedFor: 500 * time.Millisecond, renewedFor: time.Second, wait: 500*time.Millisecond + termsApart},
		"no longer than a window":   {wantedFor: 2 * time.Second, savedFor: time.Second, wait: Window - 2*time.Second},
	} {
		e := newEncoder(time.Hour, true)
		e.run(3*time.Second, All&^all) // layers that the sender lacks
		if c.wantedFor > 0 {
			e.Hush(e.now)
			e.run(c.wantedFor, All)
		}
		began := e.now
		for len(e.requests) == 0 {
			e.SavedUntil = min(e.now, began.Add(c.renewedFor)).Add(c.savedFor)
			e.run(step, All)
		}
		if wait := e.requests[0].Sub(began); wait != c.wait {
			t.Errorf("%s: the request waited %v, want %v", name, wait, c.wait)
		}
	}
}

func TestAFailedEdgesViewersWaitOnlyForAKeyframeThatIsVeryNear(t *testing.T) {
	for before, requests := range map[time.Duration]int{100 * time.Millisecond: 0, 300 * time.Millisecond: 1} {
		e := newEncoder(2*time.Second, true)
		e.run(8*time.Second-before, 0)
		e.SavedUntil = e.now
		e.run(before, all)
		e.wantRequests(t, requests)
	}
}
