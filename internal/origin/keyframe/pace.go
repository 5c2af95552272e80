package keyframe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// rareAfter is the longest gap between pictures that is no pause.
const rareAfter = 250 * time.Millisecond

// pace follows a sender whose pictures are rare, as a still screen's are. Its zero value is one whose pictures flow.
type pace struct {
	pause   time.Duration // before the latest picture
	usual   time.Duration // the shorter of the last two, since one alone may be an outage
	endedAt mono.Time
}

// picture takes the times of two packets of video in a row.
func (p *pace) picture(last, now mono.Time) {
	switch gap := now.Sub(last); {
	case last != 0 && gap > rareAfter:
		*p = pace{pause: gap, usual: min(gap, p.pause), endedAt: now}
	case now.Sub(p.endedAt) > senderSilence:
		*p = pace{}
	}
}
