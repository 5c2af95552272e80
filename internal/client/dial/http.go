package dial

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// maxBody bounds what is read of a response. An answer with sixteen lines is about 15 kB.
const maxBody = 256 << 10

// DefaultClient returns a copy of http.DefaultClient that pings its HTTP/2 connections. All offers to a door share one, and a
// request's timeout does not close it: without pings, a client whose address has changed would send every offer into a dead connection.
func DefaultClient() *http.Client {
	client := *http.DefaultClient
	if transport, ok := cmp.Or(client.Transport, http.DefaultTransport).(*http.Transport); ok {
		transport = transport.Clone()
		// A copy offers HTTP/2 if the original has turned it on by itself, but speaks it only if told to.
		transport.ForceAttemptHTTP2 = transport.ForceAttemptHTTP2 || transport.TLSClientConfig != nil && slices.Contains(transport.TLSClientConfig.NextProtos, "h2")
		transport.IdleConnTimeout = 10 * time.Second // before a door closes it
		transport.HTTP2 = cmp.Or(transport.HTTP2, new(http.HTTP2Config))
		transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = time.Second, 2*time.Second
		if transport.DialContext != nil {
			transport.DialContext = racer{transport.DialContext, net.DefaultResolver.LookupHost}.DialContext
		}
		client.Transport = transport
	}
	return &client
}

// Signaller makes the HTTP requests of WHIP and WHEP. It is safe for concurrent use.
type Signaller struct {
	Client *http.Client // nil means http.DefaultClient
	Token  string       // sent as a bearer token, if set
}

// Grant is an accepted offer. Other servers leave Spillway's own fields empty.
type Grant struct {
	Answer   *Answer
	Location string            // the session's absolute URL
	Node     string            // the edge or origin that holds the session
	Ticket   string            // shown when moving to another edge
	Resume   string            // what a sender gives as resume= when it publishes again
	NotLive  []string          // streams that will start when their sender does
	Keyless  []string          // and those that are live, but will start only at their next keyframe
	Only     signal.StreamList // that the session may add, if its token lists some
	Doors    []string          // base URLs of other front doors
	// MinBitrate is what the pictures' lowest layers take together, in bit/s.
	MinBitrate int
	// Stagger is how much longer than others a viewer should bear its edge's silence, so that they do not all move at once.
	Stagger time.Duration
	// Held is how long the offer was at the door, if that was long.
	Held time.Duration
}

// The reasons that a viewer gives by itself.
const (
	DoorBusy     = "door-busy"
	LinkTooThin  = "link-too-thin"
	NoConnection = "no-connection"
	PacketLoss   = "packet-loss"
)

// RefusedError is a server's refusal of a request, or a viewer's own reason for having no picture.
type RefusedError struct {
	Status     int           // the HTTP status; zero for a viewer's own reason
	Reason     string        // stable, such as "full" or "not-live"; empty if the server gave none
	Limit      string        // what a full edge has run out of: "seats", "joins", "processor", "bitrate", "packets" or "rush"
	Detail     string        // for people
	RetryAfter time.Duration // zero if the server named no time
	Wait       time.Duration // about how long it will take to be admitted, if the server says, as it does beside "queued"
	Doors      []string      // base URLs of other front doors
	LostDoors  []string      // and of some that the fleet has lost, which may be on the other side of a cut
}

func (e *RefusedError) Error() string {
	if e.Status == 0 {
		return e.Reason + ": " + e.Detail
	}
	text := fmt.Sprintf("refused with status %d (%s)", e.Status, cmp.Or(e.Reason, http.StatusText(e.Status)))
	if e.Detail != "" {
		text += fmt.Sprintf(": %q", e.Detail)
	}
	return text
}

// Temporary reports whether the same request may succeed later.
func (e *RefusedError) Temporary() bool {
	return e.RetryAfter > 0 || e.Status == 0 || e.Status >= http.StatusInternalServerError ||
		e.Status == http.StatusConflict || e.Status == http.StatusTooManyRequests
}

