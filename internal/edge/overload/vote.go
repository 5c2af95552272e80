package overload

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// A queue that stands, or overflows, reaches every viewer within standingVote.
	standingVote = time.Second
	// A burst's queue passes so soon that the reports on it often go unread. So a viewer has a few keyframes to meet one.
	burstVote = 3 * group
)

// vote says what over half of the viewers have met, one vote each, whether or not they report. Those who are sent nothing can meet nothing, and have none.
//
// Reports speak for the path only with that backing. They come by the train, so a few viewers may send all that a slot has,
// and what those meet on their own links then looks like a queue that everyone shares.
type vote struct {
	standing bool // a queue, loss or overdue feedback, just now
	bursts   bool // the same, in the last few groups
	many     bool // enough of them have for the bottleneck to count as the edge's
	timed    bool // they report their arrivals, so a limit that they ran into may be kept on what the quickest of them say
}

// countVotes takes the voters for fewViewers at least, and for a quorum where it is asked whether they are many.
func countVotes(now mono.Time, viewers []Viewer, quorum int) vote {
	var playing, standing, bursts, timed int
	for i := range viewers {
		v := &viewers[i]
		if !v.Playing || v.abstains(now) {
			continue
		}
		if playing++; v.Timed {
			timed++
		}
		if since := now.Sub(v.Troubled); v.Troubled != 0 && since < burstVote {
			if bursts++; since < standingVote {
				standing++
			}
		}
	}
	half := max(playing, min(quorum, fewViewers)) / 2
	return vote{standing: standing > half, bursts: bursts > half, many: bursts > quorum/2, timed: timed > playing/2}
}

// abstains reports whether the viewer is sent nothing, and not because of trouble that it has met.
func (v *Viewer) abstains(now mono.Time) bool {
	return v.Quiet && (v.Troubled == 0 || now.Sub(v.Troubled) >= burstVote)
}

// Lossy reports whether a share of packets lost is more than noise.
func Lossy(loss float64) bool { return loss >= leastLoss }
