package sim

func init() {
	for name, play := range map[string]func(*world){
		"owner-fails": migrateOwnerFails, "drain": migrateDrain, "change-of-sender": migrateChangeOfSender,
		"twins-origin-fails": twinsOriginFails, "thinned-hand-over": thinnedHandOver, "lost-disposable-frames": lostDisposableFrames,
	} {
		schedules["av1-"+name] = schedule{inAV1(play), 2}
	}
}

// inAV1 holds a stream of that codec to all that a schedule asks.
func inAV1(play func(*world)) func(*world) {
	return func(w *world) {
		w.av1 = true
		play(w)
	}
}
