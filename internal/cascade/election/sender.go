package election

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/splice"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin/keyframe"
)

// state is where a sender stands in its stream's election.
type state uint8

const (
	idle       state = iota // off the air, and no usable packets come
	standby                 // off the air, and able to take over
	bidding                 // off the air, and claiming the stream
	onAir                   // its frames go down the tree, perhaps delayed for a bidder
	yielding                // on air, but holding its frames back, since a bidder has a keyframe to start at
	superseded              // another sender at this origin has gone on air; the next Poll decides what follows
	ended                   // its session is over
)

// Orders are what an origin is to do about a sender.
type Orders struct {
	State       signal.SenderState
	Outranks    bool           // it stands by, but will take over from the sender on air
	Twin        bool           // it stands by, and is a twin of the sender on air
	Wanted      uint8          // bit 1<<layer is set for each layer whose keyframe is wanted
	MayAsk      bool           // it is on air or about to be, so its keyframes are worth asking for
	SavedUntil  mono.Time      // as in keyframe.Gate
	Shared      bool           // another connection may have its encoder, so each request needs a permit
	Trail       time.Duration  // what a takeover by the sender would skip now; zero while it is on air
	NeedsTrail  bool           // it states none and seems to be another encoder, so it displaces no sender, and is closed unless it outranks the one on air
	Taken       media.Position // its frames up to this one are known to have left the origin
	MostWatched bool           // its stream has one of the largest audiences of a fleet with many streams. The tree sets it
	Silent      bool           // the sender is to get no RTCP, so that one which can publish elsewhere does
	End         error          // if set, the session is to be closed. A *signal.Refusal is for the sender to hear
}

// Sender is one sender's session at its origin. It may go on air many times, each as a new publication.
type Sender struct {
	origin  *Senders
	record  *catalog.Record
	contest *contest
	session wire.PublicationID // names it in bids
	rank    signal.Rank
	resumed bool // it is not the sender's first session

	state     state
	arrivals  arrivals          // how its frames come
	candidate *splice.Candidate // which of them may follow what was shown
	standing  standing          // its place among the stream's senders
	campaign  campaign          // while it is off the air
	airing    airing            // while it is on air
	held      []heldFrame       // off the air, from a keyframe that it could start at; on air, those that wait for a bidder

	longestPause atomic.Int64 // of the origin, since the session began
}

// enter changes the sender's state. An ended sender stays so.
func (s *Sender) enter(next state) {
	if s.state != ended {
		s.state = next
	}
}

// Airing reports whether the sender's publication is the one that its origin carries.
func (s *Sender) Airing() bool { return s.state == onAir || s.state == yielding }

func (s *Sender) waiting() bool { return s.state == standby || s.state == bidding }

func (s *Sender) source() *splice.Source { return &s.candidate.Source }

// Name gives the session's name, by which the sender's later sessions will refer to its first. It returns the sender's number.
func (s *Sender) Name(session string) (number int64) {
	if !s.resumed {
		s.source().Sender = senderID(session)
	}
	return s.source().Number
}

// Number returns the sender's place in the order of its stream's senders.
func (s *Sender) Number() int64 { return s.source().Number }

// Paused returns the longest that the origin has stood still since the session began, or a short
// time if it has not. That tells a new session whether its first packets are stale. Any goroutine may call it.
func (s *Sender) Paused(now mono.Time) time.Duration {
	return max(now.Sub(mono.Time(s.origin.tickedAt.Load())), time.Duration(s.longestPause.Load()))
}

// Deliver takes the sender's next frame, whose chain must be whole, and passes it down the tree if the sender is on air. The
// frame's position may count from anywhere, and is changed. Captured is no later than any origin can have had its picture.
func (s *Sender) Deliver(now mono.Time, wall time.Time, frame *media.Frame, captured mono.Time) {
	s.arrivals.note(now, &s.origin.timing, frame, captured)
	f := heldFrame{frame, now, captured, s.candidate.Digest(frame, captured)}
	if s.Airing() {
		s.held = append(s.held, f)
	} else {
		s.holdOffAir(now, f)
		s.dropShown(now)
		s.tryToStart(now, wall)
	}
	s.flush(now)
}

// Poll does what is due, and says what the origin must do. Call it every few milliseconds.
func (s *Sender) Poll(now mono.Time, wall time.Time, sending Sending) Orders {
	s.heed(sending.Choice)
	if end := s.reviewStanding(now, sending); end != nil {
		return Orders{End: end}
	}
	timing := &s.origin.timing
	if s.arrivals.review(now, timing, sending); !s.Airing() {
		if heard := s.arrivals.steadySince != 0 || now.Sub(sending.HeardAt) < timing.Lease; heard && !sending.Behind {
			s.enter(standby)
		} else {
			s.enter(idle)
		}
		s.dropShown(now)
		s.reviseBid(now, sending)
		s.tryToStart(now, wall)
	}
	s.flush(now)

	orders := Orders{State: signal.Starting, Shared: s.sharesEncoder(now), Silent: s.origin.around.Unheard()}
	if s.Airing() {
		orders.State, orders.MayAsk, orders.Wanted = signal.OnAir, now >= s.airing.askFrom, s.Wanted(now)|uint8(keyframe.All&^s.airing.opened)
		orders.Taken, orders.SavedUntil = s.airing.taken, s.origin.feeds.SavedUntil()
		return orders
	}
	if s.campaign.askingSince != 0 && s.isNamed(now) && len(s.held) == 0 && s.nextKeyframeFollows(now) {
		orders.MayAsk, orders.Wanted = true, uint8(keyframe.All)
	}
	outranks, bid := s.priorityOnAir() < s.priority(), s.campaign.bid
	if (s.rank.StandsBy || s.candidate.Aired() && s.contest.Source.Priority < s.rank.Priority) && s.contest.carried(now) && (s.state != bidding || bid.Against != 0) {
		orders.State, orders.Outranks = signal.StandingBy, outranks
		orders.Twin = s.source().Twins != 0 && s.source().Twins == s.contest.Source.Twins
	}
	orders.Trail = s.candidate.Trail()
	orders.NeedsTrail, _ = s.candidate.Unmeasurable()
	return orders
}

// Wanted returns a mask with bit 1<<layer set for each layer whose keyframe viewers want.
func (s *Sender) Wanted(now mono.Time) (layers uint8) {
	for layer := media.TrackID(0); layer < media.VideoTracks && s.Airing(); layer++ {
		if _, stands := s.airing.feed.KeyframeRequest(now, layer); stands {
			layers |= 1 << layer
		}
	}
	return layers
}

// End closes the session, and ends its publication if it is on air.
func (s *Sender) End(now mono.Time) {
	if s.state == ended {
		return
	}
	s.leaveAir(now)
	s.enter(ended)
	s.record.Unpin()
	same := func(other *Sender) bool { return other == s }
	s.origin.all, s.contest.senders = slices.DeleteFunc(s.origin.all, same), slices.DeleteFunc(s.contest.senders, same)
}
