package frontdoor

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/control/screens"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

type endingEdge struct {
	screens.Edge
	ended map[string]signal.Reason
}

func (e endingEdge) EndFor(id string, reason signal.Reason) { e.ended[id] = reason }

// The players of one page share a certificate, and an operator has ended one of them.
func TestABarEndsOnlyTheMigratingSessionsThatBeganAfterIt(t *testing.T) {
	edge := endingEdge{ended: map[string]signal.Reason{}}
	h := NewHolders(token.Verifier{}, func(string) (Session, bool) { return nil, true })
	h.Edge = edge
	const fingerprint = "sha-256 AB:CD"
	h.Bar("cup", token.ClientID(fingerprint))
	for id, started := range map[string]int64{"earlier": time.Now().Add(-time.Minute).UnixMilli(), "later": time.Now().UnixMilli(), "unknown": 0} {
		h.Adopt(id, signal.WatchRequest{Broadcast: "cup"}, signal.Inheritance{Fingerprint: fingerprint, Started: started})
	}
	h.endBarred()
	if len(edge.ended) != 2 || edge.ended["later"] != signal.ByOperator || edge.ended["unknown"] != signal.ByOperator {
		t.Errorf("it has ended %v", edge.ended)
	}
}
