package edge

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// stallAfter is how long a picture must have stood for that to be a stall, from which it may catch up.
const stallAfter = 400 * time.Millisecond

// drift tells a picture that has stalled from one that slides behind, a repair at a time, while it keeps moving.
// A late repair brings the first up to date at once. The second would go on running late, so it skips.
type drift struct {
	late    []delivery   // one for each frame that has just had any: the time of the last, and the lateness of the first
	forgone *media.Frame // the latest that was given up for it
}

// delivery is when a packet of a frame will reach the viewer, and how far behind the sender.
type delivery struct {
	frame    media.Position
	at       mono.Time
	lateness time.Duration
}

// delivery returns that of a packet which joins the shard's batch now.
func (v *viewer) delivery(now mono.Time, s *stream, f *media.Frame) delivery {
	transit := v.link.Transit(v.shard.batch.Bytes())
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

// slides reports whether a repair would follow an earlier frame without a stall, and be later still.
func (d *drift) slides(repair delivery) bool {
	return slices.ContainsFunc(d.late, func(sent delivery) bool {
		return sent.frame < repair.frame && repair.at.Sub(sent.at) < stallAfter && sent.lateness < repair.lateness
	})
}
