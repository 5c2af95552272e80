package audience

import (
	"net"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/record"
)

// echo stands in for a session. It sends a ping back, and notes its arrival on the viewer's clock.
type echo struct {
	wire     *wire
	arrivals chan mono.Time
}

func (e *echo) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if string(datagram) == "ping" { // its socket listens on every address, where strays come too
		e.wire.Send(from, datagram)
		e.arrivals <- now
	}
}

// TestDelayIsHonest checks that handling a packet early brings neither it nor its answer forward.
func TestDelayIsHonest(t *testing.T) {
	const delay = 30 * time.Millisecond
	for name, settings := range map[string]link.Settings{
		"handled at once": {Delay: delay},
		"held":            {Delay: delay, Reorder: 1e-9},
	} {
		t.Run(name, func(t *testing.T) {
			server, session := echoBehind(t, settings)
			buffer := make([]byte, 100)
			_, viewer, err := server.ReadFromUDPAddrPort(buffer)
			sent := mono.Now()
			if err == nil {
				_, err = server.WriteToUDPAddrPort([]byte("ping"), viewer)
			}
			written := mono.Now()
			if err == nil {
				_, err = server.Read(buffer)
			}
			if err != nil {
				t.Fatal(err)
			}
			const clockError = time.Millisecond // in converting the kernel's wall-clock stamp
			if trip := mono.Now().Sub(sent); trip < 2*delay-clockError {
				t.Errorf("the round trip took %v", trip)
			}
			if arrival := <-session.arrivals; arrival < sent.Add(delay-clockError) || arrival > written.Add(2*delay) {
				t.Errorf("it arrived after %v", arrival.Sub(sent))
			}
		})
	}
}

// echoBehind returns a socket that an echo behind the given link has greeted.
func echoBehind(t *testing.T, settings link.Settings) (*net.UDPConn, *echo) {
	server, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(testkit.Quiet)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	_ = server.SetReadDeadline(time.Now().Add(10 * time.Second))
	a, err := Start(Config{Judge: check.NewAudience(time.Now()), Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(a.Close)
	spec := Spec{URL: "http://unused.invalid/whep/cup/game", Link: settings, Profile: check.Profile{Witness: true, Streams: []check.Want{{}}}}
	v, err := newViewer(a, a.workers[0], spec)
	if err != nil {
		t.Fatal(err)
	}
	v.core.Close() // so that it sends no offer
	session := &echo{arrivals: make(chan mono.Time, 1)}
	v.worker.post(func() {
		v.worker.admit(v)
		v.do(v.join)
		session.wire = driver{v}.Wire("", session).(*wire)
		session.wire.established = true
	})
	v.post(func(mono.Time) {
		session.wire.Send(transport.Candidate{Addr: server.LocalAddr().(*net.UDPAddr).AddrPort()}, []byte("hello"))
	})
	return server, session
}

func TestAReusedIndexFailsTheRunThoughTheLinkLosesBothPackets(t *testing.T) {
	server, session := echoBehind(t, link.Settings{Loss: 1, Only: link.Down})
	_, viewer, err := server.ReadFromUDPAddrPort(make([]byte, 100))
	if err != nil {
		t.Fatal(err)
	}
	for _, sealed := range []string{"one packet's tag.", "and another's one"} {
		testkit.Must(server.WriteToUDPAddrPort([]byte("\x80\x60\x00\x05timeSSRC"+sealed), viewer))
	}
	judge := session.wire.viewer.audience.config.Judge
	for deadline := time.Now().Add(10 * time.Second); judge.Progress(time.Now()).Flaws == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	p1 := check.Judge(judge.Record(time.Now(), record.Part{}), check.Fleet{}, nil).Promises[0]
	if p1.Broken != 1 || !strings.Contains(p1.Evidence[0].What, "SRTP index 5") {
		t.Errorf("the verdict on P1 is %+v", p1)
	}
}

func TestWhatTheLabsOwnSocketLosesVoidsTheRunAndIsNotTheServersFault(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other kernels do not count a socket's losses")
	}
	for _, flooded := range []bool{false, true} {
		server, session := echoBehind(t, link.Settings{})
		_, address, err := server.ReadFromUDPAddrPort(make([]byte, 100))
		if err != nil {
			t.Fatal(err)
		}
		v, done := session.wire.viewer, make(chan struct{})
		v.post(func(mono.Time) { // the worker reads nothing meanwhile
			for junk, sent := make([]byte, 60_000), 0; flooded && sent < 3*udp.BufferSize; sent += len(junk) {
				testkit.Must(server.WriteToUDPAddrPort(junk, address))
			}
			session.wire.read()
			testkit.Must(server.WriteToUDPAddrPort([]byte("ping"), address))
		})
		<-session.arrivals
		v.post(func(now mono.Time) {
			v.scribe.Viewer.Admitted(v.audience.time(now), "edge", nil)
			for _, number := range []uint16{1, 5} {
				v.scribe.Packet(v.audience.time(now), 0, 0, &rtp.Header{SequenceNumber: number}, nil)
			}
			v.scribe.NACKed(now, 3)
			close(done)
		})
		<-done
		overflowed := v.worker.dropped.Load() > 0
		verdict := check.Judge(v.audience.config.Judge.Record(time.Now(), record.Part{}), check.Fleet{}, nil)
		if p1, p7 := verdict.Promises[0].Broken > 0, verdict.Promises[6].Broken > 0; overflowed != flooded || p1 == overflowed || p7 == overflowed {
			t.Errorf("flooded %t: overflowed %t, P1 broken %t, P7 broken %t", flooded, overflowed, p1, p7)
		}
	}
}
