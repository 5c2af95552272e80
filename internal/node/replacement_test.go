package node

import (
	"fmt"
	"net/http"
	"path"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAViewerThatKeepsBothSessionsLosesTheOldOne(t *testing.T) {
	for _, ended := range []string{"neither", "old", "new"} {
		for _, fate := range []string{"stays", "drains"} {
			t.Run(fmt.Sprint("it ends ", ended, ", and the edge ", fate), func(t *testing.T) {
				t.Parallel()
				virtual.Test(t, func(t *testing.T) { replaceASession(t, ended, fate == "drains") })
			})
		}
	}
}

func replaceASession(t *testing.T, ended string, drains bool) {
	f := newMigratingFleet(t)
	viewerToken := f.token(token.Watch, "cup")
	old := f.connect(viewerToken, dial.Options{})
	replace := func() *dial.Conn {
		granted := f.ask(viewerToken, "?ticket="+old.Grant.Ticket+"&replaces="+path.Base(old.Grant.Location), dial.Options{})
		conn := testkit.Must(granted.Connect(t.Context(), ample))
		t.Cleanup(conn.Abandon)
		return conn
	}
	expectSeats := func(want int) {
		t.Helper()
		seats := 0
		for _, edge := range f.edges {
			seats += edge.edge.Stats().Viewers
		}
		if seats != want {
			t.Errorf("the viewer holds %d seats, and not %d", seats, want)
		}
	}
	due, sessions := time.Now().Add(26*time.Second), map[string]*dial.Conn{"old": old, "new": replace()}
	if time.Sleep(5 * time.Second); drains {
		<-f.edges[0].Drain()
	}
	expectSeats(1)
	third := replace()
	expectSeats(2) // a seat is shared only once
	f.expect(f.do(http.MethodDelete, third.Grant.Location, ""), http.StatusOK, "")
	if conn := sessions[ended]; conn != nil {
		f.expect(f.do(http.MethodDelete, conn.Grant.Location, ""), http.StatusOK, "")
	}
	time.Sleep(time.Until(due))
	for name, conn := range sessions {
		lives := f.do(http.MethodGet, conn.Grant.Location, "").status == http.StatusNoContent
		if lives != ((name == "old") == (ended == "new")) {
			t.Errorf("the %s session lives: %v", name, lives)
		}
	}
}

func TestBothSessionsOfASeatMigrateToABackupsLastSeat(t *testing.T) {
	for name, fail := range map[string]func(*Node){"drains": func(n *Node) { <-n.Drain() }, "dies": func(n *Node) { n.backups.Close() }} {
		t.Run("the edge "+name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				f := newMigratingFleet(t, func(c *Config) { c.Seats = 1 })
				f.web = &http.Client{Transport: stockOffers{http.DefaultTransport}}
				<-f.edges[2].Drain()
				viewerToken := f.token(token.Watch, "cup")
				old := f.connect(viewerToken, dial.Options{}).Grant
				granted := f.ask(viewerToken, "?ticket="+old.Ticket+"&replaces="+path.Base(old.Location), dial.Options{})
				t.Cleanup(testkit.Must(granted.Connect(t.Context(), ample)).Abandon)
				time.Sleep(2 * time.Second)
				fail(f.edges[0])
				time.Sleep(4 * time.Second)
				if sessions, seats := f.edges[1].backups.Stats().TakenOver, f.edges[1].edge.Stats().Viewers; sessions != 2 || seats != 1 {
					t.Errorf("the backup has taken %d sessions over, on %d seats", sessions, seats)
				}
			})
		})
	}
}

func TestAReplacementWhoseAnswerWasLostCanBeRepeated(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		viewerToken := f.token(token.Watch, "cup")
		old := f.connect(viewerToken, dial.Options{}).Grant
		for range 2 {
			f.ask(viewerToken, "?ticket="+old.Ticket+"&replaces="+path.Base(old.Location), dial.Options{})
		}
		if f.edges[0].edge.Stats().Viewers != 1 {
			t.Error("the repeated offer takes a second seat")
		}
	})
}

func TestOfTwoReplacementsTheFirstToConnectSharesTheSeat(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		virtual.Test(t, func(t *testing.T) {
			f := newMigratingFleet(t)
			viewerToken := f.token(token.Watch, "cup")
			old := f.connect(viewerToken, dial.Options{}).Grant
			query := "?ticket=" + old.Ticket + "&replaces=" + path.Base(old.Location)
			a, b := f.ask(viewerToken, query, dial.Options{}), f.ask(viewerToken, query, dial.Options{})
			if first == 1 {
				a, b = b, a
			}
			t.Cleanup(testkit.Must(a.Connect(t.Context(), ample)).Abandon)
			time.Sleep(time.Second)
			shared := f.edges[0].edge.Stats().Viewers
			t.Cleanup(testkit.Must(b.Connect(t.Context(), ample)).Abandon)
			time.Sleep(time.Second)
			if apart := f.edges[0].edge.Stats().Viewers; shared != 1 || apart != 2 {
				t.Errorf("two sessions hold %d seats, and three hold %d", shared, apart)
			}
			f.expect(f.do(http.MethodDelete, b.Location, ""), http.StatusOK, "")
			if time.Sleep(25 * time.Second); f.do(http.MethodGet, old.Location, "").status == http.StatusNoContent {
				t.Error("the old session was not ended")
			}
		})
	}
}

func TestASpareReplacementCannotJoinASeatThatHasBeenPassedOn(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		viewerToken := f.token(token.Watch, "cup")
		old := f.connect(viewerToken, dial.Options{}).Grant
		query := func() string { return "?ticket=" + old.Ticket + "&replaces=" + path.Base(old.Location) }
		spare := f.ask(viewerToken, query(), dial.Options{})
		for range 2 {
			next := testkit.Must(f.ask(viewerToken, query(), dial.Options{}).Connect(t.Context(), ample))
			t.Cleanup(next.Abandon)
			f.expect(f.do(http.MethodDelete, old.Location, ""), http.StatusOK, "")
			time.Sleep(200 * time.Millisecond)
			old = next.Grant
		}
		t.Cleanup(testkit.Must(spare.Connect(t.Context(), ample)).Abandon)
		if time.Sleep(time.Second); f.edges[0].edge.Stats().Viewers != 2 {
			t.Error("two lasting sessions share a seat")
		}
	})
}
