package transport_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// exposed is a handler that hands its Conn to the test.
type exposed struct {
	echo
	conns chan *transport.Conn
}

func newExposed() exposed { return exposed{echo{make(chan struct{})}, make(chan *transport.Conn, 1)} }

func (h exposed) Tick(_ mono.Time, conn *transport.Conn) mono.Time {
	h.conns <- conn
	return mono.Never
}

// onShard runs a task on a session's shard, and waits for it.
func onShard(t *testing.T, s *transport.Session, task func()) {
	t.Helper()
	done := make(chan struct{})
	s.Do(func(mono.Time) { task(); close(done) })
	await(t, done, "the shard")
}

func write(conn *transport.Conn, index uint64, payload string) {
	p := gcm.Packet{Payload: []byte(payload), HeaderSize: 12}
	copy(p.Header[:], []byte{0x80, 96, byte(index >> 8), byte(index), 11: 7})
	p.Nonce.Set(7, index)
	conn.WriteRTP([]gcm.Packet{p})
}

func TestABackupTakesASessionOverAcrossARollover(t *testing.T) {
	for name, c := range map[string]struct {
		addr             string
		counter, passive bool
	}{
		"GCM":                           {addr: "127.0.0.1:0"},
		"CM, IPv6 and a passive client": {"[::1]:0", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			owner, backup, first, second, client := listen(t, c.addr), listen(t, c.addr), newExposed(), newExposed(), dial.NewLocal(identity)
			remote := transport.Remote{Credentials: client.Credentials, Fingerprint: identity.Fingerprint(), Passive: c.passive}
			session := testkit.Must(owner.Open(remote, first))
			local := session.Local()
			standby := testkit.Must(backup.StandBy(session.ID(), local.Credentials, remote, unwatched{}))
			requireRefusal(t, backup, local.Credentials, stun.CodeBadRequest)

			v := &call{connected: make(chan struct{}), echoes: make(chan []byte, 8), failed: make(chan error, 1)}
			answer := &dial.Answer{Credentials: local.Credentials, Fingerprint: local.Fingerprint, Active: local.Active}
			for _, addr := range []netip.AddrPort{owner.Addr(), backup.Addr()} {
				answer.Candidates = append(answer.Candidates, transport.Candidate{Addr: addr})
			}
			v.loop = dial.NewLoop(func(now mono.Time) mono.Time { return v.peer.Tick(now) })
			v.loop.Do(func(now mono.Time) {
				v.peer = dial.NewPeer(now, client, answer, dial.Options{CounterMode: c.counter}, v.loop.Wire(v), v)
			})
			defer v.hangUp()
			await(t, v.connected, "the handshake")
			requireNext := func(want string) {
				t.Helper()
				if got := await(t, v.echoes, want); string(got) != want {
					t.Fatalf("got %q, want %q", got, want)
				}
			}

			conn, until := await(t, first.conns, "the owner"), new(atomic.Int64)
			var secrets transport.Secrets
			onShard(t, session, func() {
				until.Store(int64(mono.Never))
				conn.SetLease(transport.Lease{Packets: 2, Until: [2]*atomic.Int64{until}})
				write(conn, 30_000, "one")
				write(conn, 60_000, "two")
				write(conn, 60_001, "beyond the lease of packets")
				until.Store(int64(mono.Now()))
				conn.SetLease(transport.Lease{Packets: 100, Until: [2]*atomic.Int64{nil, until}})
				write(conn, 60_002, "chosen before a stall")
				secrets = testkit.Must(conn.Secrets())
				conn.Close()
			})
			requireNext("one")
			requireNext("two")
			requireNext("chosen before a stall")
			time.Sleep(100 * time.Millisecond) // a goodbye would have arrived

			if err := standby.TakeOver(secrets, transport.Counts{}, netip.AddrPort{}, second); err != nil {
				t.Fatal(err)
			}
			conn = await(t, second.conns, "the viewer's answer")
			onShard(t, standby, func() { write(conn, 69_000, "three") })
			requireNext("three")
		})
	}
}

type unwatched struct{}

func (unwatched) Reached([]udp.Ends) {}
func (unwatched) Closed()            {}
