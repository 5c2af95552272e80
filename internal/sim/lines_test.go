package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/viewer"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/bulletin"
)

func init() {
	schedules["lines-pause"] = schedule{linesPause, 24}
	schedules["lines-pause-under-faults"] = schedule{linesPauseUnderFaults, 12}
	schedules["lines-added-under-faults"] = schedule{linesAddedUnderFaults, 24}
	schedules["lines-change"] = schedule{linesChange, 24}
}

const (
	// returnsWithin is how soon paused video is back, and toldWithin how soon a choice has taken effect.
	returnsWithin, toldWithin = 500 * time.Millisecond, 300 * time.Millisecond
	// followsWithin is how soon a page has a new stream: its edge's news, its turn, and a keyframe.
	followsWithin = 2*time.Second + 4*time.Second + groupLength
)

var cam = media.StreamID{Broadcast: broadcast, Stream: "cam"}

// seatPages seats viewers that behave as the watch page does.
func (w *world) seatPages(count int, follow bool) audience {
	crowd := w.arrive(count, time.Second)
	for _, v := range crowd {
		v.browser, v.lines, v.follows = true, true, follow
	}
	time.Sleep(between(w, 5*time.Second, 5*time.Second+groupLength))
	w.expect(crowd, 0, "no picture although there is room", func(v *watcher) bool { return !v.watchesAt(now()) })
	return crowd
}

// wish changes what a viewer wants. While its first stream's video is not wanted, it is owed none.
func (v *watcher) wish(change func([]viewer.Wish) []viewer.Wish) {
	v.do(func(at mono.Time) {
		wishes := change(v.core.Target().Wishes())
		must(0, v.core.Want(at, wishes, nil))
		paused := !slices.ContainsFunc(wishes, func(w viewer.Wish) bool { return w.Stream == streamName && !w.Paused })
		if last := len(v.pauses) - 1; last >= 0 && v.pauses[last].to == forever && !paused {
			v.pauses[last].to = now()
		} else if paused && (last < 0 || v.pauses[last].to != forever) {
			v.pauses = append(v.pauses, span{now(), forever})
		}
	})
}

func (v *watcher) pause(paused bool) {
	v.wish(func(wishes []viewer.Wish) []viewer.Wish {
		wishes[0].Paused = paused
		return wishes
	})
}

func (w *world) expectNoVideoWhilePaused(crowd audience) {
	w.expect(crowd, 0, "was sent video while it was paused", func(v *watcher) bool {
		return slices.ContainsFunc(v.pauses, func(p span) bool {
			return p.length() > toldWithin && len(v.framesIn(span{p.from + toldWithin, p.to})) > 0
		})
	})
}

// linesPause has viewers pause for a moment, or for several groups. The sender must not notice.
func linesPause(w *world) {
	w.startMigrating(2, func(l *layout) { l.sound = oneOf(w, true, true, false) })
	crowd := w.seatPages(6, false)
	w.awaitTopLayer(crowd, 3*groupLength)
	time.Sleep(2 * groupLength)
	began, asks := now(), w.sender.lastAsks
	for _, v := range crowd {
		at := time.Duration(0)
		for range 3 {
			at += between(w, time.Second, 3*time.Second)
			w.network.After(at, func() { v.pause(true) })
			at += between(w, 10*time.Millisecond, oneOf(w, time.Second, 6*time.Second))
			w.network.After(at, func() { v.pause(false) })
		}
	}
	for range 60 {
		time.Sleep(500 * time.Millisecond)
		for _, edge := range w.edges {
			if frozen := edge.node.Frozen(); frozen > 0 {
				w.failf("%s counts %d viewers as frozen at %v", edge.name, frozen, now())
			}
		}
	}
	w.expectNoVideoWhilePaused(crowd)
	w.expectMigrations(crowd, began, 0)
	w.awaitTopLayer(crowd, 0)
	if w.keepPicture(crowd, since(began), returnsWithin); w.layout.sound {
		w.expectGaps(crowd, began, returnsWithin, bystanderGap)
	}
	w.expect(crowd, 0, "was given a reason", func(v *watcher) bool { return len(v.setbacks) > 0 })
	if w.sender.lastAsks != asks {
		w.failf("the sender was asked for a keyframe")
	}
	for layer, v := range crowd[:media.MaxLayers] {
		v.wish(func(wishes []viewer.Wish) []viewer.Wish {
			wishes[0].Height = between(w, 90<<layer+1, 180<<layer)
			return wishes
		})
	}
	time.Sleep(groupLength + time.Second)
	w.expect(crowd[:media.MaxLayers], 0, "has another layer than fills its height", func(v *watcher) bool {
		return int(v.frames[len(v.frames)-1].layer) != slices.Index(crowd, v)
	})
}

