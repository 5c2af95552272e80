package token_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

const ours, theirs = "the secret of our own cluster", "the secret of another cluster"

var now = time.Date(2030, 1, 1, 20, 0, 0, 0, time.UTC)

// sign returns a token that expires an hour from now.
func sign(secrets string, action token.Action, broadcast string) string {
	return testkit.Must(token.Sign(testkit.Must(secret.Parse(secrets)), token.Scope{Action: action, Broadcast: broadcast}, now.Add(time.Hour)))
}

func verifier(secrets string) token.Verifier {
	return token.Verifier{Ring: testkit.Must(secret.Parse(secrets))}
}

var watchCup = token.Scope{Action: token.Watch, Broadcast: "cup"}

func reason(err error) signal.Reason {
	if err == nil {
		return ""
	}
	return signal.AsRefusal(err).Reason
}

func TestATokenHoldsForOneActionOneBroadcastAndATime(t *testing.T) {
	ring, good := testkit.Must(secret.Parse(ours)), sign(ours, token.Watch, "cup")
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(good, ".")[1] + "."
	for name, c := range map[string]struct {
		token string
		later time.Duration
		want  signal.Reason
	}{
		"good":            {good, 0, ""},
		"any broadcast":   {sign(ours, token.Watch, token.AnyBroadcast), 0, ""},
		"expired":         {good, time.Hour, signal.Unauthorized},
		"missing":         {"", 0, signal.Unauthorized},
		"unsigned":        {unsigned, 0, signal.Unauthorized},
		"with a line end": {good + "\n", 0, signal.Unauthorized},
		"metrics":         {sign(ours, token.Metrics, token.AnyBroadcast), 0, signal.Forbidden},
		"other cluster":   {sign(theirs, token.Watch, "cup"), 0, signal.Unauthorized},
		"a ticket":        {testkit.Must(token.Verifier{Ring: ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: "edge-1"}, token.Ticket{}, now)), 0, signal.Unauthorized},
		"other broadcast": {sign(ours, token.Watch, "cup2"), 0, signal.Forbidden},
		"to publish":      {sign(ours, token.Publish, "cup"), 0, signal.Forbidden},
		"admin":           {sign(ours, token.Admin, token.AnyBroadcast), 0, signal.Forbidden},
	} {
		_, err := verifier(ours).Check(c.token, watchCup, now.Add(c.later))
		if reason(err) != c.want {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

func TestAnySecretOfTheRingVerifies(t *testing.T) {
	if _, err := verifier(theirs+"\n"+ours).Check(sign(ours, token.Watch, "cup"), watchCup, now); err != nil {
		t.Error(err)
	}
}

func TestATicketRemembersAnEdgeThatWasLeftAtOnce(t *testing.T) {
	ring := testkit.Must(secret.Parse(ours))
	for stays, want := range map[[2]time.Duration]string{
		{time.Second, time.Second}: "edge-1",
		{time.Minute, time.Second}: "",
		{time.Second, time.Minute}: "",
	} {
		var ticket token.Ticket
		at := now
		for i, edge := range []string{"edge-1", "edge-2"} {
			text := testkit.Must(token.Verifier{Ring: ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: edge}, ticket, at))
			at = at.Add(stays[i])
			ticket = verifier(ours).ReadTicket(text, "cup", at)
		}
		if ticket.Edge != "edge-2" || ticket.Before != want {
			t.Errorf("after stays of %v the ticket is %+v", stays, ticket)
		}
	}
}

func TestATicketRemembersEveryEdgeOfARunOfBriefStays(t *testing.T) {
	ring := testkit.Must(secret.Parse(ours))
	var ticket token.Ticket
	for _, edge := range []string{"a", "b", "c", "b", "d"} {
		ticket = verifier(ours).ReadTicket(testkit.Must(token.Verifier{Ring: ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: edge}, ticket, now)), "cup", now)
	}
	if got := strings.Join(ticket.Edges(), " "); got != "a c b d" {
		t.Errorf("the ticket names %s", got)
	}
}

func TestATicketHoldsForItsBroadcastOnly(t *testing.T) {
	ring := testkit.Must(secret.Parse(ours))
	ticket := testkit.Must(token.Verifier{Ring: ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: "edge-1"}, token.Ticket{}, now))
	if got := verifier(ours).ReadTicket(ticket, "cup", now).Edge; got != "edge-1" {
		t.Errorf("it names %q", got)
	}
	for name, got := range map[string]token.Ticket{
		"other broadcast": verifier(ours).ReadTicket(ticket, "cup2", now),
		"other cluster":   verifier(theirs).ReadTicket(ticket, "cup", now),
		"next week":       verifier(ours).ReadTicket(ticket, "cup", now.AddDate(0, 0, 7)),
		"a token":         verifier(ours).ReadTicket(sign(ours, token.Watch, "cup"), "cup", now),
	} {
		if got != (token.Ticket{}) {
			t.Errorf("%s: read as %+v", name, got)
		}
	}
}

func TestAViewerCanMoveForAWhileAfterItsTokenExpires(t *testing.T) {
	ring, own, other := testkit.Must(secret.Parse(ours)), sign(ours, token.Watch, "cup"), sign(ours, token.Watch, token.AnyBroadcast)
	move := func(shown, admittedOn string, later time.Duration) signal.Reason {
		at := now.Add(later)
		holder, _ := verifier(ours).Check(admittedOn, watchCup, now) // a public door admits the zero Holder
		ticket := verifier(ours).ReadTicket(testkit.Must(token.Verifier{Ring: ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: "edge-1", Holder: holder}, token.Ticket{}, at)), "cup", at)
		_, _, err := verifier(ours).CheckViewer(shown, ticket, "cup", at)
		return reason(err)
	}
	if got := move(own, own, 2*time.Hour); got != "" {
		t.Errorf("an hour after expiry: %s", got)
	}
	for name, got := range map[string]signal.Reason{
		"a fresh ticket, long after":  move(own, own, 8*time.Hour),
		"another viewer's ticket":     move(own, other, 2*time.Hour),
		"a ticket alone":              move("", own, 0),
		"a ticket from a public door": move("", "", 0),
	} {
		if got != signal.Unauthorized {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

// signOutside signs JSON as it is spelt, as a ticketing site may.
func signOutside(header, claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	text := encode([]byte(header)) + "." + encode([]byte(claims))
	return text + "." + encode(testkit.Must(jwt.SigningMethodHS256.Sign(text, verifier(ours).Ring.Keys(secret.Tokens)[0])))
}

func TestATokenWithAStartCanMove(t *testing.T) {
	v := verifier(ours)
	shown := signOutside(`{"alg":"HS256"}`, fmt.Sprintf(`{"action":"watch","broadcast":"cup","nbf":%d,"exp":%d}`, now.Unix()-60, now.Unix()+60))
	if _, err := v.Check(shown, watchCup, now.Add(-time.Hour)); reason(err) != signal.Unauthorized || !strings.Contains(err.Error(), "not valid yet") {
		t.Errorf("before its start: %v", err)
	}
	ticket := testkit.Must(token.Verifier{Ring: v.Ring}.SignTicket(token.Ticket{Broadcast: "cup", Edge: "edge-1", Holder: testkit.Must(v.Check(shown, watchCup, now))}, token.Ticket{}, now))
	for _, later := range []time.Duration{0, time.Hour} {
		if _, _, err := v.CheckViewer(shown, v.ReadTicket(ticket, "cup", now.Add(later)), "cup", now.Add(later)); err != nil {
			t.Errorf("a move after %v: %v", later, err)
		}
	}
}
