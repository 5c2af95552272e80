package viewer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
)

// burstOf loses so many datagrams in a row, once some have passed.
func burstOf(length, after int) func() bool {
	sent := 0
	return func() bool {
		sent++
		return after < sent && sent <= after+length
	}
}

// prepare has the first edge set up before the viewer reaches it.
func (w *world) prepare(setUp func(*edge)) {
	w.door = func(string) (*dial.Grant, error) {
		grant := w.grant()
		if len(w.edges) == 1 {
			setUp(w.edges[0])
		}
		return grant, nil
	}
}

// Each side sends a check or its answer, two flights, and then feedback or media.
func TestALongBurstAtAnyPointOfSetUpMovesNobody(t *testing.T) {
	const length = 25
	for after := range 3 {
		for way, setUp := range map[string]func(*edge){
			"up":   func(e *edge) { e.up = burstOf(length, after) },
			"down": func(e *edge) { e.down = burstOf(length, after) },
		} {
			t.Run(fmt.Sprint(way, " after ", after), func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.prepare(setUp)
					w.run(2500 * time.Millisecond)
					within(t, "requests", len(w.requests), 1, 1)
					within(t, "frames", len(w.frames), 1, w.live()+1)
				})
			})
		}
	}
}

func TestAnEdgeThatDiesInTheHandshakeIsLeftAfterASecond(t *testing.T) {
	inWorld(t, func(w *world) {
		w.prepare(func(e *edge) { e.up = burstOf(1000, 1) })
		w.run(2 * time.Second)
		const answered = 4 * oneWay // the offer's round trip, and the first check's
		within(t, "the second request", w.requests[1].at.Sub(w.requests[0].at), answered+time.Second, answered+time.Second+5*time.Millisecond)
	})
}

func TestAHandshakeThatWaitsItsTurnSendsNoCopies(t *testing.T) {
	inWorld(t, func(w *world) {
		w.prepare(func(e *edge) { e.slowKeys = 1500 * time.Millisecond })
		w.run(4 * time.Second)
		flights := slices.Sorted(slices.Values(w.edges[0].flights))
		within(t, "copies", len(flights)-len(slices.Compact(flights)), 0, 0)
		within(t, "frames", len(w.frames), 1, w.live()+1)
	})
}

// The edge's own door gave the answer, and is gone with it.
func TestABrowserSeeksAnotherEdgeWhileItsHandshakeIsSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.viewer.config.Options.Browser = true
		w.door = func(string) (*dial.Grant, error) {
			grant := w.grant()
			if len(w.edges) == 1 {
				grant.Doors, w.edges[0].up = []string{"http://b", "http://c"}, burstOf(1000, 1)
			}
			return grant, nil
		}
		w.run(3 * time.Second)
		const due = 4*oneWay + browserSilence - answerTrips*2*oneWay
		within(t, "the second request", w.requests[1].at.Sub(w.requests[0].at), due-5*time.Millisecond, due+5*time.Millisecond)
		if first, second := w.requests[0].Host, w.requests[1].Host; first == second {
			t.Errorf("it asked %s again", first)
		}
		within(t, "requests", len(w.requests), 2, 2)
		within(t, "frames", len(w.frames), 1, w.live()+1)
	})
}
