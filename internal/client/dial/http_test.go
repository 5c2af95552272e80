package dial

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// strandedConn loses what is written to it once its address is gone.
type strandedConn struct {
	net.Conn
	gone func() bool
}

func (c strandedConn) Write(b []byte) (int, error) {
	if c.gone() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestRequestsLeaveAConnectionThatDiedWithTheNetwork(t *testing.T) {
	t.Parallel()
	door := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	door.EnableHTTP2 = true
	door.StartTLS()
	defer door.Close()
	var address atomic.Int32
	transport := DefaultClient().Transport.(*http.Transport)
	defer transport.CloseIdleConnections()
	transport.TLSClientConfig = door.Client().Transport.(*http.Transport).TLSClientConfig
	transport.DialContext = func(ctx context.Context, network, to string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, to)
		from := address.Load()
		return strandedConn{conn, func() bool { return address.Load() != from }}, err
	}
	answers := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := Signaller{Client: &http.Client{Transport: transport}}.do(ctx, http.MethodGet, door.URL, "", "")
		return err == nil
	}
	testkit.Eventually(t, 8*time.Second, "the door answers", answers)
	address.Add(1)
	testkit.Eventually(t, 8*time.Second, "the door answers at the new address", answers)
}
