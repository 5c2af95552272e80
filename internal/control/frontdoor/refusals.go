package frontdoor

import (
	"errors"
	"maps"
	"net/http"
	"strings"
	"sync"

	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// tally counts refusals by reason.
type tally struct {
	mu     sync.Mutex
	counts map[signal.Reason]uint64
}

func (t *tally) add(reason signal.Reason) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[signal.Reason]uint64{}
	}
	t.counts[reason]++
}

func (t *tally) read() map[signal.Reason]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := map[signal.Reason]uint64{}
	maps.Copy(counts, t.counts)
	return counts
}

func (d *Door) refuse(w http.ResponseWriter, r *http.Request, err error) {
	refusal := signal.AsRefusal(err)
	if errors.Is(err, token.ErrSignature) && !d.config.HasFleetsSecret() { // a client would take a 401 for the fleet's last word
		refusal = signal.Refuse(signal.Unavailable, "the token is not signed with this door's secret, but the door reaches too few voters to know that its secret is the fleet's")
	}
	refusal = forClient(*refusal)
	// Only a refused offer turns somebody away. A DELETE often comes after its session, or its edge, has gone.
	if r.Method == http.MethodPost && strings.HasPrefix(r.Pattern, "/whip/") {
		d.senderRefusals.add(refusal.Reason)
	} else if r.Method == http.MethodPost && !strings.HasPrefix(r.Pattern, "/messages/") && !strings.Contains(r.Pattern, "/report") && refusal.Reason != signal.NoBetterEdge {
		d.refusals.add(refusal.Reason)
		d.countForBroadcast(r.PathValue("broadcast"), refusal.Reason, err)
	}
	if refusal.Reason.RetryAfter() > 0 {
		var first []string
		if cutOff, ok := errors.AsType[*placement.OutOfReach](err); ok {
			first = cutOff.Nodes
		}
		d.linkOtherDoors(w.Header(), r, first)
	}
	if refusal.Reason == signal.Unavailable && fromViewer(r) {
		d.linkLostDoors(w.Header(), r)
	}
	if refusal.Reason == signal.Unauthorized && r.ContentLength != 0 && r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close") // or the refusal would wait for a stranger's body
	}
	refusal.Write(w)
}

// countForBroadcast leaves out the refusals that a stranger can get for any name at all.
func (d *Door) countForBroadcast(broadcast string, reason signal.Reason, cause error) {
	unchecked := reason == signal.RateLimited || errors.Is(cause, token.ErrSignature) || reason == signal.NotLive && d.config.Public
	counts := reason.RetryAfter() > 0 || reason == signal.Revoked || reason == signal.UnsupportedCodec
	if d.config.Refused != nil && counts && !unchecked && signal.CheckName("broadcast", broadcast) == nil {
		d.config.Refused(broadcast, reason)
	}
}

// forClient gives a refusal the reason that says only what the nodes know. A fleet is not full by an estimate or
// by offers that have yet to connect, and nobody is queued unless an edge admits at its declared rate.
func forClient(refusal signal.Refusal) *signal.Refusal {
	switch {
	case refusal.Limit == signal.Estimate:
		refusal.Reason, refusal.Limit, refusal.Detail = signal.Measuring, "", "an edge is measuring whether its path carries more viewers"
	case refusal.Reserved:
		refusal.Reason, refusal.Detail = signal.Busy, "the room that is left is reserved for offers that have not connected yet"
	case refusal.Limit == signal.Rush, refusal.Reason == signal.Queued && refusal.Limit != "":
		refusal.Reason = signal.Busy
	}
	return &refusal
}

// Refusals returns how many viewers' offers the door has refused, by reason.
func (d *Door) Refusals() map[signal.Reason]uint64 { return d.refusals.read() }

// SenderRefusals returns the same of senders' offers.
func (d *Door) SenderRefusals() map[signal.Reason]uint64 { return d.senderRefusals.read() }
