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

// liveness is the evidence that a viewer is still there.
type liveness struct {
	feedbacks    int           // the transport-cc reports that it has sent
	reportGap    time.Duration // the usual time between them
	acknowledged mono.Time     // the latest of them
	unanswered   mono.Time     // the first numbered packet that the viewer has not been heard after
	checks       checks
	lost         bool // it has been counted as no longer answering
}

// patience returns how long the viewer is sent media that it does not acknowledge.
func (l *liveness) patience() time.Duration {
	return max(unansweredSilence, unansweredReports*l.reportGap)
}

// noteSilence counts a viewer that has ignored its media for so long against the edge's reach and its path.
func (v *viewer) noteSilence(now mono.Time, ignored time.Duration) {
	if ignored > unansweredDoubt && !v.liveness.lost {
		v.liveness.lost = true
		v.edge.reach.lose(now)
	}
	if v.link.Overdue(now) {
		v.receiver.troubled(now)
	}
}

// givenUp reports whether the viewer has ignored its media for so long that it is sent no more. Silence makes only our own clients move.
// It leaves others nothing to answer, so they are served for as long as that takes nobody's room.
func (v *viewer) givenUp(now mono.Time, ignored time.Duration) bool {
	if ignored <= unansweredDoubt || !v.client.overlaps && v.edge.hasRoomToSpare() {
		return false
	}
	return ignored > v.liveness.patience() || v.edge.reach.doubted(now) || ignored > unansweredAlone && v.edge.reach.unconfirmed()
}

// hasRoomToSpare reports whether the edge has lowered no layer, and could carry a newcomer.
func (e *Edge) hasRoomToSpare() bool {
	return e.control.decided().Lowered == 0 && e.shortWith(e.roster.seated(), 0, false, average) == nil
}

// noteFeedback counts a transport-cc report.
func (v *viewer) noteFeedback(now mono.Time) {
	// A lull in the media moves the mean little. On a roomy link, not every report is read.
	if v.liveness.feedbacks > 0 && !v.link.Roomy(now) {
		v.liveness.reportGap += (min(now.Sub(v.liveness.acknowledged), 2*v.liveness.patience()/unansweredReports) - v.liveness.reportGap) / 4
	}
	v.liveness.feedbacks, v.liveness.acknowledged, v.liveness.lost = v.liveness.feedbacks+1, now, false
}

// ignoredFor returns how long a viewer that acknowledges media has failed to. One that has only offered to
// may have gone just as it began. It has until unansweredLimit, by when it would have checked its consent, unless it is of a kind that answers.
// If nobody else is heard either, it is the edge that was cut off just then, and the viewer must move with the rest.
func (v *viewer) ignoredFor(now, heard mono.Time) time.Duration {
	ignored := now.Sub(v.liveness.unanswered)
	expected := v.liveness.feedbacks >= regularFeedback
	if !expected && v.streams[0].video.Numbered() {
		answers := v.liveness.feedbacks > 0 || v.client.browser || v.client.overlaps
		expected = ignored > unansweredLimit || answers && ignored > unansweredAlone ||
			v.liveness.unanswered.Sub(v.demand.came) < regularWithin && v.edge.reach.doubted(now)
	}
	if !expected || heard >= v.liveness.unanswered {
		return 0
	}
	return ignored
}
