package sender

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// stallAfter is how long a picture must have stood for that to be a stall, from which it may catch up.
	stallAfter = 400 * time.Millisecond
	// Repairs that arrive within sameTrain of each other, which is about one frame's time, end a stall together.
	sameTrain = 35 * time.Millisecond
)

// drift tells a picture that has stalled from one that slides behind, a repair at a time, while it keeps moving.
// A late repair brings the first up to date at once. The second would go on running late, so it skips.
type drift struct {
	late    []delivery   // one for each frame that has just had any: the time of the last, and the lateness of the first
	forgone *media.Frame // the latest that was given up. Older delta frames are later still, so they are given up with it
}

// delivery is when a packet of a frame will reach the viewer, and how far behind the sender.
type delivery struct {
	frame    media.Position
	at       mono.Time
	lateness time.Duration
}

// delivery returns that of a packet which joins the shard's batch now.
func (tx *Sender) delivery(now mono.Time, s *stream, f *media.Frame) delivery {
	transit := tx.link.Transit(tx.shard.batch.Bytes())
	return delivery{f.Position, now.Add(transit), s.frames.Lateness(now, f) + transit}
}

// note takes a packet that is leaving, for the first time or as a repair.
func (d *drift) note(sent delivery) {
	if sent.lateness < lastLive-stallAfter {
		return
	}
	d.late = slices.DeleteFunc(d.late, func(old delivery) bool { return sent.at.Sub(old.at) >= stallAfter })
	if i := slices.IndexFunc(d.late, func(old delivery) bool { return old.frame == sent.frame }); i >= 0 {
		d.late[i].at = sent.at // either packet may be the one that completes it
	} else {
		d.late = append(d.late, sent)
	}
}

// slides reports whether a repair could put the video further behind without a stall before it.
// It could if it is later than an earlier frame that has just arrived. It also could if it misses the train of the last
// such frame, because that releases all the frames up to the repaired one, and those are less late.
func (d *drift) slides(repair delivery) bool {
	var last mono.Time
	for _, sent := range d.late {
		if sent.frame >= repair.frame || repair.at.Sub(sent.at) >= stallAfter {
			continue
		}
		if sent.lateness < repair.lateness {
			return true
		}
		last = max(last, sent.at)
	}
	return last != 0 && repair.at.Sub(last) > sameTrain
}

// forgoes reports whether a frame has been given up for good.
func (d *drift) forgoes(f *media.Frame) bool {
	return d.forgone != nil && (f == d.forgone || !f.Key && f.Publication == d.forgone.Publication && f.Position < d.forgone.Position)
}
