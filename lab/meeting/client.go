package meeting

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

const retryInterval = 200 * time.Millisecond

// direct uses no proxy. It keeps no connection either, since a fault between two calls may break one unnoticed.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Client is one machine's side of a meeting. Its calls are repeated until the first machine answers or their context ends.
type Client struct {
	Address  string // of the Server, as host:port
	Password string
	Host     string // this machine
}

// Reach waits until every machine has reached the step, and returns the value that each gave, by host.
func (c Client) Reach(ctx context.Context, step string, value float64) (values map[string]float64, err error) {
	reply, err := c.call(ctx, "steps/"+step, fmt.Append(nil, value))
	if err == nil {
		err = json.Unmarshal(reply, &values)
	}
	return values, err
}

// Send stores a file on the first machine.
func (c Client) Send(ctx context.Context, name string, content []byte) error {
	_, err := c.call(ctx, "files/"+name, content)
	return err
}

// Leave says that this machine is done. A cause stops the machines that have yet to start.
func (c Client) Leave(ctx context.Context, cause error) error {
	var text []byte
	if cause != nil {
		text = []byte(cause.Error())
	}
	_, err := c.call(ctx, "leave", text)
	return err
}

func (c Client) call(ctx context.Context, path string, body []byte) ([]byte, error) {
	for {
		status, reply, err := c.post(ctx, path, body)
		if err == nil && status != http.StatusOK {
			return nil, errors.New(string(bytes.TrimSpace(reply)))
		} else if err == nil {
			return reply, nil
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("the first machine does not answer at %s: %w", c.Address, err)
		}
	}
}

func (c Client) post(ctx context.Context, path string, body []byte) (status int, reply []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Address+"/"+c.Host+"/"+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Password)
	response, err := direct.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}
