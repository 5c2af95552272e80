package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/source"
)

// LacksSome reports whether the edge has gone for d without one of the viewer's streams.
func (tx *Sender) LacksSome(now mono.Time, d time.Duration) bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.dropped && tx.shared.Source.Lacks(now, s.id, d) {
			return true
		}
	}
	return false
}

// getsSome reports whether a stream arrives of which the viewer is sent something. A still picture's sound is nothing to one without a line for it.
func (tx *Sender) getsSome(now mono.Time) bool {
	for i := range tx.streams {
		s := &tx.streams[i]
		if !s.dropped && tx.shared.Source.Gets(now, s.id) && (s.sound != nil || s.paused || s.served == 0 && !s.soundOnly() || now.Sub(s.served) < source.ArrivesWithin) {
			return true
		}
	}
	return false
}

// FedWithin reports whether the edge has lately been fed, as far as this viewer is concerned.
func (tx *Sender) FedWithin(now mono.Time, d time.Duration) bool {
	return tx.shared.Source.FedWithin(now, d) && (!tx.LacksSome(now, d) || tx.getsSome(now))
}

// LacksOneOfSeveral reports whether the viewer has several streams, and the edge has gone without one of them for too long.
func (tx *Sender) LacksOneOfSeveral(now mono.Time) bool {
	return len(tx.streams) > 1 && tx.LacksSome(now, source.StarvedAfter)
}

// stranded reports whether all that the viewer watches may be on the other side of a cut, where only it can look.
func (tx *Sender) stranded() bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.dropped && !tx.shared.Source.MayBeBeyond(s.id) {
			return false
		}
	}
	return true
}

// Lags returns the ages of the newest frames of the viewer's streams, as a proposal of a hand-over has them.
// With forLack, the session moves for the streams that the edge lacks, so its heir must have fresh frames of those.
func (tx *Sender) Lags(now mono.Time, forLack bool) []time.Duration {
	lags := make([]time.Duration, len(tx.streams))
	for i := range tx.streams {
		if lags[i] = -1; tx.streams[i].dropped {
			continue
		}
		if tx.shared.Source.Gets(now, tx.streams[i].id) {
			lags[i] = tx.shared.Source.Lag(now, tx.streams[i].id)
		} else if forLack && tx.shared.Source.Lacks(now, tx.streams[i].id, 0) {
			lags[i] = 0
		}
	}
	return lags
}
