//go:build !race

package intake

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// lingering is a client's connection that stays open when its client has gone, so that only the server's side takes memory.
type lingering struct {
	net.Conn
	gone <-chan struct{}
}

func (c lingering) Close() error { return c.SetReadDeadline(time.Unix(1, 0)) }

func (c lingering) Write(p []byte) (int, error) {
	select {
	case <-c.gone:
		return len(p), nil
	default:
		return c.Conn.Write(p)
	}
}

func inUse() int {
	runtime.GC()
	runtime.GC() // for the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

func TestConnectionsTakeNoMoreThanTheyAreCharged(t *testing.T) {
	testkit.Slow(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // the runtime keeps spare stacks for each core, which no connection holds
	const visitors = 200
	module := strings.Repeat("x", 20_000)
	for _, c := range []struct {
		multiplexed    bool
		modules, offer int
	}{{false, 0, 0}, {false, 0, 28_000}, {true, 0, 0}, {true, 0, 28_000}, {true, 37, 0}, {true, 37, 28_000}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			server, memory := guarded(t, c.multiplexed, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if w.Header().Set("ETag", r.URL.Path); r.URL.Path != "/" {
					_, _ = io.WriteString(w, module)
				}
			})
			visit := func() {
				present, leave := context.WithCancel(t.Context())
				defer leave() // CloseIdleConnections would miss a client that is still winding up its last request
				transport := server.Client().Transport.(*http.Transport).Clone()
				transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
					conn := testkit.Must(net.Dial(network, address))
					t.Cleanup(func() { conn.Close() })
					client := lingering{conn, present.Done()}
					context.AfterFunc(present, func() { client.Close() })
					return client, nil
				}
				ask := func(path string, body int) {
					reply, err := transport.RoundTrip(testkit.Must(http.NewRequest(http.MethodPut, server.URL+path, strings.NewReader(strings.Repeat("v", body)))))
					if err != nil {
						t.Error(err)
						return
					}
					_, _ = io.Copy(io.Discard, reply.Body)
					reply.Body.Close()
				}
				ask("/", 0)
				var modules sync.WaitGroup
				for i := range c.modules {
					modules.Go(func() { ask(fmt.Sprint("/assets/player/module-", i), 0) })
				}
				modules.Wait()
				ask("/", c.offer)
			}
			before := inUse()
			for range visitors {
				visit()
			}
			taken := (inUse() - before) / visitors
			memory.mu.Lock()
			charged := memory.total / visitors
			memory.mu.Unlock()
			if t.Logf("each takes %d bytes, and is charged %d", taken, charged); taken > charged*11/10 {
				t.Error("that is too little")
			}
		})
	}
}
