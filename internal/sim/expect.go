package sim

import (
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
)

// expect fails the run if more than the given share of a crowd does something that it should not.
func (w *world) expect(crowd audience, allowed float64, what string, does func(*watcher) bool) {
	found := crowd.where(does)
	if float64(len(found)) <= allowed*float64(len(crowd)) {
		return
	}
	w.failf("%s: %d of %d, such as viewer %d", what, len(found), len(crowd), found[0].id)
	if !slices.Contains(w.examples, found[0]) {
		w.examples = append(w.examples, found[0])
	}
}

// keepPicture expects that 99% of a crowd have had no longer gap than the limit during the span.
func (w *world) keepPicture(crowd audience, during span, limit time.Duration) {
	w.expect(crowd, 0.01, fmt.Sprintf("a gap over %v from %v", limit, during), func(v *watcher) bool { return v.longestGap(during).length() > limit+w.skipped })
}

// keepGoodput expects the frames delivered at the end of an overload to be 90% of the most that were.
// A joiner's cached frames come on top of the live ones, so each viewer counts for no more than the frame rate.
func (w *world) keepGoodput(during span) {
	delivered := func(until time.Duration) (frames int) {
		for _, v := range w.viewers {
			frames += min(len(v.framesIn(span{until - groupLength, until})), int(groupLength/w.layout.stream.interval()))
		}
		return frames
	}
	peak := 0
	for at := during.from; at <= during.to; at += time.Second {
		peak = max(peak, delivered(at))
	}
	if last := delivered(during.to); last < peak*9/10 {
		w.failf("the frames delivered fell from %d to %d a group", peak, last)
	}
}

// expectAdmission expects a newcomer, who comes now, to have a picture within the limit.
func (w *world) expectAdmission(limit time.Duration) {
	newcomer := w.arrive(1, 0)
	w.await(newcomer, limit, fmt.Sprintf("a newcomer is kept out for over %v", limit))
}

// await waits until 99% of a crowd have had a new picture, which must be within the limit.
func (w *world) await(crowd audience, limit time.Duration, what string) {
	began := now()
	w.waitOut(crowd, limit, what, func(v *watcher) bool { return len(v.framesIn(since(began))) == 0 })
}

// awaitTopLayer waits until 99% of a crowd are on the top layer, which must be within the limit.
func (w *world) awaitTopLayer(crowd audience, limit time.Duration) {
	w.waitOut(crowd, limit, "kept below the top layer although there is room", func(v *watcher) bool {
		return !slices.ContainsFunc(v.framesIn(since(now()-freeze)), func(f shown) bool { return f.layer == media.MaxLayers-1 })
	})
}

func (w *world) waitOut(crowd audience, limit time.Duration, what string, waits func(*watcher) bool) {
	for until := now() + limit; now() < until && len(crowd.where(waits)) > 0; {
		time.Sleep(100 * time.Millisecond)
	}
	w.expect(crowd, 0.01, what, waits)
}
