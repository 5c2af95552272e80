package keyframe

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
)

// shortestGap keeps a gate busy over a path whose delay comes and goes, and
// returns the least time between two requests as the sender got them, and their number.
func shortestGap(random *rand.Rand, obeys, symmetric, receipts bool) (time.Duration, int) {
	type frame struct {
		captured, arrives mono.Time
		key               bool
	}
	var (
		gate               Gate
		flying             []frame
		arrivals           []mono.Time
		answered           int
		checkAt, receiptAt = mono.Never, mono.Never
		queue              time.Duration
		changeAt, lastOne  = mono.Start.Add(3 * time.Second), mono.Start
	)
	const base = 30 * time.Millisecond
	for now := mono.Start; now < mono.Start.Add(time.Minute); now = now.Add(step) {
		if now >= changeAt {
			changeAt = now.Add(time.Second + time.Duration(random.Int64N(int64(4*time.Second))))
			if queue == 0 {
				queue = time.Duration(random.Int64N(int64(900 * time.Millisecond)))
			} else {
				queue = 0
			}
		}
		key := obeys && answered < len(arrivals) && arrivals[answered] <= now
		if key {
			answered++
		}
		if lastOne = max(lastOne, now.Add(base)); symmetric {
			lastOne = max(lastOne, now.Add(base+queue))
		}
		for flying = append(flying, frame{now, lastOne, key}); flying[0].arrives <= now; flying = slices.Delete(flying, 0, 1) {
			gate.Media(now, 0)
			gate.Frame(now, 0, flying[0].key, now.Sub(flying[0].captured)+time.Hour)
			if flying[0].key {
				gate.Keyframe(now, 0)
			}
		}
		if due := gate.Due(now, Only(0)); due != 0 {
			gate.Sent(now, due)
			arrivals, checkAt, receiptAt = append(arrivals, now.Add(base+queue)), mono.Never, mono.Never
		}
		if gate.CheckDue(now) && receipts && checkAt == mono.Never {
			checkAt = now.Add(base + queue)
		}
		if now >= checkAt {
			receiptAt = min(receiptAt, lastOne) // it comes up with the frames
		}
		if now >= receiptAt {
			gate.Checked(now)
		}
	}
	least := time.Hour
	for i := 1; i < len(arrivals); i++ {
		least = min(least, arrivals[i].Sub(arrivals[i-1]))
	}
	return least, len(arrivals)
}

func TestRequestsDoNotBunchUpWhenAQueueDrains(t *testing.T) {
	for name, c := range map[string]struct{ obeys, symmetric bool }{
		"both ways": {true, true}, "both ways, to a deaf sender": {false, true}, "only on the way down": {true, false},
		"only on the way down, to a deaf sender": {false, false},
	} {
		for seed := range uint64(100) {
			for _, receipts := range []bool{true, false} {
				gap, count := shortestGap(rand.New(rand.NewPCG(seed, 9)), c.obeys, c.symmetric, receipts)
				if gap < 2*time.Second || count < 20 && (c.obeys || receipts) || count < 5 {
					t.Errorf("%s, seed %d, receipts %v: %d requests, %v apart at the least", name, seed, receipts, count, gap)
				}
			}
		}
	}
}

