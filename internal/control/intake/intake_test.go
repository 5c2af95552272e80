package intake

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"spillway.example/spillway/internal/base/testkit"
)

func TestTheLedgerEvictsTheOldestThatIsUnfinished(t *testing.T) {
	l := newLedger(100)
	var evicted []string
	open := func(name string, bytes int) *account {
		a := l.open(func() { evicted = append(evicted, name) })
		a.charge(bytes)
		return a
	}
	finished, renewed, slow := open("finished", 30), open("renewed", 30), open("slow", 30)
	finished.pin()
	renewed.renew(20)
	prompt := open("prompt", 30)
	if slow.charge(1) || !slices.Equal(evicted, []string{"slow"}) {
		t.Errorf("it evicted %v", evicted)
	}
	prompt.pin()
	if open("too large", 50).charge(0) || !slices.Equal(evicted, []string{"slow", "renewed", "too large"}) {
		t.Errorf("it evicted %v", evicted)
	}
	for _, a := range []*account{finished, renewed, slow, prompt} {
		a.close()
	}
	if l.total != 0 || l.evictable.Len() != 0 {
		t.Errorf("%d bytes and %d accounts are left", l.total, l.evictable.Len())
	}
}

// callers is a listener whose connections are sent to it.
type callers chan net.Conn

func (c callers) Addr() net.Addr { return nil }
func (c callers) Close() error   { close(c); return nil }

func (c callers) Accept() (net.Conn, error) {
	if conn, ok := <-c; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type caller struct {
	net.Conn
	at     time.Time
	closed *atomic.Int32
}

func (c caller) Close() error { c.closed.Add(1); return nil }

// rush has callers come for 5 s to a door that takes one every 10 ms, and returns how long those who were taken waited.
func rush(t *testing.T, count int) (waits []time.Duration, closed int) {
	synctest.Test(t, func(*testing.T) {
		var turnedAway atomic.Int32
		incoming := make(callers)
		q := newQueue(incoming, func() func() { time.Sleep(10 * time.Millisecond); return func() {} }, 1)
		go func() {
			for range count {
				incoming <- caller{at: time.Now(), closed: &turnedAway}
				time.Sleep(5 * time.Second / time.Duration(count))
			}
			time.Sleep(2 * longestWait)
			q.Close()
		}()
		for conn, err := q.Accept(); !errors.Is(err, net.ErrClosed); conn, err = q.Accept() {
			waits = append(waits, time.Since(conn.(caller).at))
		}
		closed = int(turnedAway.Load())
	})
	slices.Sort(waits)
	return waits, closed
}

func TestBelowItsPaceADoorTakesEveryone(t *testing.T) {
	if waits, closed := rush(t, 450); len(waits) != 450 || closed != 0 || slices.Max(waits) > 10*time.Millisecond {
		t.Errorf("%d were taken, after up to %v, and %d closed", len(waits), slices.Max(waits), closed)
	}
}

func TestAboveItThoseWhoAreTakenHaveNotWaitedAndTheRestAreClosed(t *testing.T) {
	for _, count := range []int{1000, 5000, 50_000} {
		waits, closed := rush(t, count)
		if len(waits) < 500 || len(waits)+closed != count || waits[490] > fairWait || slices.Max(waits) > longestWait+10*time.Millisecond {
			t.Errorf("of %d, %d were taken and %d closed; they waited %v", count, len(waits), closed, waits)
		}
	}
}

func TestATurnTakesSeveralOfThoseWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		incoming, turns := make(callers), 0
		q := newQueue(incoming, func() func() { turns++; return func() {} }, mostPerTurn)
		defer q.Close()
		for _, crowd := range []int{1, 1, 2*mostPerTurn + 1} {
			for range crowd {
				incoming <- caller{closed: new(atomic.Int32)}
			}
			synctest.Wait()
			for range crowd {
				testkit.Must(q.Accept())
			}
		}
		if turns != 5 {
			t.Errorf("it took %d turns", turns)
		}
	})
}

func TestTheTimeInTheKernelsQueueCounts(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	defer testkit.Must(net.Dial("tcp", listener.Addr().String())).Close()
	time.Sleep(100 * time.Millisecond)
	accepted := testkit.Must(listener.Accept())
	defer accepted.Close()
	if waited := queuedFor(accepted); waited < 80*time.Millisecond {
		t.Errorf("it waited %v", waited)
	}
}

func readByte(conn net.Conn) { _, _ = conn.Read(make([]byte, 1)) }

func TestAHandshakeHasATurnOnlyWhileItComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := make(chan struct{}, 1)
		client, server := net.Pipe()
		conn := &handshakeConn{Conn: server, turn: func() func() { pool <- struct{}{}; return func() { <-pool } }}
		held := func(when string, want int) {
			if synctest.Wait(); len(pool) != want {
				t.Errorf("%s it holds %d", when, len(pool))
			}
		}
		for range 2 {
			go readByte(conn)
			held("while the client is slow", 0)
			testkit.Must(client.Write([]byte{1}))
			held("with a part of the hello", 1)
		}
		go readByte(client)
		testkit.Must(conn.Write([]byte{2}))
		go readByte(conn)
		testkit.Must(client.Write([]byte{3}))
		held("after its first flight", 0)
	})
}

