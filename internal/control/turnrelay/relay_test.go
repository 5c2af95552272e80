package turnrelay

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/secret"
)

const patience = 20 * time.Second

// door serves HTTPS and a relay on one port of loopback.
type door struct {
	testing.TB
	*Relay
	address string
	trust   *tls.Config
	over    *endedSessions
}

func startDoor(t testing.TB, most int, divert bool) door {
	sessions := new(endedSessions)
	relay := testkit.Must(New(Config{Ring: testkit.Must(secret.Parse(secret.Generate())), Address: netip.MustParseAddr("127.0.0.1"), Most: most, Ended: sessions.has, Disowned: sessions.has, AskEvery: 20 * time.Millisecond}))
	t.Cleanup(relay.Close)
	lender := httptest.NewTLSServer(nil) // of its certificate
	defer lender.Close()
	server := &http.Server{ReadTimeout: patience, TLSConfig: &tls.Config{Certificates: lender.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Method, " ", r.Proto, " ", r.TLS != nil) })
	listener := intake.Guard(server, testkit.Must(net.Listen("tcp", "127.0.0.1:0")), intake.Pace{Secure: true, Turn: func() func() { return func() {} }})
	go func() {
		if divert {
			_ = server.Serve(intake.Divert(listener, server.TLSConfig, relay.Diversion()))
		} else {
			_ = server.ServeTLS(listener, "", "")
		}
	}()
	t.Cleanup(func() { server.Close() })
	return door{t, relay, listener.Addr().String(), &tls.Config{RootCAs: lender.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}, sessions}
}

func (d door) socket() net.PacketConn {
	socket := testkit.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
	d.Cleanup(func() { socket.Close() })
	return socket
}

// pass returns the credentials for an answer that names an edge.
func (d door) pass(edge net.PacketConn, at time.Time) (user, password string) {
	user, password, _ = Pass(d.config.Ring, "edge/"+rand.Text(), fmt.Sprintf("v=0\r\na=candidate:1 1 udp 1 127.0.0.1 %d typ host\r\n", edge.LocalAddr().(*net.UDPAddr).Port), at)
	return user, password
}

func (d door) allocate(user, password string) (relayed net.PacketConn, hangUp func() error, err error) {
	conn := testkit.Must(tls.Dial("tcp", d.address, d.trust))
	client := testkit.Must(turn.NewClient(&turn.ClientConfig{
		TURNServerAddr: d.address, Conn: turn.NewSTUNConn(conn), Username: user, Password: password, RTO: patience, LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard},
	}))
	d.Cleanup(func() {
		client.Close()
		conn.Close()
	})
	testkit.Must(0, client.Listen())
	relayed, err = client.Allocate()
	return relayed, conn.Close, err
}

func read(socket net.PacketConn, within time.Duration) (string, net.Addr) {
	packet := make([]byte, 1500)
	_ = socket.SetReadDeadline(time.Now().Add(within))
	n, from, _ := socket.ReadFrom(packet)
	return string(packet[:n]), from
}

func TestARelayReachesOnlyTheMediaPortOfItsSessionsEdge(t *testing.T) {
	d := startDoor(t, 10, true)
	edge, otherPort := d.socket(), d.socket()
	relayed, _, err := d.allocate(d.pass(edge, time.Now()))
	if err != nil {
		t.Fatal(err)
	}
	// What is refused goes first each way, so it has had its chance by the time that the rest arrives.
	testkit.Must(relayed.WriteTo([]byte("refused"), otherPort.LocalAddr()))
	testkit.Must(relayed.WriteTo([]byte("check"), edge.LocalAddr()))
	got, relay := read(edge, patience)
	if stray, _ := read(otherPort, 50*time.Millisecond); got != "check" || stray != "" {
		t.Fatalf("the edge has got %q, and another port %q", got, stray)
	}
	testkit.Must(otherPort.WriteTo([]byte("refused"), relay))
	testkit.Must(edge.WriteTo([]byte("media"), relay))
	if got, _ := read(relayed, patience); got != "media" {
		t.Errorf("the viewer has got %q", got)
	}
}

