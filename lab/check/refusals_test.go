package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
)

// crowded fills two edges of 100 seats, but for so many seats of edge-2. The doors are named as their nodes are.
func (w *world) crowded(free int) {
	w.fleet.Seats = 100
	w.nodes = []record.Node{{Name: "edge-1", Role: "edge", Door: "edge-1"}, {Name: "edge-2", Role: "edge", Door: "edge-2"}, {Name: "relay-1", Door: "relay-1"}}
	delete(w.thresholds, "clean")
	for i := range 200 - free {
		w.stay(fmt.Sprint("edge-", 1+i/100), 0, lastFrame)
	}
}

// stay seats a viewer from one frame to another.
func (w *world) stay(edge string, from, to int) {
	w.join(from, check.Profile{}).move(from, edge).play(high, from/groupFrames*groupFrames, to).Leave(when(to), 0, 0)
}

// refuse has a door refuse a newcomer at frame 150, who then leaves.
func (w *world) refuse(door, reason string, took time.Duration) {
	g := w.join(150-int(took/frameTime), check.Profile{})
	g.Refused(when(150), check.Request{At: when(150).Add(-took), Door: door}, reason, "")
	g.Leave(when(151), 0, 0)
}

func TestFullIsWeighedAgainstTheSeatsOfThatMoment(t *testing.T) {
	full := func(free int, took time.Duration, arrange func(*world)) func(*world) {
		return func(w *world) {
			w.crowded(free)
			arrange(w)
			w.refuse("edge-1", "full", took)
		}
	}
	leaving := func(frames ...int) func(*world) {
		return func(w *world) {
			for _, at := range frames {
				w.stay("edge-2", 0, at)
			}
		}
	}
	reaching := func(edges ...string) func(*world) {
		return func(w *world) { w.fleet.Reach = map[string][]string{"edge-1": edges} }
	}
	slowlySeated := func(viewers, at int) func(*world) {
		return func(w *world) {
			for range viewers {
				w.join(at-3, check.Profile{}).move(at, "edge-2").play(high, at, at+1).Leave(when(at+1), 0, 0)
			}
		}
	}
	runTrials(t, []trial{
		{name: "no seat is free", serve: full(0, 0, func(*world) {})},
		{name: "one of 200 is", serve: full(1, 0, func(*world) {}), broken: "P4", evidence: `"full" by edge-1 until 15s, though there was room`},
		{name: "it is in a zone that the door does not use", serve: full(1, 0, reaching("edge-1"))},
		{name: "it is in the door's own zone", serve: full(1, 0, reaching("edge-1", "edge-2")), broken: "P4"},
		{name: "it was freed just now", serve: full(1, 0, leaving(146))},
		{name: "another was freed just now", serve: full(2, 0, leaving(149)), broken: "P4"},
		{name: "four are, and four others were freed just now", serve: full(8, 0, leaving(149, 149, 149, 149)), broken: "P4"},
		{name: "another was freed and taken again just now", serve: full(2, 0, func(w *world) { leaving(144)(w); w.stay("edge-2", 148, 149) }), broken: "P4"},
		{name: "two were freed, one after the other", serve: full(2, 0, leaving(146, 149))},
		{name: "it was freed 0.6 s ago", serve: full(1, 0, leaving(144)), broken: "P4"},
		{name: "it was freed while the door searched", serve: full(1, time.Second, leaving(140))},
		{name: "it was taken only afterwards", serve: full(1, 0, func(w *world) { w.stay("edge-2", 152, lastFrame) }), broken: "P4"},
		{
			name: "ten take turns on one of ten free seats", broken: "P4",
			serve: full(10, 0, func(w *world) {
				for at := 141; at <= 150; at++ {
					w.stay("edge-2", at, at)
				}
			}),
		},
		{
			name: "6% were freed just now", broken: "P4",
			serve: full(12, 0, func(w *world) {
				for range 12 {
					w.stay("edge-2", 0, 146)
				}
			}),
		},
		{
			name: "6% are free while the audience turns over", broken: "P4",
			serve: full(52, 0, func(w *world) {
				for i := range 800 { // 40 sit at a time, for 0.8 s each
					w.stay("edge-2", i/5, i/5+8)
				}
			}),
		},
		{name: "a repeated offer may hold it", serve: full(1, 0, slowlySeated(1, 100))},
		{name: "but not two", serve: full(2, 0, slowlySeated(1, 100)), broken: "P4"},
		{name: "nor for over 7 s", serve: full(1, 0, slowlySeated(1, 60)), broken: "P4"},
		{name: "nor may many hold over 2%", serve: full(5, 0, slowlySeated(5, 100)), broken: "P4"},
		{
			name:  "viewers off the record may hold it",
			serve: full(4, 0, func(w *world) { w.faults = []record.Fault{{Span: span(100, 200), Effect: record.BadViewers}} }),
		},
	})
}

