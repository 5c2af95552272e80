package audience

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAPlainConnectionIsKeptUntilTheServerEndsIt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch r.URL.Path {
		case "/last":
			w.Header().Set("Connection", "close")
		case "/hang":
			cancel()
			<-r.Context().Done()
		}
		_, _ = w.Write(body)
	}))
	defer server.Close()
	dials := 0
	client := http.Client{Transport: &plainTransport{dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		dials++
		return new(net.Dialer).DialContext(ctx, network, address)
	}}}
	defer client.CloseIdleConnections()
	offer := strings.Repeat("offer", 20_000)
	post := func(path string) (*http.Response, error) {
		return client.Do(testkit.Must(http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, strings.NewReader(offer))))
	}
	requireEcho := func(path string, wantDials int) {
		t.Helper()
		response, err := post(path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if got := string(testkit.Must(io.ReadAll(response.Body))); got != offer || dials != wantDials {
			t.Errorf("%s: %d bytes after %d dials, want %d after %d", path, len(got), dials, len(offer), wantDials)
		}
	}
	requireEcho("/", 1)
	requireEcho("/last", 1)
	requireEcho("/", 2)
	server.CloseClientConnections()
	requireEcho("/", 3)
	if _, err := post("/hang"); !errors.Is(err, context.Canceled) || dials != 3 { //nolint:bodyclose // there is none
		t.Errorf("a cancelled request: %v after %d dials", err, dials)
	}
}

func TestIdleConnectionsLeaveFilesForSessions(t *testing.T) {
	allowed := mostIdleConns
	defer func() { mostIdleConns = allowed }()
	most := idleConns.Load() + 5
	mostIdleConns = func() int64 { return most }
	var transport plainTransport
	defer transport.CloseIdleConnections()
	for range 10 {
		transport.keep(idleConn{Conn: &net.TCPConn{}})
	}
	if kept := len(transport.idle); kept == 0 || idleConns.Load() > most {
		t.Errorf("it keeps %d of %d, where %d are allowed", kept, idleConns.Load(), most)
	}
	if transport.take(""); idleConns.Load() >= mostIdleConns() {
		t.Error("a connection that is in use again still counts as idle")
	}
}
