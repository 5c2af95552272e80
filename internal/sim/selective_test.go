package sim

// These schedules run again in a fleet whose edges fetch a stream only once a viewer, or a session that they back up, needs it.
func init() {
	for _, name := range []string{"calm", "fill", "edge-fails", "all-edges-killed", "tree-fails", "medley", "migrate-owner-fails", "migrate-change-of-sender", "migrate-drain", "migrate-rolling-restart", "split", "split-newcomers", "split-restart", "split-drain", "twin-leaves", "twins-origin-fails", "random-elections"} {
		schedules["selective-"+name] = schedule{func(w *world) {
			w.selective = true
			schedules[name].play(w)
		}, 5}
	}
}
