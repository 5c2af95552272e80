package intake

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

const idleLimit, post = 15 * time.Second, "POST /a HTTP/1.1\r\nHost: door\r\nContent-Length: 4\r\n\r\nbody"

// parker is a client of a plain server that answers with the request's method and body.
type parker struct {
	*testing.T
	conn    net.Conn
	replies *bufio.Reader
	server  *http.Server
	memory  *ledger
	held    atomic.Int32 // connections that net/http has
	ended   atomic.Int32
}

func withParker(t *testing.T, test func(*parker)) {
	synctest.Test(t, func(t *testing.T) {
		p, incoming := &parker{T: t}, make(callers)
		p.server = &http.Server{IdleTimeout: idleLimit, ReadTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = w.Write(append([]byte(r.Method), testkit.Must(io.ReadAll(r.Body))...))
		})}
		listener := Guard(p.server, incoming, Pace{Closed: func() { p.ended.Add(1) }})
		note := p.server.ConnState
		p.server.ConnState = func(c net.Conn, state http.ConnState) {
			p.held.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
			note(c, state)
		}
		go func() { _ = p.server.Serve(listener) }()
		defer p.server.Close()
		near, far := net.Pipe()
		defer near.Close()
		incoming <- far
		p.conn, p.replies, p.memory = near, bufio.NewReader(near), listener.(chargingListener).memory
		test(p)
	})
}

// say sends a text, and reads the replies to the requests that it completes.
func (p *parker) say(text string, replies int) {
	p.Helper()
	if _, err := io.WriteString(p.conn, text); err != nil {
		p.Fatalf("sending %q: %v", text, err)
	}
	for range replies {
		reply, err := http.ReadResponse(p.replies, nil)
		if err != nil {
			p.Fatalf("after %q: %v", text, err)
		}
		if body := string(testkit.Must(io.ReadAll(reply.Body))); body != "POSTbody" {
			p.Fatalf("after %q: %s", text, body)
		}
		reply.Body.Close()
	}
	synctest.Wait()
}

func TestAnIdleConnectionIsParkedUnlessItIsInSteadyUse(t *testing.T) {
	withParker(t, func(p *parker) {
		for served := 1; served < 2*fewRequests; served++ {
			if p.say(post, 1); (p.held.Load() == 0) != (served <= fewRequests) || p.ended.Load() > 0 {
				p.Fatalf("after %d requests net/http has %d connections, and %d have ended", served, p.held.Load(), p.ended.Load())
			}
			time.Sleep(idleLimit - time.Second)
		}
	})
}

func TestParkingLosesNoByteOfTheNextRequest(t *testing.T) {
	for cut := 1; cut < len(post); cut++ {
		withParker(t, func(p *parker) {
			p.say(post+post[:cut], 1)
			p.say(post[cut:], 1)
			p.say(post[:cut], 0)
			p.say(post[cut:], 1)
		})
	}
	withParker(t, func(p *parker) {
		p.say(strings.Repeat(post, 3), 3)
		p.say("\r\n", 0)
		p.say(post+"\r\n", 1)
		p.say(post, 1)
	})
}

func TestAParkedConnectionEndsAsAnIdleOneDoes(t *testing.T) {
	for name, c := range map[string]struct {
		end   func(*parker)
		after time.Duration
	}{
		"at its limit":  {func(*parker) {}, idleLimit},
		"at a shutdown": {func(p *parker) { _ = p.server.Shutdown(context.Background()) }, 0},
		"for memory":    {func(p *parker) { p.memory.open(func() {}).charge(connectionMemory) }, 0},
	} {
		withParker(t, func(p *parker) {
			p.say(post, 1)
			began := time.Now()
			c.end(p)
			_, err := p.replies.ReadByte()
			if synctest.Wait(); !errors.Is(err, io.EOF) || time.Since(began) != c.after || p.ended.Load() != 1 {
				p.Errorf("%s: %v after %v, and %d have ended", name, err, time.Since(began), p.ended.Load())
			}
		})
	}
}
