package dial

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

func TestASenderLearnsWhyItWasClosedThoughItsDoorHangs(t *testing.T) {
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer hung.Close()
	for _, reason := range []signal.Reason{"", signal.Replaced} {
		routes := http.NewServeMux()
		routes.HandleFunc("GET /{prefix}/session/origin-1/abc", func(w http.ResponseWriter, _ *http.Request) {
			if reason == "" {
				w.Header().Set("Content-Type", "application/problem+json")
				w.WriteHeader(http.StatusNotFound)
			}
			_ = json.NewEncoder(w).Encode(signal.SenderStatus{Reason: cmp.Or(reason, signal.NoSession)})
		})
		other := httptest.NewServer(routes)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		refusal := Signaller{}.Ending(ctx, hung.URL+"/session/origin-1/abc", Doors{All: []string{hung.URL, other.URL + "/a", other.URL + "/b"}})
		if ctx.Err() != nil || (refusal == nil) != (reason == "") || refusal != nil && refusal.Reason != string(reason) {
			t.Errorf("closed as %q: told %v, and the wait ended with %v", reason, refusal, ctx.Err())
		}
		cancel()
		other.Close()
	}
}
