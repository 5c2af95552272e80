package frontdoor

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/screens"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// A request's terms travel beside it, in a call of their own. Only doors of release 0.8.0 renew by another call too.
const (
	watchOnTermsCall rpc.Method[watchOnTerms, placement.Reply] = "watch-on-terms"
	renewOnTermsCall rpc.Method[renewRequest, renewReply]      = "renew-on-terms"
)

type watchOnTerms struct {
	Request signal.WatchRequest
	Terms   signal.Terms
}

// uniqueNow returns the Unix time in nanoseconds. Its last digits are random, since some clocks count only microseconds.
func uniqueNow() int64 { return time.Now().UnixNano() + rand.Int64N(int64(time.Microsecond)) }

// terms returns those of the session that a caller asks for. It stays the screen that its ticket names.
// A new screen is as old as its player says, since those that wait for a broadcast come in any order. A false claim only has it ended first.
func (c *caller) terms() signal.Terms {
	terms := c.scope.Terms
	if terms.Limit() {
		terms.Opened = uniqueNow()
	}
	if terms.Screens > 0 {
		terms.Screen = cmp.Or(c.screen(), terms.Opened-int64(c.waited))
	}
	return terms
}

// screen returns the one that the caller has been, or zero. A ticket that has outlasted its secret names no holder.
// A token for more screens makes it a new one, so that it can come back after it was ended, and gives the account's limit.
func (c *caller) screen() int64 {
	raised := c.ticket.Screens > 0 && c.scope.Terms.Screens > c.ticket.Screens && c.replaces == ""
	if raised || cmp.Or(c.ticket.Holder.Name, c.holder.Name) != c.holder.Name {
		return 0
	}
	return c.ticket.Screen
}

// askToWatch offers a viewer to an edge.
func (d *Door) askToWatch(ctx context.Context, edge string, request signal.WatchRequest) (placement.Reply, error) {
	if !request.Terms.Limit() {
		return watchCall.Call(ctx, d.config.Calls, edge, request)
	}
	return watchOnTermsCall.Call(ctx, d.config.Calls, edge, watchOnTerms{request, request.Terms})
}

// seatScreen is seat for a viewer that may be coming back after its screen was ended. Its last edges know, and are asked while a seat is found.
// If they are silent it is let in, since that is why viewers move. The account's owner then ends it again.
func (d *Door) seatScreen(ctx context.Context, caller *caller, request *signal.WatchRequest) (string, placement.Reply, error) {
	if caller.screen() == 0 || request.Terms.Screens == 0 {
		return d.seat(ctx, caller, request)
	}
	last := slices.DeleteFunc(append(caller.ticket.BackupEdges(), caller.ticket.Edge), d.unheard.has)
	answers := screens.AskIfEnded(context.WithoutCancel(ctx), d.config.Calls, last, playedWithin, request.Terms)
	edge, reply, err := d.seat(ctx, caller, request)
	for range last {
		if answer := <-answers; answer.Err != nil {
			d.unheard.add(answer.Node)
		} else if answer.Reply {
			if err == nil {
				d.abandon(edge, reply.Grant.Session)
			}
			return "", placement.Reply{}, screens.ErrEnded
		}
	}
	return edge, reply, err
}

// renewedTerms returns a session's terms on another token. It stays the same screen, unless it changes its account.
func renewedTerms(old signal.Terms, scope token.Scope) signal.Terms {
	terms := scope.Terms
	if terms.Opened = old.Opened; terms.Screens > 0 {
		if terms.Screen = old.Screen; terms.Account != old.Account {
			terms.Screen = uniqueNow()
		}
	}
	return terms
}

// bind holds a session to its terms, in place of any earlier ones. The lock is held.
func (h *Holders) bind(id string, held *holding, terms signal.Terms) error {
	if err := terms.CheckTime(time.Now()); err != nil {
		return err
	}
	if terms.Screens+held.terms.Screens > 0 {
		if err := h.Screens.Count(id, terms); err != nil {
			return err
		}
	}
	held.terms = terms
	h.setAlarm(id, held)
	return nil
}

// lookAtClockEvery bounds how late a session ends after the wall clock has been stepped, and how long one that has ended keeps its alarm.
const lookAtClockEvery = time.Minute

func (h *Holders) setAlarm(id string, held *holding) {
	if held.alarm != nil {
		held.alarm.Stop()
	}
	if held.terms.Until != 0 {
		held.alarm = time.AfterFunc(min(time.Until(time.Unix(held.terms.Until, 0)), lookAtClockEvery), func() { h.endIfTimeIsUp(id) })
	}
}

func (h *Holders) endIfTimeIsUp(id string) {
	h.mu.Lock()
	held := h.holdings[id]
	over := held.terms.CheckTime(time.Now()) != nil
	if _, lives := h.session(id); lives && !over && held.alarm != nil {
		h.setAlarm(id, &held)
		h.holdings[id] = held
	}
	h.mu.Unlock()
	if over {
		h.Edge.EndFor(id, signal.TimeUp)
	}
}
