package intake

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// Their viewers have been seated through another door, and would take the free seats a second time.
func TestAWokenDoorServesNoConnectionThatCameEarlyInItsPause(t *testing.T) {
	t.Parallel()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	stale := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	defer stale.Close()
	time.Sleep(longestWait + longestWait/10) // a busy machine only makes it older
	fresh := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	defer fresh.Close()

	q := newQueue(listener, func() func() { return func() {} }, 1)
	defer q.Close()
	served := testkit.Must(q.Accept())
	defer served.Close()
	if served.RemoteAddr().String() != fresh.LocalAddr().String() {
		t.Error("the stale connection was served")
	}
}

// A balancer's connections stay open, so its offers are not in the listener's queue.
func TestARequestOnAnOpenConnectionIsStaleAfterAPause(t *testing.T) {
	t.Parallel()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(testkit.Must(time.ParseDuration(r.URL.RawQuery)))
		fmt.Fprint(w, Stale(r))
	})}
	go func() {
		_ = server.Serve(Guard(server, listener, Pace{Secure: true, Turn: func() func() { return func() {} }}))
	}()
	defer server.Close()
	for _, pause := range []time.Duration{0, longestWait + longestWait/10, 0} {
		response, err := http.Get(fmt.Sprintf("http://%v/?%v", listener.Addr(), pause))
		if err != nil {
			t.Fatal(err)
		}
		if stale := string(testkit.Must(io.ReadAll(response.Body))); stale != fmt.Sprint(pause > 0) {
			t.Errorf("after %v it is stale: %s", pause, stale)
		}
		response.Body.Close()
	}
}
