package sim

import "time"

func init() {
	provoke("a-rush-is-seated-beyond-a-policer", crowdRushesAPolicer, seatedLeave, 20, seatedFreeze, longGap)
}

// crowdRushesAPolicer brings nearly twice what an unstated, policed link carries to an idle edge, within 8 s.
func crowdRushesAPolicer(w *world) {
	s := stream{frameRate: 15, bitrates: [...]int{330_000, 740_000, 1_650_000}, keyRatio: 4}
	l, fits := w.statedLink(s, 1, between(w, 45, 80))
	path := queues["a-policer"](w)
	path.Bitrate = l.path.Bitrate
	l.path, l.maxMbit = path, 0
	w.start(l)
	w.arrive(int(1.9*fits(0)), between(w, 5*time.Second, 8*time.Second))
	time.Sleep(7 * time.Second)
	played := w.viewers.where(func(v *watcher) bool { return len(v.frames) > 0 })
	w.expect(played, 0, seatedLeave, func(v *watcher) bool { return v.lostSessionIn(since(v.frames[0].at)) })
	w.keepPicture(played, since(0), freeze)
}
