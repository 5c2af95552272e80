package sim

import "time"

func init() {
	schedules["drain-two"] = schedule{drainTwoWithSound, 20}
	schedules["drain-slides"] = schedule{drainSlides, 20}
	schedules["drain-slides-in-doubt"] = schedule{drainSlidesInDoubt, 40}
}

// drainSlides drains an edge under a silent stream of few frames, whose next is often the keyframe at which the edge stops.
func drainSlides(w *world) {
	w.startSlides(1, 2)
	w.drainUnderSlides()
}

// drainSlidesInDoubt does so for a stream that began after an origin and an edge had fallen silent, so that no cursor is believed.
func drainSlidesInDoubt(w *world) {
	w.startSlides(2, 3)
	time.Sleep(3 * time.Second)
	w.sender.leave()
	w.pause(w.origins[1])
	w.pause(w.edges[2])
	time.Sleep(40 * time.Second)
	w.sender = w.publish("?origin=origin-1")
	time.Sleep(5 * time.Second)
	w.drainUnderSlides()
}

func (w *world) startSlides(origins, edges int) {
	l, _ := w.smallLayout(seats, edges)
	l.origins, l.stream.frameRate, l.thinning, l.deaf = origins, between(w, 1, 2), 1, true
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 60*time.Millisecond), 0
	w.start(l)
}

func (w *world) drainUnderSlides() {
	w.layout.sound = true // our clients always offer a line for it
	crowd := w.seat(4, 1)
	time.Sleep(between(w, 3*time.Second, 5*time.Second))
	began := now()
	w.drain(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(8 * time.Second)
	w.expectMovingPicture(crowd, began, 3*time.Second)
}

// drainWithSound drains an edge under a picture that moves or stands still, on loss-free paths of any length.
func drainWithSound(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.sound, l.thinning = true, 1
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 110*time.Millisecond), 0
	w.start(l)
	crowd := w.seat(4, 1)
	time.Sleep(between(w, 3*time.Second, 5*time.Second))
	if still := oneOf(w, 0, 1200*time.Millisecond, 2*time.Second); still > 0 {
		w.step("the picture stands for %v", still)
		for layer := range w.sender.encoders {
			w.sender.encoders[layer].offTill = now() + still
		}
		time.Sleep(between(w, 0, still/2))
	}
	began, edge := now(), w.edge(crowd[0].edgeAt(now()))
	w.drain(edge)
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "still at the drained edge", func(v *watcher) bool { return v.edgeAt(now()) == edge.name })
	w.expectUnbrokenSound(crowd, began)
}

// drainTwoWithSound drains an edge, and then the one that a viewer is moving to, mostly before its keyframe has come there.
func drainTwoWithSound(w *world) {
	crowd := w.seatListeners()
	began, first := now(), crowd[0].edgeAt(now())
	w.drain(w.edge(first))
	for crowd[0].edgeAt(now()) == first && now() < began+3*time.Second {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(between(w, 0, 1500*time.Millisecond))
	w.drain(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(8 * time.Second)
	w.expect(crowd, 0, "still at a drained edge", func(v *watcher) bool { return w.edge(v.edgeAt(now())).down })
	w.expectMovingPicture(crowd, began, 1500*time.Millisecond) // two joins, one behind the other
	w.expectUnbrokenSound(crowd, began)
}

// seatListeners starts three edges, and a few viewers with sound on loss-free paths.
func (w *world) seatListeners() audience {
	l, _ := w.smallLayout(seats, 3)
	l.sound, l.thinning = true, 1
	l.viewerPath.Delay, l.viewerPath.Loss = between(w, 5*time.Millisecond, 60*time.Millisecond), 0
	w.start(l)
	crowd := w.seat(4, 1)
	time.Sleep(between(w, 3*time.Second, 5*time.Second))
	return crowd
}

func (w *world) expectMovingPicture(crowd audience, began, longest time.Duration) {
	w.expect(crowd, 0, "the picture stood", func(v *watcher) bool {
		for i, f := range v.frames[1:] {
			if last := v.frames[i]; f.at > began && f.at-last.at > longest {
				w.step("viewer %d saw %+v after %+v", v.id, f, last)
				return true
			}
		}
		return now()-v.frames[len(v.frames)-1].at > longest
	})
}

func (w *world) expectUnbrokenSound(crowd audience, began time.Duration) {
	w.expect(crowd, 0, "the sound was broken", func(v *watcher) bool {
		for i, s := range v.sounds[1:] {
			if last := v.sounds[i]; s.at > began && (s.number != last.number+1 || s.at-last.at > 200*time.Millisecond) {
				w.step("viewer %d heard %+v after %+v", v.id, s, last)
				return true
			}
		}
		return now()-v.sounds[len(v.sounds)-1].at > 200*time.Millisecond
	})
}
