package transport_test

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/transport"
)

const patience = 20 * time.Second

func await[T any](t *testing.T, c <-chan T, what string) T {
	t.Helper()
	select {
	case value := <-c:
		return value
	case <-time.After(patience):
		t.Fatalf("timed out waiting for %s", what)
		panic("unreachable")
	}
}

// echo is a server's handler that returns every RTP packet.
type echo struct{ closed chan struct{} }

func (echo) Tick(mono.Time, *transport.Conn) mono.Time { return mono.Never }
func (echo) RTCP(mono.Time, *transport.Conn, []byte)   {}
func (e echo) Closed()                                 { close(e.closed) }

func (echo) RTP(_ mono.Time, conn *transport.Conn, header *rtp.Header, payload []byte) {
	p := gcm.Packet{Payload: payload}
	p.HeaderSize = uint16(testkit.Must(header.MarshalTo(p.Header[:])))
	p.Nonce.Set(header.SSRC, uint64(header.SequenceNumber))
	conn.WriteRTP([]gcm.Packet{p})
}

// call is a session and its caller.
type call struct {
	session *transport.Session
	closed  chan struct{}
	loop    *dial.Loop
	wire    dial.Wire
	peer    *dial.Peer
	seq     uint16
	lose    func(datagram []byte) bool // if set, of those from the server

	connected chan struct{}
	echoes    chan []byte
	failed    chan error
}

func (c *call) Connected(mono.Time)                      { close(c.connected) }
func (c *call) RTP(_ mono.Time, _ *rtp.Header, p []byte) { c.echoes <- bytes.Clone(p) }
func (c *call) RTCP(mono.Time, []byte)                   {}
func (c *call) Failed(_ mono.Time, err error)            { c.failed <- err }

func (c *call) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if c.lose == nil || !c.lose(datagram) {
		c.peer.Receive(now, from, datagram)
	}
}

func listen(t *testing.T, addr string) *transport.Endpoint {
	e := testkit.Must(transport.Listen(transport.Config{Addr: netip.MustParseAddrPort(addr), Shards: 3}))
	t.Cleanup(func() { e.Close() })
	return e
}

var identity = testkit.Must(transport.NewIdentity())

func open(e *transport.Endpoint, remote transport.Remote) *call {
	c := &call{closed: make(chan struct{}), connected: make(chan struct{}), echoes: make(chan []byte, 1), failed: make(chan error, 1)}
	c.session = testkit.Must(e.Open(remote, echo{c.closed}))
	return c
}

func (c *call) dial(options dial.Options) *call {
	local := c.session.Local()
	answer := &dial.Answer{Credentials: local.Credentials, Fingerprint: local.Fingerprint, Active: local.Active, Candidates: local.Candidates}
	c.loop = dial.NewLoop(func(now mono.Time) mono.Time { return c.peer.Tick(now) })
	c.wire = c.loop.Wire(c)
	c.loop.Do(func(now mono.Time) { c.peer = dial.NewPeer(now, dial.NewLocal(identity), answer, options, c.wire, c) })
	return c
}

func (c *call) hangUp() { c.loop.Do(func(mono.Time) { c.peer.Close() }) }

func (c *call) requireEcho(t *testing.T) {
	t.Helper()
	await(t, c.connected, "the handshake")
	c.seq++
	packet := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: 7, SequenceNumber: c.seq}, Payload: []byte("kickoff")}
	c.loop.Do(func(mono.Time) { c.peer.WriteRTP(testkit.Must(packet.Marshal())) })
	if got := await(t, c.echoes, "the echo"); string(got) != "kickoff" {
		t.Fatalf("echo %q", got)
	}
}

func TestMediaFlowsOnEveryKindOfSession(t *testing.T) {
	for name, c := range map[string]struct {
		addr    string
		passive bool
		options dial.Options
	}{
		"UDP":          {addr: "127.0.0.1:0"},
		"IPv6":         {addr: "[::1]:0"},
		"TCP":          {addr: "127.0.0.1:0", options: dial.Options{TCP: true}},
		"passive peer": {addr: "127.0.0.1:0", passive: true, options: dial.Options{CounterMode: true}},
	} {
		t.Run(name, func(t *testing.T) {
			call := open(listen(t, c.addr), transport.Remote{Fingerprint: identity.Fingerprint(), Passive: c.passive}).dial(c.options)
			defer call.hangUp()
			call.requireEcho(t)
			call.session.Close()
			if err := await(t, call.failed, "the server's goodbye"); !errors.Is(err, dial.ErrClosedByServer) {
				t.Error(err)
			}
		})
	}
}

// Pion numbers its own repeats anew, so only a copy is ever seen twice.
func TestAPeerThatGoesOnCheckingGetsACopyOfTheLostFlight(t *testing.T) {
	c := open(listen(t, "127.0.0.1:0"), transport.Remote{Fingerprint: identity.Fingerprint()})
	seen, copied := map[string]bool{}, false
	c.lose = func(datagram []byte) bool {
		if transport.Classify(datagram) == transport.KindDTLS {
			copied, seen[string(datagram)] = copied || seen[string(datagram)], true
		}
		return len(seen) > 0 && !copied
	}
	defer c.dial(dial.Options{}).hangUp()
	c.requireEcho(t)
}

