package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/control/secret"
)

const (
	postTimeout = 10 * time.Second
	// longestPause is the longest that a receiver can put events off at a time.
	longestPause = time.Hour
	// maxAnswerBytes of an answer are read, so that its connection can be used again.
	maxAnswerBytes = 4 << 10
)

// Key returns the key with which a receiver checks webhooks, in the form that Standard Webhooks libraries take.
func Key(ring *secret.Ring) string {
	return "whsec_" + base64.StdEncoding.EncodeToString(ring.Keys(secret.Webhooks)[0])
}

// sign returns one signature for each key, so that a receiver can change its key at any time during a rotation of the secret.
func sign(keys [][]byte, id, timestamp string, body []byte) string {
	signatures := make([]string, len(keys))
	for i, key := range keys {
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
		signatures[i] = "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	return strings.Join(signatures, " ")
}

// newClient returns one that follows no redirect, which would turn the POST into a GET and pass for a delivery.
func newClient(machine host.Host) *http.Client {
	return &http.Client{
		Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: postsAtOnce, IdleConnTimeout: postTimeout,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return machine.Dial(ctx, address) },
		},
	}
}

// post makes one attempt. Its error does not have the URL, which may hold a password.
func post(ctx context.Context, client *http.Client, receiver string, ring *secret.Ring, event Payload) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, receiver, bytes.NewReader(body))
	if err != nil {
		return errors.Unwrap(err)
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", event.ID)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", sign(ring.Keys(secret.Webhooks), event.ID, timestamp, body))
	response, err := client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswerBytes) // only the status counts
	if response.StatusCode/100 != 2 {
		return rebuff{response.StatusCode, pauseAfter(response)}
	}
	return nil
}

// rebuff is an answer that is no success.
type rebuff struct {
	status int
	pause  time.Duration // for which the receiver wants no event of any stream
}

func (r rebuff) Error() string {
	text := fmt.Sprintf("the receiver answers %d %s", r.status, http.StatusText(r.status))
	if r.pause > 0 {
		text += fmt.Sprintf(", and gets nothing for %v", r.pause.Round(time.Second))
	}
	return text
}

// isAway reports whether an attempt failed for a cause that cannot lie in its event.
func isAway(outcome error) bool {
	failure, unreached := errors.AsType[*net.OpError](outcome)
	refused, _ := errors.AsType[rebuff](outcome)
	return unreached && failure.Op == "dial" || refused.status == http.StatusServiceUnavailable
}

// pauseAfter heeds Retry-After and 410. Neither stops the events for good, since a proxy that is set up wrongly may have sent it.
func pauseAfter(response *http.Response) time.Duration {
	asked := response.Header.Get("Retry-After")
	if response.StatusCode == http.StatusGone {
		return longestPause
	} else if at, err := http.ParseTime(asked); err == nil {
		return min(time.Until(at), longestPause)
	}
	seconds, _ := strconv.ParseUint(asked, 10, 32) // zero if it is no number, and the largest if it is too large
	return min(time.Duration(seconds)*time.Second, longestPause)
}
