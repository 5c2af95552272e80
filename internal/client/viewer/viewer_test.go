package viewer

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
)

func within[T int | time.Duration](t *testing.T, what string, got, least, most T) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s: %v, want %v to %v", what, got, least, most)
	}
}

func TestFeedbackIsABrowsers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Second)
		within(w.t, "first frame", w.frames[0].at.Sub(mono.Start), 0, 9*oneWay)
		e := w.edges[0]
		e.feedback, e.checks = nil, 0
		w.run(10 * time.Second)
		within(w.t, "transport-cc reports", len(ofType[*rtcp.TransportLayerCC](e.feedback)), 168, 172)
		within(w.t, "receiver reports", len(ofType[*rtcp.ReceiverReport](e.feedback)), 10, 10)
		within(w.t, "all RTCP", len(e.feedback), 178, 182)
		within(w.t, "checks", e.checks, 4, 4)
		within(w.t, "requests", len(w.requests), 1, 1)
	})
}

func TestLossIsRepaired(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Second)
		e := w.edges[0]
		e.lose = func(number uint16) bool { return number%10 == 0 }
		w.run(5 * time.Second)
		stats := w.viewer.Stats(w.now)
		within(w.t, "frames", len(w.frames), w.live()-3, w.live())
		within(w.t, "repaired", int(stats.Repaired), 24, 25)
		within(w.t, "resends", int(e.repairs), 24, 25)
		within(w.t, "PLIs", len(ofType[*rtcp.PictureLossIndication](e.feedback)), 0, 0)
	})
}

func TestLostStartDrawsPLIsAndNoNACK(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Millisecond)
		e := w.edges[0]
		e.lose = func(number uint16) bool { return number == 1 }
		w.run(2 * time.Second)
		within(w.t, "first frame", w.frames[0].number, group, group)
		within(w.t, "NACKs", len(ofType[*rtcp.TransportLayerNack](e.feedback)), 0, 0)
		within(w.t, "PLIs", len(ofType[*rtcp.PictureLossIndication](e.feedback)), 4, 5)
	})
}

func TestMovesAfterItsCursor(t *testing.T) {
	for name, fault := range map[string]func(*edge){
		"dead":                        func(e *edge) { e.dead = true },
		"unfed, but answering checks": func(e *edge) { e.unfed = true },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.run(1100 * time.Millisecond)
				fault(w.edges[0])
				w.run(oneWay)
				last := w.frames[len(w.frames)-1]
				w.run(3 * time.Second) // the next edge starts with a keyframe that has been shown

				move := w.requests[1]
				within(w.t, "noticed after", move.at.Sub(last.at), watchdog, watchdog)
				if want := "after=" + strconv.Itoa(last.number*frameTicks) + "&ticket=from-edge-0"; move.RawQuery != want {
					w.t.Errorf("asked with %s, want %s", move.RawQuery, want)
				}
				within(w.t, "gap", w.longestGap(), watchdog, time.Second)
				if stats := w.viewer.Stats(w.now); stats.Edge != "edge-1" || !stats.Playing || !slices.Equal(w.left, []string{"edge-0"}) {
					w.t.Errorf("stats %+v, having left %v", stats, w.left)
				}
			})
		})
	}
}

func TestStaysWhenItsEdgeWakes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Second)
		w.edges[0].unfed = true
		w.run(watchdog - oneWay)
		w.edges[0].unfed = false // its packets land between the offer and the answer
		w.run(2 * time.Second)
		if edge := w.viewer.Stats(w.now).Edge; edge != "edge-0" || !slices.Equal(w.left, []string{"edge-1"}) {
			w.t.Errorf("is on %s, having left %v", edge, w.left)
		}
		within(w.t, "frames", len(w.frames), w.live()-1, w.live())
	})
}

