package transport_test

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

func checkWith(credentials transport.Credentials) []byte {
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(credentials.Ufrag+":peer"),
		stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.NewShortTermIntegrity(credentials.Password), stun.Fingerprint).Raw
}

// bare is a peer that sends one check from each address, and answers none.
type bare struct {
	t       *testing.T
	session *transport.Session
	socket  atomic.Pointer[net.UDPConn]
	dtls    *transport.DTLS
	keys    *transport.Keys
	seq     uint16
	echoes  chan netip.Addr // where each arrived
}

func connectBare(t *testing.T, e *transport.Endpoint, remote transport.Remote) *bare {
	remote.Fingerprint = identity.Fingerprint()
	b := &bare{t: t, session: open(e, remote).session, echoes: make(chan netip.Addr, 100)}
	done, started := make(chan *transport.Keys, 1), make(chan struct{})
	b.moveTo("127.0.0.1", started)
	b.dtls = transport.StartDTLS(transport.DTLSConfig{
		Client: true, Identity: identity, RemoteFingerprint: b.session.Local().Fingerprint,
		Send: b.send, Done: func(keys *transport.Keys, _ error) { done <- keys },
	})
	close(started)
	t.Cleanup(b.dtls.Close)
	b.keys = await(t, done, "the handshake")
	return b
}

func (b *bare) send(datagram []byte) { _, _ = b.socket.Load().Write(datagram) }

// moveTo goes on from another host. What arrives there is read once started is closed.
func (b *bare) moveTo(host string, started <-chan struct{}) {
	addr := netip.MustParseAddr(host)
	socket := dialFrom(b.t, host, b.session)
	b.socket.Store(socket)
	b.send(checkWith(b.session.Local().Credentials))
	go func() {
		<-started
		buffer := make([]byte, 2048)
		for n, err := socket.Read(buffer); err == nil; n, err = socket.Read(buffer) {
			switch transport.Classify(buffer[:n]) {
			case transport.KindDTLS:
				b.dtls.Receive(buffer[:n])
			case transport.KindRTP:
				b.echoes <- addr
			}
		}
	}()
}

// echoesAt sends packets for a while, and reports whether one comes back to the host.
func (b *bare) echoesAt(host string, within time.Duration) bool {
	for end := time.Now().Add(within); time.Now().Before(end); {
		b.seq++
		packet := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: 7, SequenceNumber: b.seq}, Payload: []byte("kickoff")}
		b.send(testkit.Must(b.keys.SealRTP(testkit.Must(packet.Marshal()))))
		select {
		case at := <-b.echoes:
			if at.String() == host {
				return true
			}
		case <-time.After(100 * time.Millisecond):
		}
	}
	return false
}

func TestOnlyASenderIsFollowedToAHostThatAnswersNoChallenge(t *testing.T) {
	t.Parallel()
	started := make(chan struct{})
	close(started)
	for sends, wait := range map[bool]time.Duration{true: patience, false: 1500 * time.Millisecond} {
		b := connectBare(t, listen(t, "127.0.0.1:0"), transport.Remote{Sends: sends})
		if !b.echoesAt("127.0.0.1", patience) {
			t.Fatal("no echo")
		}
		if b.moveTo("127.0.0.2", started); b.echoesAt("127.0.0.2", wait) != sends {
			t.Errorf("a peer that sends: %v; was followed: %v", sends, !sends)
		}
	}
}

func TestAnotherSessionsCheckDoesNotSilenceAnAddress(t *testing.T) {
	e := listen(t, "127.0.0.1:0")
	b := connectBare(t, e, transport.Remote{})
	if !b.echoesAt("127.0.0.1", patience) {
		t.Fatal("no echo")
	}
	others := []*call{open(e, transport.Remote{}), open(e, transport.Remote{})}
	for _, other := range others {
		b.send(checkWith(other.session.Local().Credentials))
	}
	for _, other := range slices.Backward(others) {
		for len(b.echoes) > 0 {
			<-b.echoes
		}
		if !b.echoesAt("127.0.0.1", 5*time.Second) {
			t.Fatal("the session is no longer heard")
		}
		other.session.Close()
		await(t, other.closed, "the other session to end")
	}
}

