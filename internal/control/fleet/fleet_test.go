package fleet

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/launch"
)

const anyPort = "127.0.0.1:0"

// keptPort returns an address that nobody else is given while its member is down.
func keptPort(t *testing.T) string {
	plan := testkit.Must(launch.Plan(launch.Config{Origins: 1, Edges: 1}))
	t.Cleanup(plan.Close)
	return plan.Nodes[0].Gossip.String()
}

// newRing returns a secret for one test: members go on calling a port that was closed, and another test may be given it.
func newRing(t *testing.T) *secret.Ring { return ringOf(t, secret.Generate()) }

func ringOf(t *testing.T, text string) *secret.Ring {
	t.Helper()
	ring, err := secret.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return ring
}

func start(t *testing.T, name, address string, ring *secret.Ring, seeds ...string) *Fleet {
	t.Helper()
	listen := netip.MustParseAddrPort(address)
	f, err := Join(Config{
		Self: Member{Name: name, Roles: []Role{Edge}, Zone: "west"}, Listen: listen, Advertise: listen,
		Seeds: seeds, Ring: ring, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.crash)
	return f
}

func (f *Fleet) crash() {
	f.stop()
	_ = f.list.Shutdown()
}

func awaitAlive(t *testing.T, want int, nodes ...*Fleet) {
	t.Helper()
	deadline := time.Now().Add(20 * time.Second) // less than memberlist's own exchanges would take
	for _, f := range nodes {
		for len(f.View().Alive) != want {
			if time.Now().After(deadline) {
				t.Fatalf("%s knows %d members, want %d", f.config.Self.Name, len(f.View().Alive), want)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestMembersLearnWhoTheOthersAre(t *testing.T) {
	t.Parallel()
	ring := newRing(t)
	a := start(t, "a", anyPort, ring)
	b, c := start(t, "b", anyPort, ring, a.Addr()), start(t, "c", anyPort, ring, a.Addr())
	awaitAlive(t, 3, a, b, c)
	if got := b.View().InZone(Edge, "west"); len(got) != 3 || got[2].Name != "c" {
		t.Errorf("the zone's edges are %v", got)
	}
	c.Leave()
	awaitAlive(t, 2, b)
	if view := b.View(); !view.IsAbsent("c") || view.IsAbsent("a") {
		t.Errorf("the absent are %v", view.Absent)
	}
	if _, ok := b.View().Find("c"); !ok {
		t.Error("an absent member can no longer be found")
	}
	b.roster.forget(mono.Now().Add(2 * ForgetAfter))
	if _, ok := b.View().Find("c"); ok {
		t.Error("a long absent member is still known")
	}
}

func TestASeedThatStartsLateIsJoined(t *testing.T) {
	t.Parallel()
	ring := newRing(t)
	early := start(t, "seed", keptPort(t), ring)
	early.crash()
	waiting := start(t, "waiting", anyPort, ring, early.Addr())
	time.Sleep(3 * firstRetry)
	awaitAlive(t, 2, start(t, "seed", early.Addr(), ring), waiting)
}

func TestASeedThatRestartsIsFoundAgain(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*Fleet){"unnoticed": (*Fleet).crash, "after a goodbye": (*Fleet).Leave} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ring := newRing(t)
			seed := start(t, "seed", keptPort(t), ring)
			a, b := start(t, "a", anyPort, ring, seed.Addr()), start(t, "b", anyPort, ring, seed.Addr())
			awaitAlive(t, 3, seed, a, b)
			stop(seed)
			awaitAlive(t, 3, start(t, "seed", seed.Addr(), ring), a, b)
		})
	}
}

func TestANodeWithoutTheSecretLearnsNothing(t *testing.T) {
	t.Parallel()
	member := start(t, "member", anyPort, newRing(t))
	stranger := start(t, "stranger", anyPort, newRing(t), member.Addr())
	<-stranger.exchange(member.Addr())
	<-member.exchange(stranger.Addr())
	if len(stranger.View().Alive) != 1 || len(member.View().Alive) != 1 {
		t.Errorf("the stranger knows %v, and the member %v", stranger.View().Alive, member.View().Alive)
	}
}

func TestRekeyAdmitsTheNewSecretAndDropsTheOld(t *testing.T) {
	t.Parallel()
	path, ours, theirs := filepath.Join(t.TempDir(), "key"), secret.Generate(), secret.Generate()
	if err := os.WriteFile(path, []byte(ours), 0o600); err != nil {
		t.Fatal(err)
	}
	ring, _ := secret.Load(path)
	seed := start(t, "seed", anyPort, ring)
	if err := os.WriteFile(path, []byte(theirs), 0o600); err != nil {
		t.Fatal(err)
	}
	testkit.Must(ring.Reload()) // a secret outlasts its line by one reading
	if _, err := ring.Reload(); err != nil || seed.Rekey() != nil {
		t.Fatal("the new secret was not taken up")
	}
	<-start(t, "old", anyPort, ringOf(t, ours)).exchange(seed.Addr())
	awaitAlive(t, 2, start(t, "new", anyPort, ringOf(t, theirs), seed.Addr()), seed)
	if _, ok := seed.View().Find("old"); ok {
		t.Error("the old secret still admits")
	}
}

func TestSampleNeverRepeatsAndReachesAll(t *testing.T) {
	var members []Member
	for i := range 10 {
		members = append(members, Member{Name: fmt.Sprint(i)})
	}
	ever := map[string]bool{}
	for round := range 1000 {
		n, names := round%13, map[string]bool{}
		for _, member := range Sample(members, n) {
			names[member.Name] = true
			ever[member.Name] = ever[member.Name] || n == 3
		}
		if len(names) != min(n, len(members)) {
			t.Fatalf("a sample of %d has %d different members", n, len(names))
		}
	}
	for name, picked := range ever {
		if !picked {
			t.Errorf("member %s is never among three", name)
		}
	}
}

func TestARelaysDoorIsListedOnlyWhileEdgesHaveFew(t *testing.T) {
	for edges, want := range map[int]bool{enoughDoors - 1: true, enoughDoors: false} {
		members := []Member{{Name: "relay", Roles: []Role{Relay}, URL: "http://relay"}}
		for i := range edges {
			members = append(members, Member{Name: fmt.Sprint("edge-", i), Roles: []Role{Edge}, URL: "http://edge"})
		}
		doors, _ := newView(members, nil).SampleDoors(DoorKind{}, "", len(members))
		if listed := slices.ContainsFunc(doors, func(m Member) bool { return m.Has(Relay) }); listed != want {
			t.Errorf("beside %d edges, listed is %v", edges, listed)
		}
	}
}

func TestANodeHasJoinedOnceAnotherHasAnsweredOrItHasNoOtherSeed(t *testing.T) {
	t.Parallel()
	ring, address, late := newRing(t), keptPort(t), keptPort(t)
	only := start(t, "only", address, newRing(t), address)
	testkit.Eventually(t, 20*time.Second, "a node that is its only seed has joined", only.Joined)

	address = keptPort(t)
	early := start(t, "early", address, ring, address, late)
	if early.arrive(t.Context()); early.Joined() {
		t.Error("it has joined, though only it has answered")
	}
	start(t, "late", late, ring, address, late)
	testkit.Eventually(t, 20*time.Second, "it has joined", early.Joined)
}
