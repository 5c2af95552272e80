package frontdoor

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/token"
)

type renewRequest struct {
	Session string
	Token   string
	Serial  uint32 // the client's number for it, or zero
	Vouched bool   `codec:",omitempty"` // as in token.Verifier
}

type renewReply struct {
	// Ticket lacks the session's edges, which the door knows. It is nil for a sender, and for a viewer that needed no token.
	Ticket *token.Ticket `codec:",omitempty"`
}

// renewToken puts the session on the request's token. The node that holds the session checks it, since only that knows what it must allow.
// A viewer gets a new ticket, because its last one falls with the old token.
func (d *Door) renewToken(w http.ResponseWriter, r *http.Request, serial uint32) error {
	vouched, err := d.config.Tokens.Vouch(token.Bearer(r), time.Now())
	if err != nil {
		return err
	}
	reply, err := callToChange(d, r, renewCall, renewRequest{Session: r.PathValue("session"), Token: token.Bearer(r), Serial: serial, Vouched: vouched})
	if err != nil {
		return err
	}
	if ticket := reply.Ticket; ticket != nil {
		edges := strings.Split(r.PathValue("node"), holderSeparator)
		ticket.Edge, ticket.Backups = edges[0], strings.Join(edges[1:], ",")
		signed, err := d.config.Tokens.SignTicket(*ticket, token.Ticket{}, time.Now())
		if err != nil {
			return err
		}
		w.Header().Set("Spillway-Ticket", signed)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// renew changes the session's holding, and then tells the edge or the origin. If another renewal comes between the two, it tells them again.
func (d SessionService) renew(ctx context.Context, request renewRequest) (reply renewReply, err error) {
	id := request.Session
	if err = d.Holders.renew(request); err != nil {
		return reply, err
	}
	for told, held := (holding{}), d.Holders.of(id); err == nil && held != told; told, held = held, d.Holders.of(id) {
		switch held.needs.Action {
		case token.Publish:
			d.Origin.Renew(id, held.holder)
		case token.Watch:
			reply.Ticket, err = d.ticket(held), d.Edge.Renew(ctx, id, held.holder, held.terms, held.renewal, held.narrowed())
		default: // it has ended
		}
	}
	return reply, err
}

func (d SessionService) ticket(held holding) *token.Ticket {
	ticket := &token.Ticket{Broadcast: held.needs.Broadcast, Holder: cmp.Or(held.narrower, held.holder), Client: held.client, Screen: held.terms.Screen, Screens: held.terms.Screens}
	if held.offer != 0 {
		ticket.Played = token.Stay{Edge: d.Name, Serial: held.offer}
	}
	return ticket
}