// linesPauseUnderFaults takes a paused viewer's edge away more often than its indexes could jump, and once more as its video returns.
func linesPauseUnderFaults(w *world) {
	w.startMigrating(3, func(l *layout) { l.doors, l.sound = 1, oneOf(w, true, true, false) })
	crowd := w.seatPages(1, false)
	v := crowd[0]
	w.expectReadableIndexes()
	v.pause(true)
	time.Sleep(between(w, toldWithin, 3*time.Second))
	for range between(w, 1, lease.MaxJumps+2) {
		mend := oneOf(w, w.kill, w.kill, w.drain)(w.edge(v.edgeAt(now())))
		time.Sleep(between(w, time.Second, 6*time.Second))
		mend()
		time.Sleep(between(w, 8*time.Second, 10*time.Second))
	}
	w.expectNoVideoWhilePaused(crowd)
	v.pause(false)
	if oneOf(w, true, false) {
		w.crashSoon(v)
	} else {
		w.await(crowd, returnsWithin, "its video has not returned")
	}
	time.Sleep(time.Second)
	w.expect(crowd, 0, "is not playing", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// playsOther reports whether a viewer has lately had video of a stream that it has added.
func (v *watcher) playsOther(place int) bool {
	frames := v.others[place]
	return len(frames) > 0 && now()-frames[len(frames)-1].at < freeze
}

func (v *watcher) hears(live ...string) bool {
	list, known := v.core.Live()
	return known && slices.EqualFunc(list.Streams, live, func(s bulletin.Stream, name string) bool { return s.Name == name })
}

// linesAddedUnderFaults starts a stream about when an edge fails. Pages on lossy links must hear of it and add it, keep it through another failure, and hear of its end.
func linesAddedUnderFaults(w *world) {
	w.startMigrating(4, func(l *layout) { l.doors, l.viewerPath.Loss = 1, oneOf(w, 0, 0.03) })
	crowd, began := w.seatPages(8, true), now()
	second := w.publishAs(cam, "")
	time.Sleep(between(w, 0, 5*time.Second))
	oneOf(w, w.kill, w.pause, w.drain)(w.edge(crowd[0].edgeAt(now())))
	w.waitOut(crowd, followsWithin+resumeWithin, "has not added the new stream", func(v *watcher) bool { return !v.playsOther(1) })
	time.Sleep(2 * time.Second)
	oneOf(w, w.kill, w.drain)(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(resumeWithin)
	w.expect(crowd, 0, "has lost the new stream", func(v *watcher) bool { return !v.playsOther(1) || !v.hears("cam", "game") })
	w.expect(crowd, 0, "asked again", func(v *watcher) bool { return v.offersIn(since(began)) > 0 })
	second.leave()
	w.waitOut(crowd, resumeWithin, "has not heard of the stream's end", func(v *watcher) bool { return !v.hears("game") })
}

// linesChange has viewers change between two streams, often within one group, while an edge fails.
func linesChange(w *world) {
	w.startMigrating(3, func(l *layout) { l.doors = 1 })
	w.publishAs(cam, "")
	crowd, began := w.seatPages(6, false), now()
	watch := func(v *watcher, streams ...string) {
		v.wish(func([]viewer.Wish) (wishes []viewer.Wish) {
			for _, stream := range streams {
				wishes = append(wishes, viewer.Wish{Stream: stream, Layer: between(w, 0, media.MaxLayers-1)})
			}
			return wishes
		})
	}
	for _, v := range crowd {
		for at := between(w, 0, time.Second); at < 10*time.Second; at += between(w, 50*time.Millisecond, 3*time.Second) {
			w.network.After(at, func() { watch(v, oneOf(w, []string{"game"}, []string{"cam"}, []string{"game", "cam"})...) })
		}
	}
	time.Sleep(between(w, 0, 8*time.Second))
	oneOf(w, w.kill, w.drain)(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(began + 10*time.Second - now())
	for _, v := range crowd {
		watch(v, "cam")
	}
	time.Sleep(resumeWithin)
	w.expect(crowd, 0, "does not have just what it wants", func(v *watcher) bool {
		return !v.playsOther(1) || v.watchesAt(now()) || now()-v.sounds[len(v.sounds)-1].at < freeze
	})
	w.expect(crowd, 0, "asked again", func(v *watcher) bool { return v.offersIn(since(began)) > 0 })
}
