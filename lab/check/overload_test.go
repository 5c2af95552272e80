package check_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
)

// refuseAsFull has a fleet with seats to spare refuse a newcomer at frame 150.
func (w *world) refuseAsFull(limit string) { w.refuseWithSeatsFree("full", limit) }

func (w *world) refuseWithSeatsFree(reason, limit string) {
	w.fleet.Seats = 10_000
	delete(w.thresholds, "clean")
	g := w.join(150, check.Profile{})
	g.Refused(when(150), check.Request{At: when(150)}, reason, limit)
	g.Leave(when(151), 0, 0)
}

func TestFullIsTrueAtTheStatedRateOfJoins(t *testing.T) {
	admitting := func(viewers, at int, limit string, fleet check.Fleet) func(*world) {
		return func(w *world) {
			w.fleet = fleet
			for i := range viewers {
				w.stay("edge-1", at+i%10, at+i%10+1)
			}
			w.refuseAsFull(limit)
		}
	}
	one, two := check.Fleet{Edges: 1}, check.Fleet{Edges: 2, EdgeCores: 1}
	runTrials(t, []trial{
		{name: "250 in a second", serve: admitting(250, 135, "joins", one)},
		{name: "one fewer", serve: admitting(249, 135, "joins", one), broken: "P4"},
		{name: "5 s ago", serve: admitting(250, 90, "joins", one), broken: "P4"},
		{name: "but it says seats", serve: admitting(250, 135, "seats", one), broken: "P4"},
		{name: "two edges admit twice as many", serve: admitting(250, 135, "joins", two), broken: "P4"},
		{name: "unless they share a core", serve: admitting(250, 135, "joins", check.Fleet{Edges: 2, EdgeCores: 1, SharedCores: true})},
		{name: "so do two cores", serve: admitting(250, 135, "joins", check.Fleet{Edges: 1, EdgeCores: 2}), broken: "P4"},
	})
}

func TestFullIsTrueNearWhatAPathWasSeenToPass(t *testing.T) {
	carrying := func(limit string, earlier, now float64) func(*world) {
		return func(w *world) {
			w.fleet.Edges = 1
			for range 100 {
				w.stay("edge-1", 0, 160)
			}
			busy := func(share float64) record.Series {
				return slices.Repeat(record.Series{int64(share * float64(time.Second))}, 10)
			}
			w.audience.NotePath("edge-1", slices.Concat(busy(earlier), busy(now), busy(1))) // what comes later sets no mark
			w.refuseAsFull(limit)
		}
	}
	runTrials(t, []trial{
		{name: "90% of what passed", serve: carrying("packets", 0.78, 0.70)},
		{name: "less", serve: carrying("packets", 0.78, 0.68), broken: "P4"},
		{name: "90% of a path that was full", serve: carrying("bitrate", 1, 0.9)},
		{name: "three quarters of it", serve: carrying("bitrate", 1, 0.75), broken: "P4"},
		{name: "the path was never near its limit", serve: carrying("bitrate", 0.5, 0.5), broken: "P4"},
		{name: "it says seats", serve: carrying("seats", 1, 1), broken: "P4"},
	})
}

func TestARushIsTrueOfAGrowingAudienceOrOfACrowdAtALimitedPath(t *testing.T) {
	coming := func(earlier, crowd, at int, busy time.Duration) func(*world) {
		return func(w *world) {
			w.fleet.Edges = 1
			for range earlier {
				w.stay("edge-1", 0, 160)
			}
			for range crowd {
				w.stay("edge-1", at, 160)
			}
			if busy > 0 {
				w.audience.NotePath("edge-1", slices.Repeat(record.Series{int64(busy)}, 20))
			}
			w.refuseAsFull("rush")
		}
	}
	runTrials(t, []trial{
		{name: "a quarter more", serve: coming(200, 50, 145, 0)},
		{name: "an eighth more", serve: coming(200, 25, 145, 0), broken: "P4"},
		{name: "an eighth more on a limited path", serve: coming(200, 25, 145, time.Second/2)},
		{name: "an eighth more on one that is mostly idle", serve: coming(200, 25, 145, time.Second/3), broken: "P4"},
		{name: "a few on a limited path", serve: coming(200, 5, 145, time.Second/2), broken: "P4"},
		{name: "a crowd that came long ago", serve: coming(200, 200, 50, time.Second/2), broken: "P4"},
	})
}

