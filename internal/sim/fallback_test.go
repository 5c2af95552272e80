package sim

// Viewers on TCP, or without a backup, ask again when their edge fails and overlap two sessions when it drains.
// These schedules hold that to the same limits as their namesakes hold migration.
func init() {
	for name, s := range map[string]schedule{
		"edge-fails":             {edgeFails, 60},
		"hiccup":                 {hiccup, 40},
		"deaf-when-nearly-empty": {deafWhenNearlyEmpty, 20},
		"move-while-catching-up": {moveWhileCatchingUp, 20},
		"drain-with-sound":       {drainWithSound, 40},
		"drain-two":              {drainTwoWithSound, 20},
		"drain-slides":           {drainSlides, 20},
		"drain-slides-in-doubt":  {drainSlidesInDoubt, 20},
		"takeover-drain":         {takeoverDrain, 30},
		"mover-rush":             {moverRush, 2},
		"handshake-rush":         {handshakeRush, 3},
	} {
		schedules["fallback-"+name] = schedule{func(w *world) {
			w.noMigration = true
			s.play(w)
		}, s.seeds}
	}
}