// A request that meets the close fails, and no client repeats a POST by itself.
func TestAConnectionIsNotClosedUnderAClientThatMayUseItAgain(t *testing.T) {
	for _, methods := range []string{"POST", "OPTIONS POST", "POST PATCH", "GET POST", "PUT"} {
		synctest.Test(t, func(t *testing.T) {
			server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost {
					w.Header().Set("Location", "/session")
				}
			})}
			incoming := make(callers)
			listener := Guard(server, incoming, Pace{})
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			client, accepted := net.Pipe()
			incoming <- accepted
			replies := bufio.NewReader(client)
			for method := range strings.FieldsSeq(methods) {
				fmt.Fprintf(client, "%s / HTTP/1.1\r\nHost: door\r\nContent-Length: 1\r\n\r\nv", method)
				reply, err := http.ReadResponse(replies, nil)
				if err != nil {
					t.Fatal(err)
				}
				reply.Body.Close()
				time.Sleep(time.Second)
			}
			_ = client.SetReadDeadline(time.Now().Add(5 * time.Second))
			if _, err := replies.ReadByte(); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("after %s: %v", methods, err)
			}
		})
	}
}

// Over HTTP/2 the rest of a refused body arrives while no handler runs.
func TestRefusedBodiesOverHTTP2EvictNobody(t *testing.T) {
	waiting, release := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			close(waiting)
			<-release
		}
	}))
	server.EnableHTTP2, server.Listener = true, Guard(server.Config, server.Listener, Pace{})
	server.StartTLS()
	defer server.Close()
	good := make(chan error, 1)
	go func() {
		reply, err := server.Client().Get(server.URL)
		if err == nil {
			reply.Body.Close()
		}
		good <- err
	}()
	<-waiting

	config := server.Client().Transport.(*http.Transport).TLSClientConfig
	for range 200 {
		conn := testkit.Must(tls.Dial("tcp", server.Listener.Addr().String(), config))
		defer conn.Close()
		testkit.Must(io.WriteString(conn, http2.ClientPreface))
		frames := http2.NewFramer(conn, conn)
		await := func(kind http2.FrameType) {
			for found := false; !found; {
				found = testkit.Must(frames.ReadFrame()).Header().Type == kind
			}
		}
		const postToRoot = "\x83\x87\x84" // in HPACK
		_ = frames.WriteSettings()
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(postToRoot), EndHeaders: true})
		await(http2.FrameHeaders)
		_ = frames.WriteData(1, false, make([]byte, 14_000))
		_ = frames.WriteData(1, true, make([]byte, 14_000))
		_ = frames.WritePing(false, [8]byte{})
		await(http2.FramePing)
	}
	close(release)
	if err := <-good; err != nil {
		t.Errorf("a request that was under way: %v", err)
	}
}

func guarded(t *testing.T, multiplexed bool, handler http.HandlerFunc) (*httptest.Server, *ledger) {
	server := httptest.NewUnstartedServer(handler)
	listener := Guard(server.Config, server.Listener, Pace{})
	server.EnableHTTP2, server.Listener = multiplexed, listener
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, listener.(chargingListener).memory
}

func TestAConnectionWhoseOfferAwaitsItsAnswerOutlastsIdleOnes(t *testing.T) {
	waiting, release := make(chan struct{}), make(chan struct{})
	server, memory := guarded(t, true, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		close(waiting)
		<-release
	})
	answered := make(chan error)
	go func() {
		reply, err := server.Client().Post(server.URL, "application/sdp", strings.NewReader("v=0"))
		if err == nil {
			reply.Body.Close()
		}
		answered <- err
	}()
	<-waiting
	crowd := func() {
		for range 2 * connectionMemory / connectionSize {
			memory.open(func() {}).charge(connectionSize)
		}
	}
	crowd()
	time.Sleep(50 * time.Millisecond) // a connection is closed by another goroutine
	close(release)
	if err := <-answered; err != nil {
		t.Error(err)
	}
	testkit.Eventually(t, 20*time.Second, "it is dropped once it is idle", func() bool {
		crowd()
		memory.mu.Lock()
		defer memory.mu.Unlock()
		return memory.total == connectionMemory
	})
}

func TestNewcomersBreakNoRequestThatWaitsForTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}
		incoming := make(callers)
		listener := Guard(server, incoming, Pace{})
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		var viewers []net.Conn
		for range connectionMemory/connectionSize + 1 {
			viewer, accepted := net.Pipe()
			incoming <- accepted
			fmt.Fprint(viewer, "GET / HTTP/1.1\r\nHost: packager\r\n\r\n")
			viewers = append(viewers, viewer)
			synctest.Wait()
		}
		_ = viewers[0].SetReadDeadline(time.Now().Add(time.Second))
		if _, err := viewers[0].Read(make([]byte, 1)); errors.Is(err, io.EOF) {
			t.Error("the first viewer's connection was closed")
		}
	})
}

func TestRegularsKeepTheirConnectionsBetweenRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, incoming := &http.Server{Handler: http.NotFoundHandler()}, make(callers)
		listener := Guard(server, incoming, Pace{Regulars: 100})
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		var viewers []net.Conn
		for range connectionMemory/connectionSize + 100 {
			viewer, accepted := net.Pipe()
			incoming <- accepted
			viewers = append(viewers, viewer)
		}
		_ = viewers[0].SetReadDeadline(time.Now().Add(time.Second))
		if _, err := viewers[0].Read(make([]byte, 1)); errors.Is(err, io.EOF) {
			t.Error("the first viewer's connection was closed")
		}
	})
}