func TestEveryRefusalOfAViewerIsJudged(t *testing.T) {
	runTrials(t, []trial{{
		name: "a false one between true ones", broken: "P4", evidence: "until 12s",
		serve: func(w *world) {
			w.crowded(1)
			w.stay("edge-2", 0, 110)
			w.stay("edge-2", 130, lastFrame)
			g := w.join(100, check.Profile{})
			for at := 100; at <= 140; at += 20 {
				g.Asking(when(at))
				g.Refused(when(at), check.Request{At: when(at)}, "full", "seats")
			}
		},
	}, {
		name: "a true one does not excuse the request that was already under way", broken: "P4", evidence: "after it asked again",
		serve: func(w *world) {
			w.crowded(0)
			g := w.join(100, check.Profile{})
			g.Refused(when(105), check.Request{At: when(100)}, "full", "seats")
			g.Admitted(when(106), "edge-2", nil)
		},
	}})
}

func TestAFaultExcusesOnlyTheDoorsThatItStruck(t *testing.T) {
	// Edge-2 has room, unless free is zero.
	says := func(door, reason string, took time.Duration, free int, effect record.Effect, node string, from, to int) func(*world) {
		return func(w *world) {
			w.crowded(free)
			w.fleet.Relays = 2
			w.faults = []record.Fault{{Span: span(from, to), Effect: effect, Nodes: []string{node}, Count: 1}}
			w.refuse(door, reason, took)
		}
	}
	runTrials(t, []trial{
		{name: "unavailable, by the struck node", serve: says("relay-1", "unavailable", 0, 10, record.RelayDead, "relay-1", 100, 200)},
		{name: "by another", serve: says("edge-1", "unavailable", 0, 10, record.RelayDead, "relay-1", 100, 200), broken: "P4"},
		{name: "by another that was busy", serve: says("edge-1", "unavailable", time.Second, 10, record.RelayDead, "relay-1", 100, 200)},
		{name: "busy without an outage", serve: says("edge-1", "unavailable", time.Second, 10, record.LinkLoss, "relay-1", 100, 200), broken: "P4"},
		{name: "by a door that the record cannot name", serve: says("proxy", "unavailable", 0, 10, record.RelayDead, "relay-1", 100, 200)},
		{name: "unfed, by a node that could have asked another", serve: says("edge-1", "unfed", 0, 10, record.EdgeDead, "edge-1", 100, 200), broken: "P4"},
		{name: "unfed, by a node that has just started", serve: says("edge-1", "unfed", 0, 10, record.EdgeDead, "edge-1", 100, 145)},
		{name: "unfed, when the fleet is full", serve: says("edge-2", "unfed", 0, 0, record.EdgeDead, "edge-1", 100, 200), broken: "P4", evidence: "was fed"},
		{name: "draining, when the fleet is full", serve: says("edge-1", "draining", 0, 0, record.EdgeDrain, "edge-1", 100, 200), broken: "P4"},
		{name: "unfed, with no origin", serve: says("edge-1", "unfed", 0, 10, record.OriginDead, "origin-1", 100, 200)},
		{name: "unavailable, cut off from the room", serve: says("edge-1", "unavailable", 0, 10, record.CallsCut, "edge-1", 100, 200)},
		{name: "or the room from it", serve: says("edge-1", "unavailable", 0, 10, record.CallsCut, "edge-2", 100, 200)},
		{name: "full, cut off from the room", serve: says("edge-1", "full", 0, 10, record.CallsCut, "edge-1", 100, 200), broken: "P4"},
		{name: "unavailable, on the side with room", serve: says("relay-1", "unavailable", 0, 10, record.CallsCut, "edge-1", 100, 200), broken: "P4"},
		{name: "long after the cut", serve: says("edge-1", "unavailable", 0, 10, record.CallsCut, "edge-1", 100, 110), broken: "P4"},
	})
}

func TestAFalseReasonIsFoundAfterManyTrueOnes(t *testing.T) {
	runTrials(t, []trial{{
		name: "the 16th reason in a row", broken: "P4", evidence: `"draining"`,
		serve: func(w *world) {
			w.crowded(0)
			reasons := slices.Concat(slices.Repeat([]string{"full"}, 20), slices.Repeat([]string{"unavailable", "full"}, 7), []string{"draining"})
			g := w.join(100, check.Profile{})
			for i, reason := range reasons {
				g.Refused(when(100+i), check.Request{At: when(100 + i), Door: "edge-1"}, reason, "")
			}
			g.Leave(when(100+len(reasons)), 0, 0)
		},
	}})
}

func TestOnlyAViewerThatHasPlayedIsDueTheSeatsForMovers(t *testing.T) {
	refusedOnLeaving := func(played bool) func(*world) {
		return func(w *world) {
			w.crowded(0)
			g := w.join(140, check.Profile{}).move(140, "edge-2")
			if played {
				g.play(high, 140/groupFrames*groupFrames, 149)
			}
			g.Asking(when(150))
			g.Refused(when(150), check.Request{At: when(150), Door: "edge-1"}, "full", "seats")
			g.Leave(when(151), 0, 0)
		}
	}
	runTrials(t, []trial{
		{name: "it has played", serve: refusedOnLeaving(true), broken: "P4", evidence: "there was room"},
		{name: "its session came to nothing", serve: refusedOnLeaving(false)},
	})
}