func TestBadDoorsCostUnderASecond(t *testing.T) {
	for name, failure := range map[string]error{
		"paused": nil,
		"dead":   errors.New("connection refused"),
		"unfed":  &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: "unfed", RetryAfter: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.door = func(host string) (*dial.Grant, error) {
					if host == "a" {
						return nil, failure
					}
					return w.grant(), nil
				}
				w.run(6 * time.Second)
				within(w.t, "first frame", w.frames[0].at.Sub(mono.Start), 0, 700*time.Millisecond)
				within(w.t, "requests", len(w.requests), 2, 2)
			})
		})
	}
}

func TestEdgeThatDiesWhileConnecting(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Millisecond)
		w.edges[0].dead = true
		w.run(3 * time.Second)
		within(w.t, "first frame", w.frames[0].at.Sub(mono.Start), firstAnswer, 1300*time.Millisecond)
	})
}

func TestTwoEdgesThatAreCutOffLeaveTimeForAThird(t *testing.T) {
	inWorld(t, func(w *world) {
		w.door = func(host string) (*dial.Grant, error) {
			if host != "c" { // the cut-off edges' own doors
				return nil, nil
			}
			grant := w.grant()
			grant.Doors, w.edges[len(w.edges)-1].dead = []string{"http://a", "http://b"}, len(w.edges) <= 2
			return grant, nil
		}
		w.run(6 * time.Second)
		within(w.t, "first frame", w.frames[0].at.Sub(mono.Start), 0, 2600*time.Millisecond)
	})
}

// silentDoors has the viewer learn of eight doors and then lose its edge. Only the given door answers after that.
func (w *world) silentDoors(but string) (lostAt mono.Time) {
	w.door = func(string) (*dial.Grant, error) {
		grant := w.grant()
		for _, host := range "12345678" {
			grant.Doors = append(grant.Doors, "http://"+string(host))
		}
		return grant, nil
	}
	w.run(time.Second)
	w.edges[0].dead = true
	w.door = func(host string) (*dial.Grant, error) {
		if host != but {
			return nil, nil
		}
		return w.grant(), nil
	}
	return w.now
}

func TestAMoverReachesItsSixthDoorInTime(t *testing.T) {
	inWorld(t, func(w *world) {
		w.silentDoors("6")
		w.run(8 * time.Second)
		within(w.t, "longest gap", w.longestGap(), 0, watchdog+2700*time.Millisecond)
	})
}

func TestSilentDoorsAreSoonAskedLessOften(t *testing.T) {
	inWorld(t, func(w *world) {
		lostAt := w.silentDoors("")
		w.run(20 * time.Second)
		later := slices.DeleteFunc(w.requests, func(r request) bool { return r.at.Sub(lostAt) < 4*time.Second })
		within(w.t, "offers in the last 16 s", len(later), 6, 16)
	})
}

func TestRetryAfterHoldsForAllDoors(t *testing.T) {
	inWorld(t, func(w *world) {
		w.door = func(string) (*dial.Grant, error) {
			return nil, &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: "full", RetryAfter: 2 * time.Second}
		}
		w.run(12 * time.Second)
		within(w.t, "requests", len(w.requests), 5, 6)
		for i, r := range w.requests[1:] {
			within(w.t, "wait", r.at.Sub(w.requests[i].at), 2*time.Second, 2600*time.Millisecond)
		}
	})
}

func TestRetryAfterHoldsForAllDoorsOnceThreeAreUnfed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.silentDoors("")
		w.door = func(string) (*dial.Grant, error) {
			return nil, &dial.RefusedError{Status: http.StatusServiceUnavailable, Reason: "unfed", RetryAfter: time.Second}
		}
		w.run(watchdog + time.Second)
		within(w.t, "offers since the first", len(w.requests)-1, 3, 3)
	})
}

