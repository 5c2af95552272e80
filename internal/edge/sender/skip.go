package sender

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A hole stops a browser's video until the next keyframe, even if no frame needs what was in it. Empty repairs for all the packets of
// a disposable frame end that. For any other frame they would damage the picture. See journal/disposable-frames.md.

const (
	// skipFrom is the lateness at which a frame whose repair has failed is no longer worth holding up those behind it.
	// On a long path it takes skipTrips round trips to be sure of that.
	skipFrom, skipTrips = 250 * time.Millisecond, 2
	// A viewer does not ask again for the packets that it has, although it needs their empty repairs too. So all go skipRounds times.
	skipRounds = 3
	// skipCost is an empty repair's, which takes a packet but few bytes.
	skipCost = repairCost / 4
	// mostSkips is how many skipped frames are remembered: a quarter of a second's at 60 frames a second.
	mostSkips = 8
)

// skip is a frame that the viewer is being told to go without.
type skip struct {
	frame  *media.Frame
	seq    uint16 // one of its packets
	rounds int    // that are yet to go
	due    mono.Time
}

// skips reports whether a request is to be answered with empty repairs. Repairable says whether it could have a real one.
func (tx *Sender) skips(now mono.Time, s *stream, seq uint16, repairable bool) bool {
	f := s.video.FrameOf(seq)
	// Chromium begins H.265 again only at a keyframe after empty repairs, so only a real one can help it.
	if !tx.takesSkips || f == nil || !f.Disposable || f.Codec == media.H265 || !s.video.HasRTX() || s.video.InHand(f) {
		return false
	}
	if i := slices.IndexFunc(s.skipped, func(k skip) bool { return k.frame == f }); i >= 0 {
		s.skipped[i].rounds = max(s.skipped[i].rounds, 1)
		return true
	}
	failed := s.resent.Within(now, seq, time.Second) && s.frames.Lateness(now, f) >= max(skipFrom, skipTrips*tx.link.RoundTrip())
	if repairable && !failed {
		return false
	}
	s.skipped = append(s.skipped[max(len(s.skipped)+1-mostSkips, 0):], skip{f, seq, skipRounds, now})
	return true
}

// sendSkips gathers the empty repairs that are due. They may overdraw the budget by as much as a new viewer has.
func (tx *Sender) sendSkips(now mono.Time, s *stream) {
	for i := range s.skipped {
		if k := &s.skipped[i]; k.rounds > 0 && now >= k.due {
			if k.rounds, k.due = k.rounds-1, now.Add(copyGap); tx.repairs.budget > -firstRepairs {
				tx.repairs.budget -= repairBudget(tx.shard.batch.Skip(&s.video, k.seq)) * skipCost
			}
		}
	}
	s.skipped = slices.DeleteFunc(s.skipped, func(k skip) bool { return k.rounds == 0 && now.Sub(k.due) > time.Second })
}
