package admission

import (
	"math"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// targetWait is how long an offer should wait for its turn at most. A longer wait shrinks the window.
	targetWait = offerLimit / 2
	// These bound the window for each core. The least keeps a core busy, and the usual one allows for a door on another continent.
	leastWindow, usualWindow = 2, 64
	// The processor is saturated once offers have had to wait for it for saturatedAfter, with no break of reliefAfter.
	// Doors hold a shorter rush, and tell nobody to come back.
	saturatedAfter, reliefAfter = 400 * time.Millisecond, 300 * time.Millisecond
)

// window is how many offers all doors together may have under way at an edge, by its processor.
// It follows the waits that offers have had, and forecasts none. The zero value sets no limit.
type window struct {
	cores int
	size  float64

	waitsFrom, waitsUntil mono.Time // the latest period in which offers had to wait
	served                recentSum // the offers that had their turn in it
}

// noteTurn takes the wait of an offer that had so many others ahead of it.
func (w *window) noteTurn(now mono.Time, ahead int, waited time.Duration, served bool) {
	switch {
	case waited > targetWait:
		w.size = max(min(w.size, float64(ahead+1)*float64(targetWait)/float64(waited)), float64(leastWindow*w.cores))
	case now.Sub(w.waitsUntil) < reliefAfter: // the handshakes of prompt offers are still to come, so it grows by one for each full window
		w.size += 1 / w.size
	case waited <= backlogWait:
		w.size = min(w.size+1, float64(max(usualWindow*w.cores, 2*ahead)))
	}
	if waited > backlogWait {
		if began := now.Add(-waited); began.Sub(w.waitsUntil) > reliefAfter {
			w.waitsFrom, w.served = began, recentSum{float64(ahead), now}
		}
		w.waitsUntil = now
	}
	if served {
		w.served.count(now)
	}
}

func (w *window) saturated(now mono.Time) bool {
	return now.Sub(w.waitsUntil) < reliefAfter && w.waitsUntil.Sub(w.waitsFrom) >= saturatedAfter
}

// rate returns the joins a second of a processor that is saturated.
func (w *window) rate(now mono.Time) float64 {
	return w.served.perSecond(now) / -math.Expm1(-now.Sub(w.waitsFrom).Seconds()/recentSpan.Seconds())
}