func TestBacksOffWhileAllIsDown(t *testing.T) {
	inWorld(t, func(w *world) {
		working := w.door
		w.door = func(string) (*dial.Grant, error) { return nil, errors.New("connection refused") }
		w.run(30 * time.Second)
		within(w.t, "requests", len(w.requests), 15, 30)
		w.door = working
		w.run(2*time.Second + 300*time.Millisecond)
		within(w.t, "frames", len(w.frames), 1, 100)
	})
}

func TestFinalRefusalEndsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		refusal := &dial.RefusedError{Status: http.StatusUnauthorized, Reason: "unauthorized"}
		w.door = func(string) (*dial.Grant, error) { return nil, refusal }
		w.run(5 * time.Second)
		if !errors.Is(w.ended, refusal) || len(w.requests) != 1 {
			w.t.Errorf("ended with %v after %d requests", w.ended, len(w.requests))
		}
	})
}

func TestDrainLosesNoFrame(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(1200 * time.Millisecond)
		cursor := w.live() + 12
		w.edges[0].drainAfter = cursor
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			w.edges[1].from = 2 * group
			return grant, nil
		}
		w.run(700 * time.Millisecond)
		if after := w.requests[1].Query().Get("after"); after != strconv.Itoa(cursor*frameTicks) || len(w.left) != 0 {
			w.t.Errorf("asked for after=%s, having left %v", after, w.left)
		}
		w.run(2 * time.Second)
		within(w.t, "frames", len(w.frames), w.live(), w.live())
		within(w.t, "gap", w.longestGap(), 0, frameTime)
		within(w.t, "sessions left", len(w.left), 1, 1)
		within(w.t, "requests", len(w.requests), 2, 2)
	})
}

func TestADrainLosesNoFrameThatTheNextEdgeOvertakes(t *testing.T) {
	for name, c := range map[string]struct {
		late, lost int
	}{"briefly": {3, 0}, "by more than is worth the wait": {10, 3}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.run(time.Second)
				w.edges[0].late = c.late
				w.run(200 * time.Millisecond)
				w.edges[0].drainAfter = w.live() + 12
				w.door = func(string) (*dial.Grant, error) {
					grant := w.grant()
					w.edges[1].from = 2 * group
					return grant, nil
				}
				w.run(2700 * time.Millisecond)
				within(w.t, "frames lost", w.live()-len(w.frames), c.lost, c.lost)
			})
		})
	}
}

// Asked for what follows the last frame shown, the next edge could replay a keyframe that the old one had sent since.
func TestALineWhoseDrainCursorIsLateResumesAhead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Second)
		shown := w.viewer.cursors[0].timestamp
		if after := w.viewer.resumeAfter(w.now)[0]; after != (cursor{shown + uint32(media.GuessedLead), true}) {
			w.t.Errorf("with the edge still sending, it would ask for %+v after showing %d", after, shown)
		}
		if after := w.viewer.resumeAfter(w.now.Add(watchdog))[0]; after.timestamp != shown {
			w.t.Errorf("with the edge silent, it would ask for %+v after showing %d", after, shown)
		}
	})
}

// The edge counts from the last frame that it sent, which on a slow link is well past the last one shown.
// The next edge may then start at a keyframe between the two cursors, and stamp it as live.
func TestNothingIsShownPastAGuessThatFallsShortOfTheDrainCursor(t *testing.T) {
	for _, short := range []bool{true, false} {
		inWorld(t, func(w *world) {
			w.run(200 * time.Millisecond)
			w.door = func(string) (*dial.Grant, error) { return nil, nil }
			guess := int(w.viewer.resumeAfter(w.now)[0].timestamp) / frameTicks
			if w.edges[0].drainAfter = guess; short {
				w.edges[0].drainAfter += 2
			}
			w.run(time.Second)
			if shown := int(w.viewer.cursors[0].timestamp) / frameTicks; shown < guess || (shown == guess) != short {
				w.t.Errorf("having guessed %d for %d, it showed frame %d", guess, w.edges[0].drainAfter, shown)
			}
		})
	}
}

