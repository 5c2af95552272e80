package revocation

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/fleet"
)

func wantRunning(t *testing.T, when string, r Roll, want ...string) {
	t.Helper()
	if got := slices.Sorted(slices.Values(r.running())); !slices.Equal(got, want) {
		t.Errorf("%s, the roll has %v and not %v", when, got, want)
	}
}

func TestTheRollKeepsALostNodeForAWeekAndNoDrainedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := testkit.Must(OpenRoll("", ""))
		for _, q := range []query{{Caller: "lost", Run: 1}, {Caller: "drained", Run: 1, Drained: true}, {Caller: "drained", Run: 1}} { // the last was delayed
			r.enrol(q)
		}
		time.Sleep(6 * 24 * time.Hour)
		wantRunning(t, "after six days", r, "lost")
		time.Sleep(2 * 24 * time.Hour)
		wantRunning(t, "after eight days", r)
	})
}

func TestANodeThatIsCutOffRefusesNewHoldersLongBeforeTheRollForgetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, s := testkit.Must(OpenRoll("", "")), &Service{lease: lease, config: Config{Changed: func() {}, Voters: func() fleet.Voters { return nil }}}
		r.enrol(query{Caller: "cut-off", Run: 1})
		s.renew(time.Now())
		for hour := 1; hour <= 8*24; hour++ {
			time.Sleep(time.Hour + time.Second)
			if admits := s.Doubt(false) == nil; admits != (hour < 24) || hour < 6*24 && len(r.running()) == 0 || s.Doubt(true) != nil || s.LeaseWarning() == "" {
				t.Fatalf("after %d hours it says %v, warns %q, and the roll has %v", hour, s.Doubt(false), s.LeaseWarning(), r.running())
			}
		}
	})
}

func TestWordOfADrainDoesNotStrikeOffALaterProcess(t *testing.T) {
	saw, missed := testkit.Must(OpenRoll("", "")), testkit.Must(OpenRoll("", ""))
	saw.enrol(query{Caller: "edge", Run: 100, Drained: true})
	missed.enrol(query{Caller: "edge", Run: 200})
	missed.Merge(saw.All()...)
	wantRunning(t, "after a restart", missed, "edge")
	saw.enrol(query{Caller: "edge", Run: saw.enrol(query{Caller: "edge", Run: 50})})
	wantRunning(t, "after a restart with a slow clock", saw, "edge")
}

func TestANewcomerIsOnDiskAtOnceAndADrainOnceTheNodeCloses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "members.log")
	testkit.Must(0, os.WriteFile(path, []byte("damaged"), 0o600))
	synctest.Test(t, func(t *testing.T) { // in which no disk is slow
		r, err := OpenRoll(path, "")
		if err == nil {
			t.Error("the damage has passed")
		}
		r.enrol(query{Caller: "drained", Run: 1})
		r.enrol(query{Caller: "running", Run: 1})
		wantRunning(t, "after a kill", testkit.Must(OpenRoll(path, "")), "drained", "running")
		r.enrol(query{Caller: "drained", Run: 1, Drained: true})
		testkit.Must(0, r.Close())
		wantRunning(t, "after a stop", testkit.Must(OpenRoll(path, "")), "running")
	})
}

func TestTheRollNamesOnlyTheLatestOfVeryManyNodes(t *testing.T) {
	r := testkit.Must(OpenRoll("", ""))
	for i := range 2 * maxNamed {
		r.Merge(presence{Name: time.Duration(i).String(), Seen: time.Now().Add(-2 * time.Hour).Unix()})
	}
	r.enrol(query{Caller: "latest", Run: 1})
	if names := r.running(); len(names) != maxNamed || names[0] != "latest" {
		t.Errorf("it names %d nodes, from %s on", len(names), names[0])
	}
}

func TestANodeThatStartedAgainUnseenAfterItsDrainIsAStranger(t *testing.T) {
	r := testkit.Must(OpenRoll("", ""))
	view := &fleet.View{Absent: []fleet.Member{{Name: "edge", Drained: true}}}
	r.enrol(query{Caller: "edge", Run: 1, Drained: true})
	if strangers := r.unlisted(view); len(strangers) > 0 {
		t.Errorf("after the drain, the strangers are %v", strangers)
	}
	r.enrol(query{Caller: "edge", Run: 2})
	for _, view := range []*fleet.View{view, {Missed: view.Absent}} {
		if strangers := r.unlisted(view); len(strangers) != 1 {
			t.Errorf("after the start, the strangers are %v", strangers)
		}
	}
}
