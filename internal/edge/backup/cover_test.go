package backup

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// fakeEdge is an edge with room, whose standbys hear their viewers at once.
type fakeEdge struct{ Standby }

func (fakeEdge) Condition() Condition {
	return Condition{Willing: true, Serving: true, Room: 100, AtOnce: 100}
}
func (fakeEdge) Candidates() []transport.Candidate { return make([]transport.Candidate, 1) }
func (fakeEdge) TakeOver(Migration) error          { time.Sleep(seatingTime); return nil }
func (fakeEdge) HoldsSeat(string) bool             { return false }

func (fakeEdge) SenderHeardAt(*Description) mono.Time { return mono.Now() }
func (fakeEdge) KeepsUp([]time.Duration) bool         { return true }
func (fakeEdge) SetLines([]string, []int)             {}
func (fakeEdge) ReadFlag(*transport.FlagReading)      {}
func (fakeEdge) AnsweredAt() mono.Time                { return mono.Now() }
func (fakeEdge) Close()                               {}
func (fakeEdge) ExpectCheck()                         {}
func (e fakeEdge) StandBy(_ *Description, watcher transport.StandbyWatcher) (Standby, error) {
	watcher.Reached(make([]udp.Ends, 1))
	return e, nil
}

type noHomes struct{}

func (noHomes) Groups(signal.WatchRequest) []affinity.Group { return nil }
func (noHomes) Neighbours() []string                        { return nil }

func member(name string, machine byte) Member {
	return Member{Name: name, Machine: netip.AddrFrom4([4]byte{10, 0, 0, machine}), Origin: name == "origin", Edge: name != "origin"}
}

// received returns a state as it is after a call.
func received(sent message.Packed[State]) (got message.Packed[State]) {
	if err := got.UnmarshalBinary(testkit.Must(sent.MarshalBinary())); err != nil {
		panic(err)
	}
	return got
}

// rig is one session of an edge that has a backup and an arbiter.
type rig struct {
	cover         Cover
	owner, backup *Service
	sealed        uint64
	choice        uint32
	leases        atomic.Int64  // that the backup has had
	known         atomic.Uint32 // the choice in the latest of those
}

func (r *rig) Counts() transport.Counts { return transport.Counts{Packets: r.sealed} }
func (r *rig) Path() udp.Ends           { return udp.Ends{} }
func (r *rig) SetLease(transport.Lease) {}
func (r *rig) State(bool) State         { return State{Choice: r.choice} }

const tick, oneWay, seatingTime = 20 * time.Millisecond, 30 * time.Millisecond, 200 * time.Millisecond

func (r *rig) step() Right {
	time.Sleep(tick)
	return r.cover.Step(mono.Now(), r, r)
}

func newRig(t *testing.T) *rig {
	mono.Restart()
	r, members, services := new(rig), []Member{member("edge-0", 0), member("edge-1", 1), member("origin", 9)}, map[string]*Service{}
	attached := make(chan struct{})
	dial := func(ctx context.Context, node string) (func(Request) (Reply, error), error) {
		<-attached
		return func(request Request) (Reply, error) {
			time.Sleep(oneWay)
			defer time.Sleep(oneWay)
			if request.Renewal != nil {
				for _, l := range request.Renewal.Leases {
					r.leases.Add(1)
					var state State
					if err := received(l.State).Unpack(&state); err != nil {
						t.Error(err)
					}
					r.known.Store(state.Choice)
				}
			}
			for i := range request.Transfers {
				state := &request.Transfers[i].Lease.State
				*state = received(*state)
			}
			return services[node].Exchange(ctx, request), nil
		}, nil
	}
	t.Cleanup(func() { time.Sleep(time.Second) }) // for the last calls
	for i, m := range members {
		others := slices.Delete(slices.Clone(members), i, i+1)
		services[m.Name] = New(Config{Self: m, Homes: noHomes{}, Members: func() []Member { return others }, Dial: dial, Accepts: func(context.Context, string) bool { return false }, Log: slog.New(slog.DiscardHandler)})
		t.Cleanup(services[m.Name].Close)
	}
	for _, m := range members[:2] {
		services[m.Name].Attach(fakeEdge{}, 1)
	}
	close(attached)
	r.owner, r.backup = services[members[0].Name], services[members[1].Name]
	time.Sleep(time.Second)
	r.cover.Init(r.owner.Owner())
	r.cover.Introduce(Description{Session: "one"}, new(Viewing), "")
	for range time.Second / tick {
		r.step()
	}
	if r.owner.Stats().Covered+r.owner.Stats().CoveredInInterim != 1 {
		t.Fatal("the session is not covered")
	}
	return r
}

func TestASessionWaitsUntilItsBackupHasReplacedAnOutdatedState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.cover.Changed() // the grant of this earlier lease must not count
		r.step()
		r.choice++
		r.cover.Outdated()
		began := time.Now()
		for r.step() == Wait && time.Since(began) < time.Second {
			continue
		}
		if waited := time.Since(began); r.known.Load() != r.choice || waited > 4*oneWay+3*tick {
			t.Errorf("it goes on after %v, when the backup has the state %d", waited, r.known.Load())
		}
	})
}

func TestLeasesComeInTimeForAnyRateAndSeldomForALowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for i, perSecond := range []uint64{700, 5000, 100, 5000} {
			before := r.leases.Load()
			for range 20 * time.Second / tick {
				if r.sealed += perSecond * uint64(tick) / uint64(time.Second); r.step() != Send {
					t.Fatalf("at %d packets a second, the lease runs out", perSecond)
				}
			}
			if leases := r.leases.Load() - before; i == 0 && leases > 3 {
				t.Errorf("%d leases in 20 s", leases)
			}
		}
	})
}

func TestAnOwnerLearnsOfAViewerThatAnswersBeforeTheBackupHasReplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if r := newRig(t); r.cover.HeardElsewhereFor(mono.Now()) == 0 {
			t.Error("the owner knows of no path from the backup")
		}
	})
}

func TestARequestWaitsWhileItsSessionIsBetweenTwoEdges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for !r.cover.HandOver(mono.Now(), r, r, Motive{}, Proposal{}) {
			r.step()
		}
		began := time.Now()
		if err := r.owner.AwaitMigration(t.Context(), "one"); err != nil || time.Since(began) < 2*oneWay {
			t.Errorf("the owner lets it through after %v (%v), before the backup has confirmed the hand-over", time.Since(began), err)
		}
		if err := r.backup.AwaitMigration(t.Context(), "one"); err != nil || r.backup.Stats().TakenOver != 1 {
			t.Errorf("the backup lets it through before the viewer is seated (%v)", err)
		}
	})
}