func TestSettledSessionsHoldNoGoroutinesAndStillHearAGoodbye(t *testing.T) {
	e, before := listen(t, "127.0.0.1:0"), runtime.NumGoroutine()
	var calls []*call
	for range 30 {
		c := open(e, transport.Remote{Fingerprint: identity.Fingerprint()}).dial(dial.Options{})
		c.requireEcho(t)
		calls = append(calls, c)
	}
	const perCaller = 1 // its socket's reader
	for deadline := time.Now().Add(patience); runtime.NumGoroutine() > before+perCaller*len(calls)+5; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d goroutines for %d sessions", runtime.NumGoroutine()-before, len(calls))
		}
	}
	for _, c := range calls {
		c.requireEcho(t)
		c.hangUp()
		await(t, c.closed, "the session to end")
	}
	if left := e.Stats().Sessions; left != 0 {
		t.Errorf("%d sessions are left", left)
	}
}

func TestForgedAlertsEndNoSessionAndLeaveNoGoroutine(t *testing.T) {
	const plain, sealed = "\x15\xfe\xfd\x00\x00\x00\x00\x00\x00\x00\x09", "\x15\xfe\xfd\x00\x01\x00\x00\x00\x00\x00\x09"
	const hello = "\x16\xfe\xfd\x00\x00\x00\x00\x00\x00\x00\x0a\x00\x0c\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	e, before := listen(t, "127.0.0.1:0"), runtime.NumGoroutine()
	var calls []*call
	for _, forged := range []string{
		plain + "\x00\x02\x01\x00", plain + "\x00\x02\x02\x28", plain + "\x00\x01\x02", plain + "\xff\xff\x02",
		plain + "\x00\x02\x01\x00" + hello, sealed + "\x00\x02\x01\x00", sealed + "\x00\x20" + strings.Repeat("x", 32),
	} {
		c := open(e, transport.Remote{Fingerprint: identity.Fingerprint()}).dial(dial.Options{})
		c.requireEcho(t)
		c.loop.Do(func(mono.Time) { c.wire.Send(c.session.Local().Candidates[0], []byte(forged)) })
		c.requireEcho(t)
		calls = append(calls, c)
	}
	testkit.Eventually(t, patience, "only the callers' readers are left", func() bool { return runtime.NumGoroutine() <= before+len(calls)+3 })
	for _, c := range calls {
		c.requireEcho(t)
		c.hangUp()
		await(t, c.closed, "the true goodbye")
	}
}

func TestTheWrongCertificateIsRefused(t *testing.T) {
	c := open(listen(t, "127.0.0.1:0"), transport.Remote{Fingerprint: testkit.Must(transport.NewIdentity()).Fingerprint()}).dial(dial.Options{})
	defer c.hangUp()
	await(t, c.closed, "the session to end")
	if err := await(t, c.failed, "the handshake to fail"); err == nil {
		t.Error("no error")
	}
}

func TestAnOfferThatNeverConnectsIsClosed(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	e := listen(t, "127.0.0.1:0")
	c := open(e, transport.Remote{})
	if await(t, c.closed, "the time-out"); e.Session(c.session.ID()) != nil {
		t.Error("the session can still be found")
	}
}

// check sends a nominating check from a new socket, and reports whether anything at all comes back.
func check(t *testing.T, e *transport.Endpoint, credentials transport.Credentials) bool {
	return responseTo(t, e, credentials) != nil
}

// responseTo is check, but returns what comes back, or nil.
func responseTo(t *testing.T, e *transport.Endpoint, credentials transport.Credentials) *stun.Message {
	conn := testkit.Must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(e.Addr())))
	defer conn.Close()
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(credentials.Ufrag+":peer"),
		stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.NewShortTermIntegrity(credentials.Password), stun.Fingerprint)
	testkit.Must(conn.Write(request.Raw))
	if err := conn.SetReadDeadline(time.Now().Add(time.Second)); err != nil {
		t.Fatal(err)
	}
	raw := make([]byte, 2048)
	n, err := conn.Read(raw)
	if err != nil {
		return nil
	}
	return &stun.Message{Raw: raw[:n]}
}

func TestOnlyAnAuthenticCheckIsAnsweredOrMovesThePath(t *testing.T) {
	t.Parallel()
	e := listen(t, "127.0.0.1:0")
	c := open(e, transport.Remote{Fingerprint: identity.Fingerprint()}).dial(dial.Options{})
	defer c.hangUp()
	c.requireEcho(t)
	first := c.session.Local().Credentials
	if check(t, e, transport.Credentials{Ufrag: first.Ufrag, Password: "guess"}) {
		t.Error("a check with the wrong password was answered")
	}
	c.requireEcho(t)
	if second := c.session.Restart(transport.NewCredentials()).Credentials; check(t, e, first) || !check(t, e, second) {
		t.Error("after a restart only the new credentials may pass")
	}
}

func FuzzNoDatagramHarmsASession(f *testing.F) {
	f.Add([]byte("\x00\x01\x00\x00\x21\x12\xa4\x42123456789012"))
	f.Add([]byte("\x15\xfe\xfd\x00\x01\x00\x00\x00\x00\x00\x09\x00\x02\x01\x00")) // a forged goodbye
	f.Add([]byte("\x90\x60\x00\x01\x00\x00\x00\x00\x00\x00\x00\x07\xbe\xde\xff\xff"))
	f.Add([]byte("\x81\xc9\xff\xff\x00\x00\x00\x07\x00\x00\x00\x07"))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		c := open(listen(t, "127.0.0.1:0"), transport.Remote{Fingerprint: identity.Fingerprint()}).dial(dial.Options{})
		defer c.hangUp()
		c.requireEcho(t)
		c.loop.Do(func(mono.Time) { c.wire.Send(c.session.Local().Candidates[0], datagram) })
		time.Sleep(20 * time.Millisecond)
		c.requireEcho(t)
	})
}
