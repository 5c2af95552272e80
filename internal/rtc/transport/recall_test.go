package transport_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

type watched struct{ reached, closed chan struct{} }

func (w watched) Reached([]udp.Ends) { close(w.reached) }
func (w watched) Closed()            { close(w.closed) }

// See journal/bugs/late-recall-takes-the-path.md.
func TestALateAnswerToAClosedStandbyLeavesItsSuccessorThePath(t *testing.T) {
	t.Parallel()
	e, local, remote := listen(t, "127.0.0.1:0"), dial.NewLocal(identity).Credentials, transport.Remote{Credentials: dial.NewLocal(identity).Credentials}
	viewer := testkit.Must(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(e.Addr())))
	defer viewer.Close()
	testkit.Must(0, viewer.SetDeadline(time.Now().Add(patience)))
	recall := func() (*transport.Session, watched) {
		watcher := watched{make(chan struct{}), make(chan struct{})}
		standby := testkit.Must(e.StandBy("session", local, remote, watcher))
		standby.Recall([]udp.Ends{{Peer: netip.MustParseAddrPort(viewer.LocalAddr().String())}}, false)
		return standby, watcher
	}
	read := func() (check *stun.Message) {
		datagram := make([]byte, 1500)
		size, err := viewer.Read(datagram)
		if err != nil {
			t.Fatal("the standby does not hear the viewer:", err)
		}
		if check = (&stun.Message{Raw: datagram[:size]}); check.Decode() != nil {
			return nil
		}
		return check
	}
	answer := func(check *stun.Message) { testkit.Must(viewer.Write(stun.MustBuild(check, stun.BindingSuccess).Raw)) }

	first, watcher := recall()
	late := read()
	first.Close()
	await(t, watcher.closed, "the first standby's end")
	second, watcher := recall()
	check := read()
	for check.TransactionID == late.TransactionID {
		check = read()
	}
	answer(check)
	await(t, watcher.reached, "the second standby's path")
	answer(late)

	second.Abort() // its DTLS alert follows an answer to its checks
	for check = read(); check != nil; check = read() {
		answer(check)
	}
}
