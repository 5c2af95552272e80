package fleet

import (
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

func startWithVoters(t *testing.T, name, address string, ring *secret.Ring, voters ...string) *Fleet {
	listen := netip.MustParseAddrPort(address)
	f := testkit.Must(Join(Config{
		Self: Member{Name: name}, Listen: listen, Advertise: listen, Seeds: voters, Voters: voters, Ring: ring, Log: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(f.crash)
	return f
}

func TestTheListOfVotersDoesNotShrinkWithGossip(t *testing.T) {
	t.Parallel()
	ring, voters := newRing(t), []string{keptPort(t), keptPort(t), keptPort(t)}
	a := startWithVoters(t, "a", voters[0], ring, append(voters, voters[0], voters[0])...)
	if a.ReachesMajority() || len(a.Voters()) != 3 {
		t.Errorf("one voter of three, listed three times, has %+v", a.Voters())
	}
	b := startWithVoters(t, "b", voters[1], ring, voters...)
	if awaitAlive(t, 2, a, b); !a.ReachesMajority() || !b.ReachesMajority() {
		t.Errorf("two voters of three are no majority: %+v", a.Voters())
	}
	b.Leave()
	if awaitAlive(t, 1, a); a.ReachesMajority() || !slices.Contains(a.Voters(), Voter{Address: voters[1], Name: "b"}) {
		t.Errorf("the last voter of three has %+v", a.Voters())
	}
}

func TestANodeWithoutVotersIsItsOwnAndOthersFindItByName(t *testing.T) {
	t.Parallel()
	ring := newRing(t)
	a := startWithVoters(t, "a", anyPort, ring)
	if want := (Voters{{Address: a.Addr(), Name: "a", Alive: true, Self: true}}); !slices.Equal(a.Voters(), want) {
		t.Errorf("its voters are %+v", a.Voters())
	}
	b := startWithVoters(t, "b", anyPort, ring, strings.Replace(a.Addr(), "127.0.0.1", "LocalHost", 1))
	for deadline := time.Now().Add(20 * time.Second); !b.ReachesMajority(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the other's voters are %+v", b.Voters())
		}
	}
}

// A node that is paused through a rotation wakes with every member still listed as alive.
func TestANodeThatHasHeardNobodyLatelyDoubtsItsSecret(t *testing.T) {
	t.Parallel()
	ring, voters := newRing(t), []string{keptPort(t), keptPort(t)}
	a, b := startWithVoters(t, "a", voters[0], ring, voters...), startWithVoters(t, "b", voters[1], ring, voters...)
	awaitAlive(t, 2, a) // a voter may answer a call before it lists itself
	testkit.Eventually(t, 20*time.Second, "it knows its secret", a.HasFleetsSecret)
	a.crash()
	b.crash()
	testkit.Eventually(t, 20*time.Second, "it doubts its secret", func() bool {
		a.standing.heardAt.Store(int64(mono.Now().Add(-heardLife)))
		return a.ReachesMajority() && !a.HasFleetsSecret()
	})
}

func TestASeedCountsAsAVoterAtAnAddressThatItDoesNotAdvertise(t *testing.T) {
	t.Parallel()
	ring := newRing(t)
	a, forwarder := startWithVoters(t, "a", anyPort, ring), testkit.Must(net.Listen("tcp", anyPort))
	defer forwarder.Close()
	go func() {
		for in, err := forwarder.Accept(); err == nil; in, err = forwarder.Accept() {
			if out, err := net.Dial("tcp", a.Addr()); err == nil {
				go func() { _, _ = io.Copy(out, in); out.Close() }()
				go func() { _, _ = io.Copy(in, out); in.Close() }()
			}
		}
	}()
	b := startWithVoters(t, "b", anyPort, ring, forwarder.Addr().String())
	testkit.Eventually(t, 20*time.Second, "it speaks for the fleet", func() bool { return b.HasFleetsSecret() && b.AccountsForMajority() })
}
