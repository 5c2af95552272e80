package frontdoor

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/screens"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// Holders knows on which token each of a node's sessions runs, so that a revocation can end them.
type Holders struct {
	// These are set before the first session, if the node is an edge.
	Edge    screens.Edge
	Screens *screens.Service

	tokens  token.Verifier
	session func(id string) (Session, bool)

	mu       sync.Mutex
	holdings map[string]holding // by session; some may have ended
	pruneAt  int
	bars     *replica.Set[bar]
}

// holding is what entitles one session.
type holding struct {
	needs   token.Scope       // its action, its broadcast, and a sender's stream
	streams signal.StreamList // that it has or may add
	open    bool              // it may add any
	terms   signal.Terms
	alarm   *time.Timer // for the end of its time
	holder  signal.Holder
	// narrower is the holder of a renewed token that does not cover the session, or zero. The session is about to end.
	narrower signal.Holder
	// revoked is the refusal for which the session was ended, or nil.
	revoked   *signal.Refusal
	revokedAt time.Time
	endsAt    mono.Time // if it has one
	renewal   uint32    // the highest number that the client has given one
	added     int64     // at its first edge, in Unix milliseconds
	spared    bool      // it was here before this edge was told to bar its client, so it is another player's

	// A viewer's next ticket needs these.
	client string // as token.ClientID gives it
	offer  uint64 // the serial number of its offer; zero if it has migrated here, and so has connected
}

// public reports whether a public door admitted the session.
func (h holding) public() bool { return h.holder == signal.Holder{} }

func (h holding) narrowed() bool { return h.narrower != signal.Holder{} }

// owesReason reports whether the session is a sender's that has lately been revoked.
func (h holding) owesReason() bool {
	return h.needs.Action == token.Publish && h.revoked != nil && time.Since(h.revokedAt) < signal.EndingMemory
}

func viewerHolding(request signal.WatchRequest) holding {
	held := holding{needs: token.Scope{Action: token.Watch, Broadcast: request.Broadcast}, holder: request.Holder}
	if held.terms, held.streams, held.open = request.Terms, request.Terms.Streams, request.Open; !request.Open {
		names := make([]string, len(request.Streams))
		for i, wanted := range request.Streams {
			names[i] = wanted.Stream
		}
		held.streams = signal.ListStreams(names)
	}
	return held
}

// NewHolders returns an empty register.
func NewHolders(tokens token.Verifier, session func(id string) (Session, bool)) *Holders {
	return &Holders{tokens: tokens, session: session, holdings: map[string]holding{}, bars: replica.New(barRules)}
}

// add registers a session, or refuses it. The check follows the entry, so a revocation cannot fall between the two.
func (h *Holders) add(session string, held holding) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if b, barred := h.barOn(held); barred && !held.predates(b) {
		return errBarred
	}
	held.added = cmp.Or(held.added, time.Now().UnixMilli())
	if len(h.holdings) >= h.pruneAt {
		maps.DeleteFunc(h.holdings, func(id string, old holding) bool {
			_, lives := h.session(id)
			return !lives && !old.owesReason()
		})
		h.pruneAt = 2*len(h.holdings) + 1
	}
	var err error
	if held.terms.Limit() {
		err = h.bind(session, &held, held.terms)
	}
	if h.holdings[session] = held; held.public() {
		return nil
	}
	return cmp.Or(h.tokens.CheckHolder(held.holder), err)
}

// renew puts a session on another token. A revoked one ends the session, and any other that is refused changes nothing.
func (h *Holders) renew(request renewRequest) error {
	id := request.Session
	session, lives := h.session(id)
	if !lives {
		return errNoSession
	}
	err := h.rebind(request)
	if err != nil && signal.AsRefusal(err).Reason == signal.Revoked {
		h.noteRevoked(id, err)
		session.Close()
	}
	return err
}

// rebind checks the token under the lock, so that a revocation cannot fall between the check and the entry.
func (h *Holders) rebind(request renewRequest) error {
	id, serial, tokens := request.Session, request.Serial, h.tokens
	tokens.Vouched = request.Vouched
	h.mu.Lock()
	defer h.mu.Unlock()
	held, ok := h.holdings[id]
	if !ok || held.public() {
		return nil
	}
	scope, holder, err := tokens.Read(request.Token, held.needs, time.Now())
	repeats := err == nil && holder == cmp.Or(held.narrower, held.holder)
	switch {
	case serial != 0 && serial <= held.renewal && !repeats:
		return signal.Refuse(signal.BadRequest, "nothing was changed, because the session has had a renewal with the serial %d", held.renewal)
	case err != nil:
		return err
	case held.needs.Action == token.Publish:
		if err := scope.Allows(held.needs.Stream); err != nil { // a link that is pasted by mistake must not end a broadcast
			return err
		}
		held.holder = holder
	case scope.Only().Covers(held.streams) && (held.terms.Limit() || !scope.Terms.Limit()): // one that began without terms may have backups that know of none
		if err := h.bind(id, &held, renewedTerms(held.terms, scope)); err != nil {
			return err
		}
		if held.holder, held.narrower = holder, (signal.Holder{}); held.open {
			held.streams = scope.Only()
		}
	default:
		if !held.narrowed() {
			held.endsAt = mono.Now().Add(signal.LongestOverlap)
			time.AfterFunc(signal.LongestOverlap, func() { h.endIfNarrowed(id) })
		}
		held.narrower = holder
	}
	held.renewal = max(serial, held.renewal)
	h.holdings[id] = held
	return nil
}

func (h *Holders) noteRevoked(id string, refusal error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held := h.holdings[id]
	held.revoked, held.revokedAt = signal.AsRefusal(refusal), time.Now()
	h.holdings[id] = held
}

// of returns the zero holding for a session that needs no token.
func (h *Holders) of(id string) holding {
	h.mu.Lock()
	defer h.mu.Unlock()
	if held := h.holdings[id]; !held.public() {
		return held
	}
	return holding{}
}

// endIfNarrowed ends a session whose viewer has had time to replace it by one that its token covers.
func (h *Holders) endIfNarrowed(id string) {
	held := h.of(id)
	if session, lives := h.session(id); lives && held.narrowed() && mono.Now() >= held.endsAt {
		session.Close()
	}
}

// Adopt registers a session that has migrated from another edge, and ends it if its holder is revoked or its terms say so.
func (h *Holders) Adopt(id string, request signal.WatchRequest, inherited signal.Inheritance) {
	request.Terms = inherited.Terms
	held := viewerHolding(request)
	held.client, held.renewal, held.added = token.ClientID(inherited.Fingerprint), inherited.Renewal, inherited.Started
	if _, lives := h.session(id); !lives {
		return
	}
	if refusal := signal.AsRefusal(h.add(id, held)); refusal != nil {
		h.Edge.EndFor(id, refusal.Reason)
	}
}

// Enforce ends the sessions of revoked holders, and returns how many each had.
func (h *Holders) Enforce() map[string]int {
	h.mu.Lock()
	holdings := maps.Clone(h.holdings)
	h.mu.Unlock()
	ended := map[string]int{}
	maps.DeleteFunc(holdings, func(_ string, held holding) bool { return held.public() })
	for id, held := range holdings {
		for _, holder := range []signal.Holder{held.holder, cmp.Or(held.narrower, held.holder)} {
			refusal := h.tokens.CheckHolder(holder)
			if session, lives := h.session(id); lives && refusal != nil {
				h.noteRevoked(id, refusal)
				session.Close()
				ended[holder.String()]++
				break
			}
		}
	}
	return ended
}
