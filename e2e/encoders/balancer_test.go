//go:build e2e

package encoders

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// balance runs haproxy as it is shipped, with one door as door-1 and another as all the rest, and returns its address.
func balance(t *testing.T, first, rest *httptest.Server) string {
	address := fmt.Sprintf("127.0.0.1:%d", freePort(t))
	config := regexp.MustCompile(`(?m)bind .*`).ReplaceAllString(string(testkit.Must(os.ReadFile("../../deploy/haproxy.cfg"))), "bind "+address)
	config = regexp.MustCompile(`(?m)^( +server \S+) .*`).ReplaceAllString(config, "$1 "+rest.Listener.Addr().String())
	config = regexp.MustCompile(`(?m)^( +server door-1) .*`).ReplaceAllString(config, "$1 "+first.Listener.Addr().String())
	file := filepath.Join(t.TempDir(), "haproxy.cfg")
	testkit.Must(0, os.WriteFile(file, []byte(config), 0o600))
	run(t, exec.Command("sh", "-c", `PATH=$PATH:/usr/sbin exec haproxy -db -f "$0"`, file))
	listens := func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}
	if !eventually(patience, listens) {
		t.Fatal("haproxy did not start")
	}
	return address
}

// In a crowd, other clients' offers fall between those of one, so taking turns would send a share of all to the silent door.
func TestTheBalancerGivesADoorThatHoldsAnOfferNoMore(t *testing.T) {
	t.Parallel()
	const offers = 30
	arrived := make(chan bool, 2*offers) // whether at the silent door
	answering := func(silent bool) *httptest.Server {
		return proxy(t, door(), func(r *http.Request) bool {
			if silent && r.Method == http.MethodPost {
				arrived <- true
			}
			return silent && r.Method == http.MethodPost
		})
	}
	url := "http://" + balance(t, answering(true), answering(false)) + "/whep/cup/game"
	began, held := time.Now(), 0
	for range offers {
		go func() {
			if response, err := http.Post(url, "application/sdp", nil); err == nil {
				response.Body.Close()
				arrived <- false
			}
		}()
		if <-arrived {
			held++
		}
	}
	if timeouts := int(time.Since(began) / (3 * time.Second)); held == 0 || held > 1+timeouts {
		t.Errorf("the silent door got %d of %d offers", held, offers)
	}
}

// Goodbyes for a silent edge wait at every door. Counted with the offers, they would hide which door holds those.
func TestTheBalancerFindsTheSilentDoorAmongGoodbyesThatWait(t *testing.T) {
	t.Parallel()
	const offers, goodbyes = 60, 2 // for each offer
	offered, left := make(chan bool, 4*offers), make(chan struct{}, 4*offers*goodbyes)
	answering := func(silent bool) *httptest.Server {
		return proxy(t, door(), func(r *http.Request) bool {
			switch r.Method {
			case http.MethodDelete:
				left <- struct{}{}
				return true
			case http.MethodPost:
				offered <- silent
				return silent
			}
			return false
		})
	}
	base := "http://" + balance(t, answering(true), answering(false))
	send := func(method, path string) (answered chan struct{}) {
		answered = make(chan struct{})
		go func() {
			defer close(answered)
			if response, err := http.DefaultClient.Do(testkit.Must(http.NewRequestWithContext(t.Context(), method, base+path, nil))); err == nil {
				response.Body.Close()
			}
		}()
		return answered
	}
	began, held := time.Now(), 0
	for range offers {
		for range goodbyes {
			send(http.MethodDelete, "/session/edge-1/gone")
			<-left
		}
		if answered := send(http.MethodPost, "/whep/cup/game"); <-offered {
			held++
		} else {
			<-answered
		}
	}
	if timeouts := int(time.Since(began) / (3 * time.Second)); held == 0 || held > 1+timeouts {
		t.Errorf("the silent door got %d of %d offers", held, offers)
	}
}

// A stock viewer does not ask twice, and haproxy cannot tell a frozen door from one that takes its 2.5 s.
func TestAnOfferThatTheBalancerGaveAFrozenDoorIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `the answer took`) {
		return
	}
	var hung atomic.Bool
	freezing := proxy(t, door(), func(r *http.Request) bool { return r.Method == http.MethodPost && !hung.Swap(true) })
	url, began := "http://"+balance(t, freezing, freezing)+"/whep/cup/game", time.Now()
	response, err := http.Post(url, "application/sdp", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if took := time.Since(began); took >= 3*time.Second {
		t.Errorf("the answer took %v", took)
	}
}

// ffmpeg writes an offer's body after its head, and does not ask again.
func TestTheBalancerRetriesAnOfferThatCameInTwoPieces(t *testing.T) {
	t.Parallel()
	var hung atomic.Bool
	freezing := proxy(t, door(), func(r *http.Request) bool { return r.Method == http.MethodPost && !hung.Swap(true) })
	conn := testkit.Must(net.Dial("tcp", balance(t, freezing, freezing)))
	defer conn.Close()
	fmt.Fprint(conn, "POST /whip/cup/game HTTP/1.1\r\nHost: balancer\r\nContent-Length: 3\r\n\r\n")
	time.Sleep(200 * time.Millisecond)
	fmt.Fprint(conn, "v=0")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the answer was %s, and not a door's", response.Status)
	}
}
