package tree

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/origin/keyframe"
)

// One encoder may face the gates of several origins. Only the connection that the children name may be asked.
// In a split fleet each side names its own, and the two have nothing in common but the encoder's keyframes.

const (
	// handOverGuard is added to a new holder's first window. The last holder may go on asking for a silence after it was last named.
	handOverGuard = 150 * time.Millisecond
	// Sides that may be apart ask in turns of turnLength, one every turnEvery. A request has the time between them to bring its keyframe to both.
	turnLength, turnEvery = 100 * time.Millisecond, 500 * time.Millisecond
	// With an encoder that is not known to be so quick, only every fifth turn is used. Those are over a window apart.
	slowTurnEvery = 5 * turnEvery
	// A side that has had no picture for so long cannot tell that the other's last turn went unused.
	pictureOverdue = 150 * time.Millisecond
	// A standby's first request needs no turn within a span that its primary keeps clear of: from so long
	// after the primary has lost sight of it, until so long after the primary's lease has run out at the children.
	bidRequestFrom, bidRequestBy = 2600 * time.Millisecond, 3000 * time.Millisecond
)

// askFrom keeps the gates of one encoder's connections from asking within a window of each other.
// The reports that a node reads as it wakes are old, so it waits until they no longer count.
func (p *Publication) askFrom(now mono.Time, s Sending) mono.Time {
	if !p.askable.stands(now) || now.Sub(p.node.tickedAt) > silence {
		return mono.Never
	}
	from := max(p.askable.since.Add(keyframe.Window+handOverGuard), p.node.wokeAt.Add(silence+handOverGuard))
	if !p.missesOther(now) {
		return from
	}
	if p.mutedAt != 0 && !p.knownAlone() {
		from = max(from, p.mutedAt.Add(muteLease+keyframe.Window+handOverGuard))
	}
	if p.aloneBy(now) && now.Sub(p.aloneFrom) > keyframe.Window+handOverGuard { // the other may have been asked until then
		return from
	}
	// The other connection has gone out of sight, and any keyframe may be the answer to its origin's request.
	still := now.Sub(s.HeardAt)
	if !s.Rare && still > pictureOverdue && still < keyframe.Window+turnEvery {
		return mono.Never // the picture has just stopped, and that answer with it
	}
	if !p.live() && now >= p.leaseEnd { // its chain is broken, so its last pause may have hidden a keyframe
		from = max(from, p.pausedAt.Add(keyframe.Window+handOverGuard))
	}
	opens, far := max(p.keyAt, s.KeyAt).Add(keyframe.Window), p.node.farthestChild(now)
	second, every := p.source.second, slowTurnEvery
	if !s.Rare && still <= pictureOverdue && s.AnsweredIn > 0 && s.AnsweredIn <= turnEvery-turnLength {
		every = turnEvery
	}
	switch clearance := min(every, keyframe.Window); {
	case !p.live() && s.AskedAt < p.otherAt && now < p.otherAt.Add(bidRequestBy+far-turnLength):
		return max(from, opens) // viewers have no picture meanwhile
	case !p.live():
		second = p.takesSecond()
	case p.keyAt < p.otherAt.Add(silence) && now > p.otherAt.Add(bidRequestFrom-clearance): // the other has had no keyframe to start at
		from = max(from, p.otherLease.Add(bidRequestBy+2*far+clearance))
	}
	if second {
		opens = opens.Add(every)
	}
	if now >= opens && now.Sub(opens)%(2*every) >= turnLength {
		return mono.Never
	}
	return max(from, opens)
}
