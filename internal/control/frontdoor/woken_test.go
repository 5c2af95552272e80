package frontdoor

import (
	"context"
	"errors"
	"testing"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/transport"
)

type granted struct{ closable }

func (granted) Local() transport.Local { return transport.Local{} }

func TestAWokenEdgeKeepsNoSeatForADoorThatHasStoppedWaiting(t *testing.T) {
	closed := false
	service := SessionService{Holders: NewHolders(token.Verifier{}, func(string) (Session, bool) { return nil, false }), Session: func(string) (Session, bool) { return granted{closable{close: func() { closed = true }}}, true }}
	ctx, stopWaiting := context.WithCancel(t.Context())
	stopWaiting()
	_, err := service.admit(ctx, fleet.Edge, holding{}, func() (signal.Grant, error) { return signal.Grant{Session: "late"}, nil })
	if !errors.Is(err, context.Canceled) || !closed {
		t.Errorf("it says %v, and has closed the session: %v", err, closed)
	}
}

type closable struct {
	Session
	close func()
}

func (c closable) Close() { c.close() }
