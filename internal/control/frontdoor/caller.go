package frontdoor

import (
	"cmp"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/offer"
)

// caller is what the head of a request says of a viewer.
type caller struct {
	scope    token.Scope
	holder   signal.Holder
	ticket   token.Ticket  // of its last session; zero if it shows none that is good
	played   bool          // it has had a picture, in that session or an earlier one
	stumbled bool          // it says that it has had none
	replaces string        // that session, if the viewer still has it and wants other streams
	prefer   string        // an edge to ask first
	returns  bool          // it says that it has waited for its turn
	waited   time.Duration // since its player began to ask, by its own word
	name     string        // the same for offers that share a token and an address. It only orders those that wait
	came     mono.Time     // when its offer reached the machine
}

// identify checks a viewer's token. A bad ticket is no error: its holder is served as a newcomer.
func (d *Door) identify(r *http.Request, query url.Values) (c caller, err error) {
	broadcast, now := r.PathValue("broadcast"), time.Now()
	c.ticket = d.config.Tokens.ReadTicket(cmp.Or(query.Get("ticket"), query.Get("avoid")), broadcast, now).MigratedTo(query.Get("from"))
	c.played, c.prefer = c.ticket.Edge != "" && query.Get("ticket") != "", query.Get("edge")
	c.returns, c.stumbled = query.Has("turn"), c.ticket.Edge != "" && !c.played
	if waited, err := strconv.ParseUint(query.Get("waited"), 10, 32); err == nil && c.ticket.Screen == 0 {
		c.waited = time.Duration(waited) * time.Millisecond
	}
	if c.played && query.Get("replaces") != "" {
		c.replaces, c.prefer = query.Get("replaces"), c.ticket.Edge
	}
	if !d.config.Public {
		c.scope, c.holder, err = d.config.Tokens.CheckViewer(token.Bearer(r), c.ticket, broadcast, now)
		if d.config.Tokens.Issuer.Keys != nil && time.Since(now) >= notablyHeld {
			intake.Excuse(r) // it has waited for its site's keys, which says nothing of how busy the door is
		}
	}
	return c, err
}

// checkOwner takes a ticket's rights away unless the offer names the certificate that the ticket was issued to.
// The ticket then only says which edges to avoid, and the token must be good by itself.
func (d *Door) checkOwner(r *http.Request, c *caller, sdp string) error {
	if c.ticket.Edge == "" {
		return nil
	}
	if sole, ok := offer.SoleFingerprint(sdp); ok && c.ticket.Client == token.ClientID(sole) {
		return nil // so a crowd that is being refused costs no parsing
	}
	offered, err := offer.ParseViewer(sdp) // as the edge does, so that this is the fingerprint which its handshake checks
	if err != nil || c.ticket.Client == token.ClientID(offered.Remote.Fingerprint) {
		return err
	}
	if c.replaces != "" {
		c.ticket = token.Ticket{} // it is not leaving that edge
	}
	c.played, c.replaces, c.ticket.Screen = false, "", 0
	if d.config.Public {
		return nil
	}
	_, _, err = d.config.Tokens.CheckViewer(token.Bearer(r), token.Ticket{}, r.PathValue("broadcast"), time.Now())
	if refusal := signal.AsRefusal(err); refusal != nil && refusal.Expired {
		refusal.Detail += ", and the ticket was issued to a client with another DTLS certificate"
	}
	return err
}

// moved reports whether the viewer may take one of the seats that are kept for those who have lost theirs.
func (c *caller) moved() bool { return c.played && c.replaces == "" }

// left returns the ticket of the edge that the viewer is leaving, if it is.
func (c *caller) left() token.Ticket {
	if c.replaces != "" {
		return token.Ticket{}
	}
	return c.ticket
}

// comesFrom reports whether the caller's ticket is of edges that are members, or lately were.
func (c *caller) comesFrom(members *fleet.View) bool {
	_, seated := members.Find(c.ticket.Edge)
	_, played := members.Find(c.ticket.Played.Edge)
	return seated && played
}
