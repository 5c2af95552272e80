package signal

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Reason is the stable, machine-readable cause of a refusal.
type Reason string

// The reasons that a client can be given.
const (
	Full             Reason = "full"
	Queued           Reason = "queued"    // the edges have room, and are admitting others at their full rate
	Measuring        Reason = "measuring" // an edge is held back by an estimate of its path that it has yet to confirm
	Busy             Reason = "busy"      // a node had no time for the request, or its free seats are reserved for offers that may not connect
	Draining         Reason = "draining"
	Unfed            Reason = "unfed"
	Unavailable      Reason = "unavailable"
	NotLive          Reason = "not-live"
	Replaced         Reason = "replaced"
	NeedsTrail       Reason = "needs-trail"    // a standby is another encoder than the sender on air, and has not said how late it may be
	NoBetterEdge     Reason = "no-better-edge" // a viewer whose video has stalled would fare the same elsewhere
	Unauthorized     Reason = "unauthorized"
	Forbidden        Reason = "forbidden"
	Revoked          Reason = "revoked"
	ByOperator       Reason = "by-operator"      // the viewer's last session was ended through the API
	TimeUp           Reason = "time-up"          // the token's until has passed
	TooManyScreens   Reason = "too-many-screens" // newer screens of the viewer's account have taken its place
	BadRequest       Reason = "bad-request"
	BadOffer         Reason = "bad-offer"
	UnsupportedCodec Reason = "unsupported-codec"
	UnsupportedType  Reason = "unsupported-type"
	UnexpectedSDP    Reason = "unexpected-sdp"
	TooLarge         Reason = "too-large"
	NoSession        Reason = "no-session"
	NotFound         Reason = "not-found"
	BadMethod        Reason = "bad-method"
	NeedsETag        Reason = "needs-etag"
	StaleETag        Reason = "stale-etag"
	RateLimited      Reason = "rate-limited"
)

// Limit names what an edge that is Full has run out of.
type Limit string

// The limits of an edge.
const (
	Seats     Limit = "seats"
	Processor Limit = "processor"
	Bitrate   Limit = "bitrate"
	Packets   Limit = "packets"
	Joins     Limit = "joins"
	Rush      Limit = "rush"    // a crowd's requests take what its viewers leave of its path
	Reserve   Limit = "reserve" // the rest of its room is kept for viewers who fail over
	// Estimate is a limit of its path that it has yet to confirm. Only nodes see it: a front door tells the client Measuring.
	Estimate Limit = "estimate"
)

// Refusal is an error that is meant for the client.
type Refusal struct {
	Reason    Reason
	Limit     Limit // beside Full; or beside Queued if the edge admits below its declared rate, so that a front door tells the client Busy
	Reserved  bool  // only beside Full: it takes offers that have yet to connect to reach the limit, so a front door tells the client Busy
	Expired   bool  // only beside Unauthorized: the token was good once
	Early     bool  // only beside Unauthorized: the token will be good later
	Partial   bool  // only beside Unavailable: the edge gets some of the streams, and would take a request that is Partial
	Elsewhere bool  `codec:",omitempty"` // only beside NoSession: the edge backs the session up, so it lives, and a front door asks again
	Detail    string
	Wait      time.Duration // before asking again, if that is longer than the reason's RetryAfter
	Turn      time.Duration // beside Queued: how long those who are ahead will take to be admitted
	Hold      Hold          `codec:",omitempty"` // only nodes see it
}

// RefuseFull returns the refusal of an edge that has reached a limit.
func RefuseFull(limit Limit, detail string) *Refusal {
	return &Refusal{Reason: Full, Limit: limit, Detail: detail}
}

// Refuse returns a refusal whose detail is formatted as by fmt.Sprintf.
func Refuse(reason Reason, format string, args ...any) *Refusal {
	return &Refusal{Reason: reason, Detail: fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return string(r.Reason) + ": " + r.Detail }

// IsRefusal reports whether the error is, or wraps, a refusal.
func IsRefusal(err error) bool {
	_, ok := errors.AsType[*Refusal](err)
	return ok
}

// AsRefusal returns the refusal in an error, or nil for no error. Any other
// error is the server's own failure, which a client can only wait out.
func AsRefusal(err error) *Refusal {
	if refusal, ok := errors.AsType[*Refusal](err); ok || err == nil {
		return refusal
	}
	return Refuse(Unavailable, "%v", err)
}

// Known returns the refusal of another node, or Unavailable in its place if only a later release knows its reason.
// A front door then tries another node, and a client asks again.
func (r *Refusal) Known() *Refusal {
	if r.Reason.status() == 0 {
		return Refuse(Unavailable, "%v", r)
	}
	return r
}

// LacksRoom reports whether the reason says that the edges can take no viewer now, so that every door would say the same.
func (r Reason) LacksRoom() bool { return r == Full || r == Queued || r == Measuring }

// Status returns the HTTP status that goes with the reason.
func (r Reason) Status() int { return cmp.Or(r.status(), http.StatusBadRequest) }

// status is zero for a reason that this release does not know.
func (r Reason) status() int {
	switch r {
	case Full, Queued, Measuring, Busy, Draining, Unfed, Unavailable:
		return http.StatusServiceUnavailable
	case NotLive, Replaced, NeedsTrail, NoBetterEdge:
		return http.StatusConflict
	case Unauthorized:
		return http.StatusUnauthorized
	case Forbidden, Revoked, ByOperator, TimeUp, TooManyScreens:
		return http.StatusForbidden
	case UnsupportedCodec, UnexpectedSDP:
		return http.StatusUnprocessableEntity
	case UnsupportedType:
		return http.StatusUnsupportedMediaType
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case NoSession, NotFound:
		return http.StatusNotFound
	case BadMethod:
		return http.StatusMethodNotAllowed
	case NeedsETag:
		return http.StatusPreconditionRequired
	case StaleETag:
		return http.StatusPreconditionFailed
	case RateLimited:
		return http.StatusTooManyRequests
	case BadRequest, BadOffer:
		return http.StatusBadRequest
	default:
		return 0
	}
}

// LongestRetry is the most that a refused viewer is kept away. It leaves time to be admitted within 10 s of an overload's end.
const LongestRetry = 6 * time.Second

// RetryAfter returns how long to wait before asking again, or zero if waiting does not help.
func (r Reason) RetryAfter() time.Duration {
	switch r {
	case Full, Measuring:
		return 2 * time.Second
	case Queued, Busy, Draining, Unfed, Unavailable, NotLive, RateLimited:
		return time.Second
	default:
		return 0
	}
}
