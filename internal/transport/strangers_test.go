package transport_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/dial"
	"spillway.example/spillway/internal/testkit"
	"spillway.example/spillway/internal/transport"
)

// twoHosts returns a port that is announced at 127.0.0.1, and its address at ::1, where callers seem another host.
func twoHosts(t *testing.T) (*transport.Endpoint, netip.AddrPort) {
	e := testkit.Must(transport.Listen(transport.Config{
		Addr: netip.MustParseAddrPort("[::]:0"), Announce: []netip.Addr{netip.MustParseAddr("127.0.0.1")}, Shards: 3,
	}))
	t.Cleanup(func() { e.Close() })
	return e, netip.AddrPortFrom(netip.IPv6Loopback(), e.Addr().Port())
}

func TestMediaGoesToAnotherHostOnlyWithItsConsent(t *testing.T) {
	t.Parallel()
	e, other := twoHosts(t)
	peer := transport.NewCredentials()
	c := open(e, transport.Remote{Credentials: peer, Fingerprint: identity.Fingerprint()}).dial(dial.Options{})
	defer c.hangUp()
	c.requireEcho(t)

	host := testkit.Must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(other)))
	defer host.Close()
	_ = host.SetReadDeadline(time.Now().Add(patience))
	read := func() []byte {
		buffer := make([]byte, 2048)
		return buffer[:testkit.Must(host.Read(buffer))]
	}
	local := c.session.Local()
	testkit.Must(host.Write(stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(local.Ufrag+":"+peer.Ufrag),
		stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.NewShortTermIntegrity(local.Password)).Raw))
	var challenge stun.Message
	for challenge.Type != stun.BindingRequest {
		if err := stun.Decode(read(), &challenge); err != nil {
			t.Fatalf("a host that had not consented was sent something but STUN: %v", err)
		}
	}
	if err := stun.NewShortTermIntegrity(peer.Password).Check(&challenge); err != nil {
		t.Errorf("the peer would not answer the challenge: %v", err)
	}
	testkit.Must(host.Write(stun.MustBuild(stun.TransactionID, stun.BindingSuccess).Raw))
	time.Sleep(50 * time.Millisecond)
	c.requireEcho(t) // a guess has moved nothing

	testkit.Must(host.Write(stun.MustBuild(&challenge, stun.BindingSuccess).Raw))
	time.Sleep(50 * time.Millisecond)
	if c.session.Close(); transport.Classify(read()) != transport.KindDTLS {
		t.Error("the goodbye did not go to the host that had consented")
	}
}

func TestIdleTCPConnectionsKeepNobodyOut(t *testing.T) {
	e, other := twoHosts(t)
	for range transport.FoyerSize + 10 {
		defer testkit.Must(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(other))).Close()
	}
	began := time.Now()
	c := open(e, transport.Remote{Fingerprint: identity.Fingerprint()}).dial(dial.Options{TCP: true})
	defer c.hangUp()
	if c.requireEcho(t); time.Since(began) > 2*time.Second {
		t.Error("the viewer got in only when the strangers had timed out")
	}
}
