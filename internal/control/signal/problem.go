package signal

import (
	"encoding/json"
	"net/http"
	"strconv"
)

// Problem is a refusal as an RFC 9457 body.
type Problem struct {
	Type    string `json:"type"`
	Title   string `json:"title"`
	Status  int    `json:"status"`
	Reason  Reason `json:"reason"`
	Limit   Limit  `json:"limit,omitempty"`
	Expired bool   `json:"expired,omitempty"`
	Early   bool   `json:"early,omitempty"`
	WaitMS  int64  `json:"wait_ms,omitempty"`
	Detail  string `json:"detail"`
}

// Write sends the refusal as an HTTP response.
func (r *Refusal) Write(w http.ResponseWriter) {
	header, status := w.Header(), r.Reason.Status()
	header.Set("Content-Type", "application/problem+json")
	header.Set("X-Content-Type-Options", "nosniff")
	if wait := max(r.Wait, r.Reason.RetryAfter()); wait > 0 {
		header.Set("Retry-After", strconv.Itoa(int(wait.Seconds())))
	}
	if r.Reason == Unauthorized {
		header.Add("WWW-Authenticate", `Bearer realm="spillway"`)
	}
	problem := Problem{
		Type: "about:blank", Title: http.StatusText(status), Status: status, Reason: r.Reason,
		Limit: r.Limit, Expired: r.Expired, WaitMS: r.Turn.Milliseconds(), Early: r.Early, Detail: r.Detail,
	}
	body, _ := json.Marshal(problem) // it holds only plain values
	// With a length, the response is whole even if it is flushed before the handler returns.
	header.Set("Content-Length", strconv.Itoa(len(body)+1))
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n')) // fails only if the client has gone
}
