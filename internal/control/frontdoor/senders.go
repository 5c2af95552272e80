package frontdoor

import (
	"net/http"
	"sync"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
)

// maxKnownSenders is far above the streams of the largest fleet.
const maxKnownSenders = 1 << 16

// knownSenders are those that a door has admitted. A stock encoder that reconnects says nothing of its last session.
type knownSenders struct {
	mu    sync.Mutex
	known map[knownSender]bool
}

type knownSender struct {
	stream media.StreamID
	holder string
}

func (s *knownSenders) add(sender knownSender) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil || len(s.known) >= maxKnownSenders {
		s.known = map[knownSender]bool{}
	}
	s.known[sender] = true
}

func (s *knownSenders) has(sender knownSender) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known[sender]
}

// identifySender checks a sender's token. One that reconnects is spared the refusal that new holders get at a node which is out of touch.
func (d *Door) identifySender(r *http.Request) (signal.Holder, error) {
	id, tokens := media.StreamID{Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream")}, d.config.Tokens
	tokens.Returning = true
	holder, err := tokens.Check(token.Bearer(r), token.Scope{Action: token.Publish, Broadcast: id.Broadcast, Stream: id.Stream}, time.Now())
	past, _ := signal.ParsePast(r.URL.Query()) // one that is malformed shows nothing
	if err != nil || d.senders.has(knownSender{id, holder.String()}) || token.IsSessionID(tokens.Ring, past.Session) {
		return holder, err
	}
	return holder, d.config.Tokens.Doubt()
}
