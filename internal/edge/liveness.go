package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// A viewer that used to acknowledge every packet and has stopped is sent nothing
	// more, which makes it move if it can still hear us. Its picture may have stopped at the
	// first loss, so this is part of the 2.5 s that a failover may take. Its seat is then free, and later its session ends.
	unansweredSilence = 1200 * time.Millisecond
	unansweredLimit   = 7 * time.Second
	// One that reports seldom has until so many of its reports are missing, since one burst of loss can take seconds of them.
	unansweredReports = 20
	// If no viewer at all answers, the fault is the edge's, and it waits only this long.
	unansweredDoubt = 500 * time.Millisecond
	// An edge with few viewers cannot tell whose fault it is. They wait unansweredAlone at most, which leaves the rest of 5 s for the move.
	unansweredAlone = 2 * time.Second
	// regularFeedback is how many acknowledgements show that a viewer sends them as a rule. They come within regularWithin of its offer.
	regularFeedback, regularWithin = 3, 3 * time.Second
)

// patience returns how long the viewer is sent media that it does not acknowledge.
func (v *viewer) patience() time.Duration {
	return max(unansweredSilence, unansweredReports*v.reportGap)
}

// givenUp reports whether the viewer has ignored its media for so long that it is sent no more.
func (v *viewer) givenUp(now mono.Time, ignored time.Duration) bool {
	return ignored > v.patience() || ignored > unansweredDoubt && v.edge.reach.doubted(now) || ignored > unansweredAlone && v.edge.reach.unconfirmed()
}

// noteFeedback counts a transport-cc report.
func (v *viewer) noteFeedback(now mono.Time) {
	// A lull in the media moves the mean little. On a roomy link, not every report is read.
	if v.feedbacks > 0 && !v.link.Roomy(now) {
		v.reportGap += (min(now.Sub(v.acknowledged), 2*v.patience()/unansweredReports) - v.reportGap) / 4
	}
	v.feedbacks, v.acknowledged, v.lost = v.feedbacks+1, now, false
}

// ignoredFor returns how long a viewer that acknowledges media has failed to. One that has only offered to
// may have gone just as it began. It has until unansweredLimit, by when it would have checked its consent, unless it is of a kind that answers.
// If nobody else is heard either, it is the edge that was cut off just then, and the viewer must move with the rest.
func (v *viewer) ignoredFor(now, heard mono.Time) time.Duration {
	ignored := now.Sub(v.unanswered)
	expected := v.feedbacks >= regularFeedback
	if !expected && v.streams[0].video.Numbered() {
		answers := v.feedbacks > 0 || v.browser || v.overlaps
		expected = ignored > unansweredLimit || answers && ignored > unansweredAlone ||
			v.unanswered.Sub(v.demand.came) < regularWithin && v.edge.reach.doubted(now)
	}
	if !expected || heard >= v.unanswered {
		return 0
	}
	return ignored
}