func TestEdgesThatShareACoreFillItTogether(t *testing.T) {
	using := func(shared bool) func(*world) {
		return func(w *world) {
			w.fleet.SharedCores = shared
			for _, edge := range []string{"edge-1", "edge-2"} {
				w.nodes = append(w.nodes, record.Node{Name: edge, Role: "edge", Cores: 1, CPU: slices.Repeat(record.Series{460}, 20)})
			}
			w.refuseAsFull("processor")
		}
	}
	runTrials(t, []trial{{name: "shared", serve: using(true)}, {name: "a core each", serve: using(false), broken: "P4"}})
}

func TestAClientsOwnReasonCountsOnlyIfTrue(t *testing.T) {
	thin := func(rate, at int) func(*world) { // the lowest layer takes 32 kbit/s
		return func(w *world) {
			w.join(0, check.Profile{LinkRate: rate}).move(0, "edge-1").Stated(when(at), "link-too-thin")
		}
	}
	busy := func(door string, calls, pictured int) func(*world) {
		return func(w *world) {
			for range calls - 1 {
				g := w.join(100, check.Profile{})
				g.Calling(when(100), door)
				g.Calling(when(101), door)
				g.Leave(when(102), 0, 0)
			}
			g := w.join(100, check.Profile{})
			g.Calling(when(100), door)
			g.Stated(when(128), "door-busy")
			g.move(pictured, "edge-1").play(high, pictured, lastFrame)
		}
	}
	runTrials(t, []trial{
		{name: "the link is too thin", serve: thin(36_000, 28), broken: "clean"},
		{name: "it is not", serve: thin(38_000, 28), broken: "P4 clean"},
		{name: "it has no limit", serve: thin(0, 28), broken: "P4 clean"},
		{name: "that was said too late", serve: thin(36_000, 31), broken: "P4 clean"},
		{name: "the door is past its rate", serve: busy("https://edge-1", 301, 160), broken: "clean"},
		{name: "it is at its rate", serve: busy("https://edge-1", 300, 160), broken: "P4 clean"},
		{name: "it has no TLS", serve: busy("http://edge-1", 301, 160), broken: "P4 clean"},
		{name: "the rush is long over", serve: busy("https://edge-1", 301, 200), broken: "P4 clean"},
	})
}