func TestOnlyAGoodPassGetsARelayAndOnlyAFew(t *testing.T) {
	d := startDoor(t, perPass+1, true)
	edge := d.socket()
	user, password := d.pass(edge, time.Now())
	expired, itsPassword, _ := Pass(d.config.Ring, "NAMELESS", "a=candidate:1 1 udp 1 127.0.0.1 9 typ host", time.Now().Add(-passLife-time.Minute)) // as release 0.8.0 makes it
	foreign, theirPassword := startDoor(t, 1, true).pass(edge, time.Now())
	for _, bad := range [][2]string{{user, "guess"}, {user + "," + d.socket().LocalAddr().String(), password}, {expired, itsPassword}, {foreign, theirPassword}, {"ann", ""}} {
		if _, _, err := d.allocate(bad[0], bad[1]); err == nil {
			t.Errorf("%q has a relay", bad)
		}
	}
	var hangUps []func() error
	granted := func(user, password string) bool {
		_, hangUp, err := d.allocate(user, password)
		hangUps = append(hangUps, hangUp)
		return err == nil
	}
	for i := range perPass + 1 {
		if granted(user, password) != (i < perPass) {
			t.Errorf("request %d on one pass went the wrong way", i)
		}
	}
	if !granted(d.pass(edge, time.Now())) || granted(d.pass(edge, time.Now())) {
		t.Error("the relay does not fill just its room")
	}
	for _, hangUp := range hangUps {
		_ = hangUp()
	}
	testkit.Eventually(t, patience, "the relays end with their connections", func() bool { count, _ := d.Relays(); return count == 0 })
}

func TestAPassNamesEachUDPAddressOfIPv4Once(t *testing.T) {
	const lines = "a=candidate:1 1 UDP 9 192.0.2.1 5004 typ host\r\na=candidate:2 1 tcp 8 192.0.2.1 80 typ host\r\na=candidate:3 1 udp 7 2001:db8::1 5004 typ host\r\na=candidate:101 1 udp 6 192.0.2.2 5004 typ host\r\n"
	user, _, _ := Pass(testkit.Must(secret.Parse(secret.Generate())), "edge/1", lines+lines, time.Now())
	if got := peersOf(user); !slices.Equal(got, []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:5004"), netip.MustParseAddrPort("192.0.2.2:5004")}) {
		t.Errorf("it names %v", got)
	}
}

func (d door) get(client *http.Transport) string {
	response, err := client.RoundTrip(testkit.Must(http.NewRequestWithContext(d.Context(), http.MethodGet, "https://"+d.address, nil)))
	if err != nil {
		d.Fatal(err)
	}
	defer response.Body.Close()
	return string(testkit.Must(io.ReadAll(response.Body)))
}

func TestHTTPSharesThePort(t *testing.T) {
	d := startDoor(t, 1, true)
	for want, client := range map[string]*http.Transport{
		"GET HTTP/2.0 true": {TLSClientConfig: d.trust.Clone(), ForceAttemptHTTP2: true},
		"GET HTTP/1.1 true": {TLSClientConfig: d.trust.Clone()}, // which names no protocol, like a client of TURN
	} {
		if got := d.get(client); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	plain := testkit.Must(net.Dial("tcp", d.address))
	defer plain.Close()
	fmt.Fprint(plain, "GET / HTTP/1.1\r\n\r\n")
	if line, _ := bufio.NewReader(plain).ReadString('\n'); !strings.Contains(line, "400") {
		t.Errorf("a client without TLS is told %q", line)
	}
}

// BenchmarkConnection is a handshake and a request, at both ends.
func BenchmarkConnection(b *testing.B) {
	for _, divert := range []bool{false, true} {
		b.Run(fmt.Sprint("relay=", divert), func(b *testing.B) {
			d := startDoor(b, 1, divert)
			for client := (&http.Transport{TLSClientConfig: d.trust, ForceAttemptHTTP2: true, DisableKeepAlives: true}); b.Loop(); {
				d.get(client)
			}
		})
	}
}

// BenchmarkPacket is one of 1,200 bytes from an edge to a viewer, with the work of both.
func BenchmarkPacket(b *testing.B) {
	d := startDoor(b, 1, true)
	edge, packet := d.socket(), make([]byte, 1200)
	relayed, _, _ := d.allocate(d.pass(edge, time.Now()))
	testkit.Must(relayed.WriteTo(packet, edge.LocalAddr()))
	for _, relay := read(edge, patience); b.Loop(); {
		testkit.Must(edge.WriteTo(packet, relay))
		if n, _, err := relayed.ReadFrom(packet); n != len(packet) {
			b.Fatal(n, err)
		}
	}
}