func TestAnEchoThatIsTooLargeToSealEndsOnlyItsSession(t *testing.T) {
	e := listen(t, "127.0.0.1:0")
	c := open(e, transport.Remote{Fingerprint: identity.Fingerprint()}).dial(dial.Options{})
	defer c.hangUp()
	c.requireEcho(t)
	packet := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: 7, SequenceNumber: 100}, Payload: make([]byte, 1500)}
	c.loop.Do(func(mono.Time) { c.peer.WriteRTP(testkit.Must(packet.Marshal())) })
	if err := await(t, c.failed, "the server's goodbye"); !errors.Is(err, dial.ErrClosedByServer) {
		t.Error(err)
	}
}

func dialFrom(t *testing.T, host string, session *transport.Session) *net.UDPConn {
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)}, net.UDPAddrFromAddrPort(session.Local().Candidates[0].Addr))
	if err != nil {
		t.Skipf("this system has no %s: %v", host, err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestOnlyASenderIsHeardFromANewAddressBeforeItsNextCheck(t *testing.T) {
	t.Parallel()
	for sends, wait := range map[bool]time.Duration{true: 5 * time.Second, false: time.Second} {
		e := listen(t, "127.0.0.1:0")
		b, twin := connectBare(t, e, transport.Remote{Sends: sends}), connectBare(t, e, transport.Remote{Sends: sends})
		if !twin.echoesAt("127.0.0.1", patience) || !b.echoesAt("127.0.0.1", patience) { // with one SSRC
			t.Fatal("no echo")
		}
		time.Sleep(200 * time.Millisecond)
		for len(b.echoes) > 0 {
			<-b.echoes
		}
		moved := dialFrom(t, "127.0.0.2", b.session)
		if b.socket.Store(moved); b.echoesAt("127.0.0.1", wait) != sends {
			t.Errorf("a peer that sends: %v; was heard: %v", sends, !sends)
		}
		_ = moved.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if _, err := moved.Read(make([]byte, 2048)); err == nil {
			t.Error("an address that has passed no check was sent a datagram")
		}
	}
}

func TestTheHandshakeIsAnsweredOnThePathOfTheHello(t *testing.T) {
	session := open(listen(t, "127.0.0.1:0"), transport.Remote{Fingerprint: identity.Fingerprint()}).session
	deaf, working := dialFrom(t, "127.0.0.1", session), dialFrom(t, "127.0.0.1", session)
	credentials, buffer := session.Local().Credentials, make([]byte, 2048)
	for _, socket := range []*net.UDPConn{deaf, working} {
		check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(credentials.Ufrag+":peer"),
			stun.NewShortTermIntegrity(credentials.Password), stun.Fingerprint)
		testkit.Must(socket.Write(check.Raw))
		_ = socket.SetReadDeadline(time.Now().Add(patience))
		testkit.Must(socket.Read(buffer))
	}
	done := make(chan error, 1)
	handshake := transport.StartDTLS(transport.DTLSConfig{
		Client: true, Identity: identity, RemoteFingerprint: session.Local().Fingerprint,
		Send: func(datagram []byte) { _, _ = working.Write(datagram) }, Done: func(_ *transport.Keys, err error) { done <- err },
	})
	defer handshake.Close()
	go func() {
		for n, err := working.Read(buffer); err == nil; n, err = working.Read(buffer) {
			handshake.Receive(buffer[:n])
		}
	}()
	if err := await(t, done, "the handshake"); err != nil {
		t.Error(err)
	}
}

func TestAViewerWhoseHelloIsOverdueIsCheckedOnEachOfItsPaths(t *testing.T) {
	session := open(listen(t, "127.0.0.1:0"), transport.Remote{Fingerprint: identity.Fingerprint()}).session
	sockets := []*net.UDPConn{dialFrom(t, "127.0.0.1", session), dialFrom(t, "127.0.0.1", session)}
	for _, socket := range sockets {
		testkit.Must(socket.Write(checkWith(session.Local().Credentials)))
	}
	for i, socket := range sockets {
		_ = socket.SetReadDeadline(time.Now().Add(patience))
		for message := new(stun.Message); message.Type != stun.BindingRequest; {
			buffer := make([]byte, 2048)
			n, err := socket.Read(buffer)
			if err != nil || stun.Decode(buffer[:n], message) != nil {
				t.Fatalf("path %d got no check: %v", i, err)
			}
		}
	}
}