func TestNothingIsShownPastTheCursorThatASilentEdgeWasLeftWith(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(group*frameTime - frameTime - frameTime/2)
		old, lost := w.edges[0], w.edges[0].number+1
		old.lose, old.burst = func(number uint16) bool { return number == lost }, 1000
		w.run(2 * frameTime)
		old.dead, w.door = true, func(string) (*dial.Grant, error) { return nil, errNoConnection }
		w.run(2 * oneWay)
		shown := len(w.frames)
		w.run(time.Second)
		within(w.t, "frames", len(w.frames), shown, shown)
	})
}

func TestMovesAtOnceWhenTheEdgeSaysGoodbye(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Second)
		closed := w.now
		w.edges[0].close()
		w.run(2 * time.Second)
		within(w.t, "noticed after", w.requests[1].at.Sub(closed), oneWay, 2*oneWay)
	})
}

func TestPacketsThatBeatTheKeysAreReportedAsTheyCame(t *testing.T) {
	inWorld(t, func(w *world) {
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			w.edges[0].slowKeys = 2*frameTime + oneWay
			return grant, nil
		}
		w.run(2 * time.Second)
		var spread time.Duration
		for _, delta := range ofType[*rtcp.TransportLayerCC](w.edges[0].feedback)[0].RecvDeltas[1:] {
			spread += time.Duration(delta.Delta) * time.Microsecond
		}
		within(w.t, "spread of the first report", spread, frameTime, 3*frameTime)
	})
}

func TestABurstOfLossInTheHandshakeIsNoDeadEdge(t *testing.T) {
	for _, lost := range []struct{ first, later int }{{0, 8}, {12, 0}} {
		inWorld(t, func(w *world) {
			w.door = func(string) (*dial.Grant, error) {
				grant := w.grant()
				w.edges[0].deaf, w.edges[0].burst = lost.first, lost.later
				return grant, nil
			}
			w.run(2 * time.Second)
			within(w.t, "requests", len(w.requests), 1, 1)
			within(w.t, "frames", len(w.frames), 1, w.live()+1)
		})
	}
}

func TestFailedHandshakesBackOff(t *testing.T) {
	inWorld(t, func(w *world) {
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			grant.Answer.Fingerprint = "sha-256 00"
			return grant, nil
		}
		w.run(10 * time.Second)
		within(w.t, "requests", len(w.requests), 4, 9)
		within(w.t, "frames", len(w.frames), 0, 0)
	})
}

func TestAnswerWithoutACodecEndsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			grant.Answer.Lines[0].Formats = []dial.Format{{Name: "VP9", PayloadType: 98}}
			return grant, nil
		}
		w.run(time.Second)
		if !errors.Is(w.ended, errNoCodec) || len(w.left) != 1 {
			w.t.Errorf("ended with %v, having left %v", w.ended, w.left)
		}
	})
}

func TestSessionsThatKeepFailingAreNotAskedForInARush(t *testing.T) {
	inWorld(t, func(w *world) {
		for range 60 { // each edge is too busy to be heard for long
			w.run(500 * time.Millisecond)
			w.edges[len(w.edges)-1].dead = true
		}
		within(w.t, "offers in 30 s", len(w.requests), 12, 18)
	})
}

func TestHeartbeatsInCopiesAreAnsweredOnlyAmidMedia(t *testing.T) {
	inWorld(t, func(w *world) {
		w.run(time.Second)
		e := w.edges[0]
		answers := func() int {
			e.feedback = nil
			for range 10 {
				for range 4 {
					e.beat()
				}
				w.run(50 * time.Millisecond)
			}
			return len(ofType[*rtcp.ReceiverReport](e.feedback))
		}
		within(w.t, "reports amid media", answers(), 7, 11)
		e.unfed = true
		w.run(300 * time.Millisecond)
		within(w.t, "reports in a lull", answers(), 1, 3)
	})
}