func TestTheFiguresOfASurge(t *testing.T) {
	w := newWorld()
	w.seat().play(high, 0, lastFrame)
	w.seat().play(high, 0, 100).play(low, 100, lastFrame)
	w.seat().play(high, 0, 100).play(high, 120, lastFrame)
	w.seat().play(high, 0, 100).move(139, "edge-2").play(high, 140, lastFrame)
	for range 10 {
		w.join(100, check.Profile{}).Leave(when(200), 0, 0)
	}
	g := w.join(225, check.Profile{})
	g.Refused(when(225), check.Request{At: when(225)}, "full", "seats")
	g.move(240, "edge-1").play(high, 240, lastFrame)
	v := w.judge()
	for name, want := range map[string]float64{
		"kept_picture": 0.5, "kept_picture_3s": 0.75, "frames_held": 0.7, "admits_again": 2500, "kept_low": 0.2, "left_healthy_edge": 0.2,
	} {
		if got := figure(t, v, name); math.Abs(got-want) > 1e-6 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}

func TestAnOfferThatAMigrationOvertakesIsFromTheEdgeBeforeIt(t *testing.T) {
	for dead, want := range map[string]float64{"edge-1": 0, "edge-2": 1} {
		w := newWorld()
		w.kill(dead, 100)
		v := w.seat().play(high, 0, 100)
		v.Asking(when(110))
		v.Migrated(when(112), "edge-2")
		if got := figure(t, w.judge(), "left_healthy_edge"); got != want {
			t.Errorf("with %s dead, %v left a healthy edge; want %v", dead, got, want)
		}
	}
}

func TestAViewerWhomOneDeathLeftWithoutVideoIsNotCountedAtTheNext(t *testing.T) {
	w := newWorld()
	w.kill("edge-1", 100)
	w.kill("edge-1", 200)
	w.faults[0].EndsProcess = true
	w.seat().play(high, 0, 100)
	if faults := w.judge().Faults; faults[0].Gap.Count != 1 || faults[1].Gap.Count != 0 {
		t.Errorf("got %+v", faults)
	}
}

func TestOnlyOtherEdgesViewersAreBystanders(t *testing.T) {
	w := newWorld()
	w.kill("edge-1", 100)
	w.seat().play(high, 0, 100).move(106, "edge-2").play(high, 120, lastFrame)
	w.join(0, check.Profile{}).move(0, "edge-2").play(high, 0, lastFrame)
	w.join(0, check.Profile{}).move(0, "edge-2").play(high, 0, 105).play(high, 120, lastFrame)
	if got := figure(t, w.judge(), "bystanders_frozen"); got != 0.5 {
		t.Errorf("%v of the bystanders froze, want 0.5", got)
	}
}

func TestKeyframesAreAskedForWhenNeededAndOnlyThen(t *testing.T) {
	asking := func(cause func(*world, *testViewer)) func(*world) {
		return func(w *world) {
			cause(w, w.seat().play(high, 0, lastFrame))
			for at := 15 * time.Second; at < 22*time.Second; at += 2250 * time.Millisecond {
				w.sender.Requests = append(w.sender.Requests, record.Request{At: at}, record.Request{At: at, Layer: high})
			}
		}
	}
	moving := func(requests ...record.Request) func(*world) {
		return func(w *world) {
			w.kill("edge-1", 101)
			g := w.seat().play(high, 0, 101).move(107, "edge-2")
			g.Connected(when(108))
			g.play(high, 120, lastFrame)
			w.sender.Requests = requests
		}
	}
	runTrials(t, []trial{
		{name: "nobody needs one", serve: asking(func(*world, *testViewer) {}), broken: "needless_requests"},
		{name: "a viewer asked", serve: asking(func(_ *world, g *testViewer) { g.AskedKeyframe(when(160)) })},
		{name: "the sender's link is lossy", serve: asking(func(w *world, _ *testViewer) { w.sender.LinkDrops = 1 })},
		{name: "a mover waits unasked", serve: moving(), broken: "unasked_wait_p50"},
		{name: "the sender was asked", serve: moving(record.Request{At: 11 * time.Second})},
		{name: "it could not be asked again yet", serve: moving(record.Request{At: 9 * time.Second})},
	})
}

func TestMeasuringAndBusyCountOnlyIfTheLabMeasuredTheirCause(t *testing.T) {
	told := func(reason string, cause func(*world)) func(*world) {
		return func(w *world) {
			w.fleet.Edges = 1
			for range 100 {
				w.stay("edge-1", 0, 160)
			}
			cause(w)
			w.refuseWithSeatsFree(reason, "")
		}
	}
	fullUntil := func(second int) func(*world) {
		return func(w *world) {
			w.audience.NotePath("edge-1", slices.Repeat(record.Series{int64(time.Second)}, second))
		}
	}
	grows := func(w *world) {
		for range 50 {
			w.stay("edge-1", 145, 160)
		}
	}
	using := func(millis int64) func(*world) {
		return func(w *world) {
			w.nodes = append(w.nodes, record.Node{Name: "edge-1", Role: "edge", Cores: 1, CPU: slices.Repeat(record.Series{millis}, 20)})
		}
	}
	runTrials(t, []trial{
		{name: "measuring, with the path full", serve: told("measuring", fullUntil(20))},
		{name: "measuring, 2 s after it was", serve: told("measuring", fullUntil(13))},
		{name: "measuring, 8 s after it was", serve: told("measuring", fullUntil(7)), broken: "P4"},
		{name: "measuring, 12 s after it was", serve: told("measuring", fullUntil(3)), broken: "P4"},
		{name: "full, 8 s after it was", serve: told("full", fullUntil(7)), broken: "P4"},
		{name: "measuring, as the audience grows by half", serve: told("measuring", grows)},
		{name: "measuring, though the rate is stated", serve: told("measuring", func(w *world) { grows(w); w.fleet.EdgeRate = 1e9 }), broken: "P4"},
		{name: "measuring, at a full core", serve: told("measuring", using(950)), broken: "P4"},
		{name: "busy, at a full core", serve: told("busy", using(950))},
		{name: "busy, at half a core", serve: told("busy", using(500)), broken: "P4"},
	})
}

func TestQueuedIsTrueOnlyWhileEveryEdgeWithRoomAdmitsAtItsDeclaredRate(t *testing.T) {
	admitting := func(first, second, at int) func(*world) {
		return func(w *world) {
			w.fleet = check.Fleet{Edges: 2, JoinRate: 40}
			for edge, viewers := range map[string]int{"edge-1": first, "edge-2": second} {
				for i := range viewers {
					w.stay(edge, at+i%5, 160)
				}
			}
			w.refuseWithSeatsFree("queued", "")
		}
	}
	runTrials(t, []trial{
		{name: "20 each in half a second", serve: admitting(20, 20, 145)},
		{name: "one fewer at one edge", serve: admitting(20, 19, 145), broken: "P4"},
		{name: "all at one edge", serve: admitting(80, 1, 145), broken: "P4"},
		{name: "2 s ago", serve: admitting(20, 20, 125), broken: "P4"},
		{name: "the fleet is simply full", broken: "P4", serve: func(w *world) {
			for _, edge := range []string{"edge-1", "edge-2"} {
				w.audience.NotePath(edge, slices.Repeat(record.Series{int64(time.Second)}, 20))
			}
			admitting(20, 20, 0)(w)
		}},
	})
}

func TestBadViewersExplainBusyOnlyForTheSeatsThatTheyCanHold(t *testing.T) {
	beside := func(bad int) func(*world) {
		return func(w *world) {
			w.crowded(30)
			w.faults = []record.Fault{{Span: span(100, 200), Effect: record.BadViewers, Viewers: bad}}
			w.refuse("edge-1", "busy", 0)
		}
	}
	runTrials(t, []trial{
		{name: "ten, and 30 seats are free", serve: beside(10)},
		{name: "two", serve: beside(2), broken: "P4", evidence: "there was room"},
	})
}

func TestAQueueExplainsOnlyTheWaitForThoseAhead(t *testing.T) {
	overtakenUntil := func(last int) func(*world) {
		return func(w *world) {
			w.fleet = check.Fleet{Edges: 1, Seats: 1000, JoinRate: 10}
			delete(w.thresholds, "clean")
			for at := range 280 {
				w.stay("edge-1", at, at+2)
			}
			g := w.join(50, check.Profile{})
			for at := 50; at <= last; at += 20 {
				g.Asking(when(at))
				g.Refused(when(at), check.Request{At: when(at)}, "queued", "")
			}
			g.Leave(when(last+1), 0, 0)
		}
	}
	runTrials(t, []trial{
		{name: "for 8 s", serve: overtakenUntil(130)},
		{name: "for 16 s", serve: overtakenUntil(210), broken: "P4", evidence: "could have been served"},
	})
}