// Post sends an offer. A refusal is returned as a *RefusedError.
func (s Signaller) Post(ctx context.Context, endpoint, offer string) (*Grant, error) {
	response, err := s.do(ctx, http.MethodPost, endpoint, "application/sdp", offer)
	if err != nil {
		return nil, err
	}
	grant := &Grant{
		Node:   cmp.Or(response.header.Get("Spillway-Edge"), response.header.Get("Spillway-Origin")),
		Resume: response.header.Get("Spillway-Resume"),
		Ticket: response.header.Get("Spillway-Ticket"),
		Doors:  links(response.header, "alternate"),
	}
	grant.MinBitrate, _ = strconv.Atoi(response.header.Get("Spillway-Min-Bitrate")) // zero if there is none
	grant.Stagger, grant.Held = response.milliseconds("Spillway-Stagger"), response.milliseconds("Spillway-Held")
	if notLive := response.header.Get("Spillway-Not-Live"); notLive != "" {
		grant.NotLive = strings.Split(notLive, ",")
	}
	grant.Only = signal.StreamList(response.header.Get("Spillway-Only"))
	if keyless := response.header.Get("Spillway-Keyless"); keyless != "" {
		grant.Keyless = strings.Split(keyless, ",")
	}
	if location := response.header.Get("Location"); location != "" {
		if absolute, err := response.from.Parse(location); err == nil {
			grant.Location = absolute.String()
		}
	}
	if grant.Answer, err = ParseAnswer(string(response.body)); err != nil {
		return nil, err
	}
	return grant, nil
}

// Leave ends a session. It waits a second at most and reports no failure, since
// a server that misses the request times the session out.
func (s Signaller) Leave(location string, otherDoors ...string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if location != "" {
		usable := Doors{configured: []string{location}}.Usable(otherDoors)
		_, _ = s.doAtAnyDoor(ctx, http.MethodDelete, location, Doors{All: usable}, "", "", http.StatusNotFound)
	}
}

type response struct {
	from   *url.URL // after any redirects
	header http.Header
	body   []byte
}

// milliseconds returns the time in a header, or zero if it has none.
func (r response) milliseconds(header string) time.Duration {
	ms, err := strconv.ParseUint(r.header.Get(header), 10, 16)
	if err != nil {
		return 0
	}
	return time.Duration(ms) * time.Millisecond
}

func (s Signaller) do(ctx context.Context, method, target, contentType, body string) (response, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, strings.NewReader(body))
	if err != nil {
		return response{}, err
	}
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	if method == http.MethodGet {
		request.Header.Set("Accept", "application/json")
	}
	if s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	if s.Client == nil {
		s.Client = http.DefaultClient
	}
	reply, err := s.Client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok { // errors are logged, and a ticket or a session's path is a credential
		failure.URL = request.URL.Scheme + "://" + request.URL.Host
	}
	if err != nil {
		return response{}, err
	}
	defer reply.Body.Close()
	room := bytes.NewBuffer(make([]byte, 0, min(max(reply.ContentLength, 0), maxBody)+bytes.MinRead))
	_, err = room.ReadFrom(io.LimitReader(reply.Body, maxBody))
	content := room.Bytes()
	if err != nil {
		return response{}, fmt.Errorf("reading the reply to %s: %w", method, err)
	}
	if reply.StatusCode >= http.StatusMultipleChoices {
		return response{}, readRefusal(reply, content)
	}
	return response{from: reply.Request.URL, header: reply.Header, body: content}, nil
}

// readRefusal takes the reason from an RFC 9457 body, or else quotes the start of whatever came.
func readRefusal(reply *http.Response, body []byte) *RefusedError {
	const quoted = 200
	var problem struct {
		Reason, Limit, Detail string
		WaitMS                uint32 `json:"wait_ms"`
	}
	if json.Unmarshal(body, &problem) != nil {
		problem.Detail = strings.TrimSpace(string(body[:min(len(body), quoted)]))
	}
	refusal := &RefusedError{Status: reply.StatusCode, Reason: problem.Reason, Limit: problem.Limit, Detail: problem.Detail, Doors: links(reply.Header, "alternate")}
	refusal.LostDoors = links(reply.Header, "related")
	if seconds, err := strconv.ParseUint(reply.Header.Get("Retry-After"), 10, 16); err == nil {
		refusal.RetryAfter = time.Duration(seconds) * time.Second
	}
	// Retry-After counts whole seconds. A crowd that kept to it would come back in bursts, and leave the edges idle between them.
	if refusal.Wait = time.Duration(problem.WaitMS) * time.Millisecond; refusal.Wait > 0 {
		refusal.RetryAfter = min(refusal.RetryAfter, refusal.Wait)
	}
	return refusal
}

// links returns the targets of the links with a relation (RFC 8288).
func links(header http.Header, relation string) []string {
	var doors []string
	for _, value := range header.Values("Link") {
		for _, link := range strings.Split(value, "<")[1:] {
			target, parameters, _ := strings.Cut(link, ">")
			if strings.Contains(strings.ReplaceAll(parameters, `"`, ""), "rel="+relation) {
				doors = append(doors, target)
			}
		}
	}
	return doors
}
