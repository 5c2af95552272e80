package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
	"spillway.example/spillway/lab/link"
)

// The new timeline begins a little behind the viewers' cursors, or a little ahead, so they look like cursors on it.
func TestMoverFromATimelineJustAheadHasAPictureInTime(t *testing.T) {
	eachSeed(t, 300, func(w *world) {
		e, limit := thin, 3*time.Second
		e.deaf = w.seed%2 == 0
		if w.seed%4 == 1 {
			// A keyframe that another viewer asked for may fall just before a cursor that could be a drain's.
			e.keyInterval, limit = time.Hour, media.GuessedLead.Duration()+keyframe.Window+3*e.interval
		}
		w.playing(small, e)
		w.addViewers()
		w.run(time.Second)
		skew := -w.upTo(9 * time.Second)
		for _, h := range w.hosts {
			h.skew = skew
			h.start()
		}
		for _, v := range w.viewers {
			v.absent = true
			w.after(time.Second+w.upTo(3*time.Second), func() {
				asked := w.now
				v.absent = false
				w.after(limit, func() { w.require(v.arrivedAt > asked, "no picture in %v, with clocks %v behind", limit, -skew) })
			})
		}
		w.run(8 * time.Second)
	})
}

// A drain's cursor lies ahead of live too. Taken for one from a lost timeline, it would bring frames twice.
func TestHandOverIsNeverTakenForALostTimeline(t *testing.T) {
	eachSeed(t, *schedules/8, func(w *world) {
		w.every(100*time.Millisecond, func() {
			if len(w.viewers) > 0 {
				w.tryHandOver(pick(w, w.viewers), pick(w, w.edges))
			}
		})
		w.randomSchedule(w.fewRelays, w.delayingFault)
	})
}

// tryHandOver checks where another edge would take a viewer over, if the viewer could get there in no time.
func (w *world) tryHandOver(v *viewer, next *host) {
	old, store := v.cursor, next.sink
	old.Follow()
	after, playing := old.HandOver()
	if !playing || !v.edge.running() || next.node == nil {
		return
	}
	cursor := cache.NewCursor(w.now, &store.Store, v.stream, new(uint32(after)))
	giveUp := w.now.Add(3 * time.Second)
	var look func()
	look = func() {
		cursor.Follow()
		frame, stamp := cursor.Next(w.now)
		if frame != nil {
			shifted := stamp-frame.Position > 60*media.Second
			w.require(frame.Position > after && !shifted, "%s began at %d, stamped %d, for the cursor %d", next.Name, frame.Position, stamp, after)
		} else if w.now < giveUp {
			w.after(10*time.Millisecond, look)
		}
	}
	look()
}

// delayingFault makes an edge fall behind the others, and leaves the timeline as it is.
func (w *world) delayingFault() (heal func()) {
	h := pick(w, w.hosts)
	if h.Tier == topology.Origin {
		h = pick(w, w.edges)
	}
	switch w.random.IntN(6) {
	case 0:
		h.kill()
		return h.start
	case 1:
		h.paused = h.node != nil
		return h.wake
	case 2:
		w.impairAll(h, link.Settings{Cut: pick(w, []link.Direction{link.Up, link.Down, link.Both})})
	case 3:
		w.impairAll(h, link.Settings{Jitter: w.upTo(300 * time.Millisecond)})
	case 4:
		return w.delayOneWay(h)
	default:
		w.impairAll(h, harsh)
	}
	return func() { w.impairAll(h, link.Settings{}) }
}