// The path holds everything from just before a request, and then lets it all go. The timeline leaves a long stall out of the transit times.
func TestRequestsDoNotBunchUpAfterAStall(t *testing.T) {
	for stall := 500 * time.Millisecond; stall < 25*time.Second; stall += 170 * time.Millisecond {
		var gate Gate
		var arrivals []mono.Time
		from := mono.Start.Add(3*Window - 150*time.Millisecond)
		until, answered, filmed := from.Add(stall), 0, mono.Start
		for now := mono.Start; now < until.Add(10*time.Second); now = now.Add(step) {
			stalled := from <= now && now < until
			for ; !stalled && filmed <= now; filmed = filmed.Add(step) {
				transit := now.Sub(filmed)
				if filmed >= from && stall > 2*time.Second {
					transit -= stall
				}
				key := answered < len(arrivals) && arrivals[answered] < filmed
				gate.Media(now, 0)
				if gate.Frame(now, 0, key, transit); key {
					gate.Keyframe(now, 0)
					answered++
				}
			}
			if due := gate.Due(now, Only(0)); due != 0 {
				gate.Sent(now, due)
				if arrivals = append(arrivals, now); stalled {
					arrivals[len(arrivals)-1] = until
				}
			}
		}
		for i := 1; i < len(arrivals); i++ {
			if gap := arrivals[i].Sub(arrivals[i-1]); gap < 2*time.Second || len(arrivals) < 5 {
				t.Fatalf("after a stall of %v, two of %d requests came %v apart", stall, len(arrivals), gap)
			}
		}
	}
}

// The keyframe is the encoder's own, and was on its way up as the request left.
func TestAKeyframeJustBeforeAStallDoesNotClearTheWay(t *testing.T) {
	for trip := 2 * step; trip < answerTime; trip += 10 * step {
		e := newEncoder(time.Hour, true)
		e.run(2*Window+step, all)
		e.wantRequests(t, 2)
		e.nextKey = e.now
		e.run(trip-step, all)
		e.now = e.now.Add(3 * time.Second) // the path lets the request go now
		e.run(2*time.Second, all)
		e.wantRequests(t, 2)
	}
}

func TestRequestsDoNotBunchUpWhenOnlyTheWayDownStallsForLong(t *testing.T) {
	for stall := Window; stall < longestTrip; stall += 370 * time.Millisecond {
		for _, period := range []time.Duration{time.Hour, 2900 * time.Millisecond} { // its own keyframes are no answer
			e := newEncoder(period, true)
			e.receipts = true
			e.run(3*Window+time.Second, all)
			e.obeys, e.receipts, e.requests = false, false, nil // nothing reaches it
			e.run(stall, all)
			held := len(e.requests)
			e.obeys, e.receipts = true, true
			if e.run(2*time.Second, all); len(e.requests) > 1 {
				t.Fatalf("a stall of %v held %d requests, and %d more followed at once", stall, held, len(e.requests)-held)
			}
			if e.run(4*time.Second, all); len(e.requests) == held {
				t.Fatalf("after a stall of %v it is not asked again", stall)
			}
		}
	}
}

func TestALostRequestIsRepeatedInTheNextWindow(t *testing.T) {
	e := newEncoder(time.Hour, false)
	e.receipts = true
	e.run(5*Window+step, all)
	e.wantRequests(t, 5)
}

func TestASenderThatStopsAnsweringChecksIsAskedAgain(t *testing.T) {
	e := newEncoder(time.Hour, true)
	e.receipts = true
	e.run(time.Second, all)
	e.receipts = false
	e.run(longestTrip+4*Window, all)
	e.wantRequests(t, 4)
}

// It breaks RFC 8445, and nothing tells its lost request from one that is held.
func TestRequestsToASenderThatAnswersNoChecksDoNotBunchUp(t *testing.T) {
	if testkit.ExpectFailure(t, `2 requests wait in the path`) {
		return
	}
	e := newEncoder(time.Hour, true)
	e.run(3*Window+time.Second, all)
	e.obeys, e.requests = false, nil // nothing reaches it
	if e.run(6*time.Second, all); len(e.requests) > 1 {
		t.Errorf("%d requests wait in the path, and will arrive together", len(e.requests))
	}
}

func TestAKeyframeThatOnlySeemsToAnswerDoesNotClearTheWay(t *testing.T) {
	var p path
	p.sent(mono.Start, true)
	p.answered(mono.Start.Add(100 * time.Millisecond)) // by chance, while the request is held up
	arrived := mono.Start.Add(600 * time.Millisecond)
	if p.answered(arrived); p.clearAt(false).Sub(arrived) < 2*time.Second {
		t.Errorf("the next request may leave %v after the last has arrived", p.clearAt(false).Sub(arrived))
	}
}
