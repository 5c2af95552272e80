package check_test

import (
	"slices"
	"testing"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

// refusedUntil kills edge-1 at frame 100. Its viewer is refused every second, and resumes on edge-2 at the given frame, if that is in the run.
// So many others sit on edge-2, which has 8 seats and 2 more for movers.
func (w *world) refusedUntil(resumed, others int, reason, limit string) (seated []*testViewer) {
	w.fleet.Seats = 8
	delete(w.thresholds, "clean")
	w.kill("edge-1", 100)
	for range others {
		seated = append(seated, w.join(0, check.Profile{}).move(0, "edge-2").play(high, 0, lastFrame))
	}
	g := w.join(0, check.Profile{}).move(0, "edge-1").play(high, 0, 100)
	for at := 106; at < resumed; at += 10 {
		if g.Asking(when(at)); reason != "" {
			g.Refused(when(at), check.Request{At: when(at), Door: "edge-2"}, reason, limit)
		}
	}
	if resumed < lastFrame {
		g.move(resumed, "edge-2").play(high, resumed, lastFrame)
	}
	return seated
}

func TestAReasonKeepsP5OnlyWhileThereIsNoRoom(t *testing.T) {
	saturated := func(reason string, latecomers int) func(*world) {
		return func(w *world) {
			w.refusedUntil(200, 20, reason, "processor")
			w.fleet.Seats = 100
			w.nodes = []record.Node{{Name: "edge-2", Role: "edge", Door: "edge-2", Cores: 1, CPU: slices.Repeat(record.Series{1000}, 30)}}
			for range latecomers {
				w.stay("edge-2", 240, lastFrame)
			}
		}
	}
	// Ten viewers are each sent 200 kbit/s. Their lowest layer would count as 48 kbit/s.
	onALinkOf := func(rate int) func(*world) {
		return func(w *world) {
			for _, g := range w.refusedUntil(lastFrame, 10, "full", "bitrate") {
				for at := range lastFrame {
					g.Carried(when(at), "edge-2", 2452)
				}
			}
			w.fleet.Seats, w.fleet.EdgeRate = 100, rate
		}
	}
	runTrials(t, []trial{
		{name: "every seat is taken", serve: func(w *world) { w.refusedUntil(lastFrame, 10, "full", "seats") }, excused: "P5 no-room"},
		{name: "but nobody says so", serve: func(w *world) { w.refusedUntil(lastFrame, 10, "", "") }, broken: "P4 P5"},
		{
			name: "no edge survives", excused: "P5 no-room",
			serve: func(w *world) { w.refusedUntil(lastFrame, 0, "unavailable", ""); w.kill("edge-2", 100) },
		},
		{name: "seated viewers fill the core", serve: saturated("full", 0), excused: "P5 no-room"},
		{name: "the full core later carries half as many again", serve: saturated("full", 10), broken: "P5", evidence: `10.01s after "kill"`},
		{name: "the door is truly busy", serve: saturated("busy", 10), broken: "P5"},
		{name: "the lowest layers fill the link", serve: onALinkOf(600_000), excused: "P5 no-room"},
		{name: "only higher layers fill it", serve: onALinkOf(2_000_000), broken: "P5"},
		{
			name: "it is told to stay away long after a seat is free", broken: "P5", evidence: "after the surviving edges had room for it",
			serve: func(w *world) {
				w.kill("edge-1", 100)
				delete(w.thresholds, "clean")
				w.stay("edge-2", 0, 120)
				g := w.seat().play(high, 0, 100)
				g.Asking(when(106))
				g.Refused(when(106), check.Request{At: when(106)}, "full", "seats")
			},
		},
	})
}

// stock seats a client that never asks again on edge-1, and plays until frame 150.
func (w *world) stock(p check.Profile, backups ...string) *testViewer {
	p.NeverAsks = true
	g := w.join(0, p).move(0, "edge-1").play(high, 0, 150)
	g.BackedUp(when(0), backups)
	return g
}

func (g *testViewer) migrate(at int, edge string) *testViewer {
	g.session = g.Migrated(when(at), edge)
	return g
}

func TestP5HoldsForACoveredClientThatNeverAsksAgain(t *testing.T) {
	// One client stays dark, and so many others migrate.
	dark := func(others int, p check.Profile, backups []string, faults ...record.Fault) func(*world) {
		return func(w *world) {
			delete(w.thresholds, "clean")
			w.fleet.Edges, w.fleet.Seats, w.faults = 4, 200, faults
			w.kill("edge-1", 150)
			w.stock(p, backups...)
			for range others {
				w.stock(check.Profile{}, "edge-4").migrate(154, "edge-4").play(high, 160, lastFrame)
			}
		}
	}
	fault := func(edge string, from, to int, ends bool) record.Fault {
		return record.Fault{Span: span(from, to), Effect: record.EdgeDead, Nodes: []string{edge}, Count: 1, EndsProcess: ends}
	}
	udp, one, two := check.Profile{}, []string{"edge-2"}, []string{"edge-2", "edge-3"}
	runTrials(t, []trial{
		{name: "its backup does nothing", serve: dark(99, udp, one), broken: "P5"},
		{name: "its second backup survives", serve: dark(99, udp, two, fault("edge-2", 150, 300, true)), broken: "P5"},
		{name: "its backup is made up", serve: dark(99, udp, []string{"nobody"}), broken: "P5"},
		{name: "its backup was paused long ago", serve: dark(99, udp, one, fault("edge-2", 10, 20, false)), broken: "P5"},
		{name: "its backup has restarted", serve: dark(99, udp, one, fault("edge-2", 10, 20, true)), broken: "P5"},
		{name: "its backup dies too", serve: dark(99, udp, one, fault("edge-2", 150, 300, true)), excused: "P5 uncovered"},
		{name: "it is on TCP", serve: dark(99, check.Profile{OverTCP: true}, one), excused: "P5 uncovered"},
		{name: "over 1% have no backup", serve: dark(98, udp, nil), broken: "covered", excused: "P5 uncovered"},
		{name: "an edge lists itself", serve: dark(0, udp, []string{"edge-1"}), broken: "covered", excused: "P5 uncovered"},
		{
			name: "our own clients hide that there are no backups", broken: "covered",
			serve: func(w *world) {
				w.fleet.Migrates = true
				w.kill("edge-1", 150)
				w.seat().play(high, 0, 150).move(156, "edge-2").play(high, 160, lastFrame)
			},
		},
		{name: "over 1% are on TCP", serve: dark(98, check.Profile{OverTCP: true}, one), broken: "covered", excused: "P5 uncovered"},
		{
			name: "every edge dies, and our own clients ask again",
			serve: func(w *world) {
				w.fleet.Migrates, w.fleet.Edges, w.faults = true, 2, []record.Fault{fault("edge-2", 150, 152, true)}
				w.kill("edge-1", 150)
				w.seat().play(high, 0, 150).move(156, "edge-2").play(high, 160, lastFrame)
			},
		},
		{
			name: "a migration passes a stall off as a failover", broken: "P6",
			serve: func(w *world) { w.stock(udp, one...).migrate(179, "edge-2").play(high, 180, lastFrame) },
		},
	})
}

func TestAFailoversAudioGapAndRequestsAreReported(t *testing.T) {
	for resumed, want := range map[int]float64{150: 0, 154: 500, lastFrame: 15_100} {
		w := newWorld()
		w.kill("edge-1", 150)
		w.seat().play(high, 0, 150).move(156, "edge-2").play(high, 160, lastFrame)
		impatient := w.seat().play(high, 0, 150)
		impatient.Asking(when(153))
		impatient.migrate(154, "edge-2").play(high, 160, lastFrame)
		w.seat().play(high, 0, 150).migrate(154, "edge-2").play(high, 160, lastFrame)
		listener := w.stock(check.Profile{}, "edge-2").migrate(154, "edge-2").play(high, 160, lastFrame)
		for n := range lastFrame {
			if n < 150 || n >= resumed {
				listener.Audio(when(n), 0, synth.AppendAudio(nil, synth.Truth{Stream: synth.TagOf(stream), Frame: uint32(n), Sent: when(n)}, 100))
			}
		}
		v := w.judge()
		if gap, asked := figure(t, v, "edge_audio_gap_p99"), figure(t, v, "asked_again"); gap != want || asked != 0.5 {
			t.Errorf("audio back at frame %d: a gap of %v ms, want %v; a share of %v asked, want half", resumed, gap, want, asked)
		}
	}
}

func TestAMigrationNeedsNoKeyframeOnlyIfNothingIsMissing(t *testing.T) {
	handOver := func(jump uint16, next int) func(*world) {
		return func(w *world) {
			w.kill("edge-1", 153)
			g := w.seat().play(high, 0, 153).migrate(153, "edge-2")
			g.sequence += jump
			g.send(next, footage[high][next])
			g.Video(when(153), 0, footage[high][153])
			g.play(high, 154, lastFrame)
		}
	}
	runTrials(t, []trial{
		{name: "the next frame has the next number", serve: handOver(0, 153)},
		{name: "the numbers jump", serve: handOver(9000, 153), broken: "P1 clean"},
		{name: "a frame is repeated", serve: handOver(0, 152), broken: "P1 P2 clean"},
	})
}

func TestAnAbortedHandshakeIsAReasonOnlyIfItsEdgeDiedInIt(t *testing.T) {
	aborted := func(p check.Profile, dead string, connects bool, at int) func(*world) {
		return func(w *world) {
			w.fleet.Edges, w.fleet.Seats = 4, 200
			w.kill(dead, 101)
			g := w.join(100, p)
			g.Admitted(when(100), "edge-1", nil)
			g.BackedUp(when(100), []string{"edge-2"})
			if connects {
				g.Connected(when(101))
			}
			g.Stated(when(at), check.HandshakeAborted)
		}
	}
	stock := check.Profile{NeverAsks: true}
	runTrials(t, []trial{
		{name: "it did", serve: aborted(stock, "edge-1", false, 115), broken: "clean"},
		{name: "another edge died", serve: aborted(stock, "edge-3", false, 115), broken: "P4 clean"},
		{name: "the handshake was over", serve: aborted(stock, "edge-1", true, 115), broken: "P4 clean"},
		{name: "the alert came too late", serve: aborted(stock, "edge-1", false, 131), broken: "P4 clean"},
		{name: "the client could ask again", serve: aborted(check.Profile{}, "edge-1", false, 115), broken: "P4 clean"},
	})
	w := newWorld()
	aborted(stock, "edge-1", false, 115)(w)
	if got := figure(t, w.judge(), "uncovered"); got != 1 {
		t.Errorf("%v viewers count as uncovered, although one never got video", got)
	}
}

func TestANewSessionIsNeedlessUnlessItFollowsASecondFailover(t *testing.T) {
	for name, c := range map[string]struct {
		deaths, movedAt int
		want            float64
	}{"after one": {1, 130, 1}, "after two": {2, 130, 0}, "long after two": {2, 200, 1}} {
		w := newWorld()
		w.fleet.Edges = 4
		w.kill("edge-1", 100)
		g := w.seat().play(high, 0, 100).migrate(104, "edge-2").play(high, 110, 115)
		if c.deaths == 2 {
			w.kill("edge-2", 115)
			g.migrate(119, "edge-3")
		}
		g.play(high, 120, c.movedAt).move(c.movedAt, "edge-4").play(high, c.movedAt+10, lastFrame)
		if got := figure(t, w.judge(), "needless_moves"); got != c.want {
			t.Errorf("%s, %v moves are needless", name, got)
		}
	}
}
