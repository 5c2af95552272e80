package status

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// API is what the addresses of the management API begin with.
const API = "/api/v1"

// clientWithin allows for a survey of a large fleet with many nodes down.
const clientWithin = 15 * time.Second

// Client talks to one node's admin listener, and through it to the fleet.
type Client struct {
	URL   string // http:// may be left out
	Token string
	HTTP  *http.Client // nil for the default

	longer time.Duration // than usual, that a request may take
}

// Self returns the name and state of the listener's own node.
func (c Client) Self(ctx context.Context) (self Readiness, err error) {
	err = c.request(ctx, http.MethodGet, "/healthz", nil, &self)
	return self, err
}

// Fleet returns the fleet view.
func (c Client) Fleet(ctx context.Context) (fleet Fleet, err error) {
	err = c.do(ctx, http.MethodGet, "/fleet", &fleet)
	return fleet, err
}

// DrainRisks returns what draining a node would take off the air, by a view that is gathered anew.
// While the drain would strand stock players, it waits for one of their edges, and fails if the context ends first.
func (c Client) DrainRisks(ctx context.Context, node string) ([]string, error) {
	var stranding error
	for {
		var fleet Fleet
		if err := c.do(ctx, http.MethodGet, "/fleet?anew=true", &fleet); err != nil {
			return nil, cmp.Or(stranding, err)
		}
		stranded := fleet.Stranded(node)
		if stranded == 0 {
			return fleet.DrainRisks(node), nil
		}
		stranding = fmt.Errorf("%d stock players know no other edge that is in service: start one of the edges that have gone again, "+
			"wait for them to leave, or end their sessions by stopping the node", stranded)
		select {
		case <-ctx.Done():
			return nil, stranding
		case <-time.After(time.Second):
		}
	}
}

// Drain tells a node to empty itself, and returns its report. Telling it again does no harm.
func (c Client) Drain(ctx context.Context, node string) (report Node, err error) {
	err = c.do(ctx, http.MethodPost, "/nodes/"+url.PathEscape(node)+"/drain", &report)
	return report, err
}

// Report returns one node's report.
func (c Client) Report(ctx context.Context, node string) (report Node, err error) {
	err = c.do(ctx, http.MethodGet, "/nodes/"+url.PathEscape(node), &report)
	return report, err
}

func (c Client) do(ctx context.Context, method, path string, answer any) error {
	return c.send(ctx, method, path, nil, answer)
}

// send calls the API.
func (c Client) send(ctx context.Context, method, path string, message, answer any) error {
	return c.request(ctx, method, API+path, message, answer)
}

// request makes one with a JSON body, unless the message is nil.
func (c Client) request(ctx context.Context, method, path string, message, answer any) error {
	var body bytes.Buffer
	if message != nil {
		if err := json.NewEncoder(&body).Encode(message); err != nil {
			return err
		}
	}
	base := strings.TrimSuffix(c.URL, "/")
	if strings.HasPrefix(base, ":") {
		base = "localhost" + base
	}
	if !strings.Contains(base, "://") {
		if host, port, err := net.SplitHostPort(base); err == nil {
			base = net.JoinHostPort(host, port) // a node's --admin may have brackets around any host, and a URL may not
		}
		base = "http://" + base
	}
	ctx, cancel := context.WithTimeout(ctx, clientWithin+c.longer)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, base+path, &body)
	if err != nil {
		return err
	}
	request.Close = true // a kept connection would fail the first request after the node has restarted
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		var problem signal.Problem
		isFrontDoor := response.Header.Get("Access-Control-Allow-Origin") != ""
		if isFrontDoor || json.NewDecoder(response.Body).Decode(&problem) != nil {
			return fmt.Errorf("%s answers %s; is it a node's admin listener?", base, response.Status)
		}
		return &signal.Refusal{Reason: problem.Reason, Detail: problem.Detail}
	}
	if answer == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(answer)
}
