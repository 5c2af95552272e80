package node

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// Closing an edge's backup service makes it dead to the other edges, while doors and its viewers still reach it.

func TestAChoiceMadeJustBeforeAFailureHolds(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		v := f.connectStock("streams=game&mute=1", 1, 1)
		f.wantPlaying(v, "at first", "10")
		f.patch(v, `{"mute":[false]}`)
		f.edges[0].backups.Close()
		f.wantPlaying(v, "after the failure", "11")
		f.patch(v, `{"mute":[true]}`)
		f.edges[1].backups.Close()
		f.wantPlaying(v, "after a second failure", "10")
	})
}

func TestATokenRenewedJustBeforeAFailureCanBeRevoked(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		conn := f.connect(f.token(token.Watch, "cup"), dial.Options{})
		time.Sleep(2 * time.Second)
		renewed := f.token(token.Watch, "cup")
		f.expect(f.do(http.MethodPatch, conn.Grant.Location, `{"renew":true}`, "Content-Type", "application/json", "Authorization", "Bearer "+renewed), http.StatusNoContent, "")
		f.edges[0].backups.Close()
		f.eventually("the backup has the session", func() bool { return f.edges[1].backups.Stats().TakenOver == 1 })
		f.write(f.revoked, renewed+"\n")
		f.awaitGoodbye(conn)
	})
}

func TestASessionDeletedJustBeforeAFailureStaysEnded(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		v := f.connectStock("streams=game", 1, 1)
		f.wantPlaying(v, "at first", "11")
		f.expect(f.do(http.MethodDelete, v.url, ""), http.StatusOK, "")
		f.edges[0].backups.Close()
		time.Sleep(3 * time.Second)
		for _, edge := range f.edges {
			if edge.backups.Stats().TakenOver > 0 {
				t.Errorf("%s has revived the session", edge.plan.Name)
			}
		}
	})
}

func TestADeadBackupHoldsARequestUpOnlyBriefly(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		v := f.connectStock("streams=game&mute=1", 1, 1)
		f.wantPlaying(v, "at first", "10")
		f.edges[1].Close()
		began := time.Now()
		if f.patch(v, `{"mute":[false]}`); time.Since(began) > 400*time.Millisecond {
			t.Errorf("the request took %v", time.Since(began))
		}
		time.Sleep(200 * time.Millisecond)
		f.edges[0].backups.Close()
		f.wantPlaying(v, "at the other backup", "11")
	})
}

func TestAnEdgeThatIsLosingASessionConfirmsNoChange(t *testing.T) {
	t.Parallel()
	for _, method := range []string{http.MethodPatch, http.MethodDelete} {
		t.Run(method, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				f := newMigratingFleet(t)
				v := f.connectStock("streams=game&mute=1", 1, 1)
				f.wantPlaying(v, "at first", "10")
				f.edges[0].backups.Close()
				request := func() response { return f.do(method, v.url, `{"mute":[false]}`, "Content-Type", "application/json") }
				f.expect(request(), http.StatusServiceUnavailable, signal.Unavailable)
				if method == http.MethodPatch {
					f.expect(request(), http.StatusNoContent, "")
					f.wantPlaying(v, "after a second request", "11")
				} else {
					f.expect(request(), http.StatusOK, "")
					f.wantPlaying(v, "after a second request", "00")
				}
			})
		})
	}
}
