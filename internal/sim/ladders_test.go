package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
)

func init() { schedules["two-ladders"] = schedule{twoLadders, 10} }

// twoLadders has each viewer on the cheapest codec that it offers, through the loss of an edge, and on the other while that one's encoder is off.
func twoLadders(w *world) {
	w.startMigrating(3, func(l *layout) { l.stream.twoLadders = true })
	crowd := w.arrive(8, time.Second)
	both, dear := crowd[:4], crowd[4:]
	for _, v := range dear {
		v.onlyVP8 = true
	}
	const cheapTop, dearTop = media.MaxLayers - 1, media.VideoTracks - 1
	expectOn := func(crowd audience, layer uint8, after string) {
		time.Sleep(5 * groupLength)
		w.expect(crowd, 0, "is on another layer "+after, func(v *watcher) bool {
			frames := v.framesIn(since(now() - freeze))
			return len(frames) == 0 || frames[len(frames)-1].layer != layer
		})
	}
	expectOn(both, cheapTop, "at first")
	if edge := w.edge(both[0].edgeAt(now())); oneOf(w, true, false) {
		w.kill(edge)
	} else {
		w.drain(edge)
	}
	expectOn(both, cheapTop, "after its edge has gone")
	w.expect(both, 0, "was sent the dearer codec", func(v *watcher) bool {
		return slices.ContainsFunc(v.frames, func(f shown) bool { return f.layer > cheapTop })
	})
	began := now()
	for layer := range media.MaxLayers {
		w.sender.encoders[layer].offTill = began + 6*groupLength
	}
	expectOn(both, dearTop, "while the cheaper codec is off")
	time.Sleep(groupLength)
	expectOn(both, cheapTop, "once that is back")
	expectOn(dear, dearTop, "in the end")
	w.keepPicture(dear, since(began), freeze)
}
