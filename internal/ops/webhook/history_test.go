package webhook

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/base/testkit"
)

// showRounds gives a tracker the same reports, of a whole fleet, in each second of a span.
func showRounds(seen *tracker, from, until int64, reports map[string]Report) {
	for second := from; second < until; second++ {
		seen.observe(time.Unix(second, 0), survey{began: time.Unix(second, 0), reports: reports, whole: true})
	}
}

var offAir = map[string]Report{"origin": {}}

func onAirSince(second int64) map[string]Report {
	return map[string]Report{"origin": {OnAir: []Airing{{Stream: game, Origin: "origin", Since: 1000 * second}}}}
}

// expectSent delivers all that is due, and checks each event's type, second and reason.
func expectSent(t *testing.T, origin *tracker, second int64, rank int, want string) {
	t.Helper()
	var sent []string
	for now := time.Unix(second, 0); ; {
		event, due := origin.due(now, rank, origin.version)
		if !due {
			break
		}
		origin.finish(now, event, true)
		sent = append(sent, strings.TrimSpace(fmt.Sprintln(strings.TrimPrefix(string(event.Type), "stream."), event.At/1000, event.Reason)))
	}
	if got := strings.Join(sent, ", "); got != want {
		t.Errorf("at %d s it sends %q, not %q", second, got, want)
	}
}

func pass(from, to *tracker, second int64) { to.adopt(time.Unix(second, 0), from.changedSince(0)) }

func TestAnOutageOfTheOnlyOriginEndsItsStreamsWhenTheyWereLastOnAir(t *testing.T) {
	for want, reports := range map[string]map[string]Report{
		"started 100, ended 159 sender-lost":              offAir,
		"started 100, ended 159 sender-lost, started 200": onAirSince(200),
		"started 100, takeover 165":                       onAirSince(165),
		"started 100":                                     onAirSince(100),
	} {
		var before, after tracker
		showRounds(&before, 100, 160, onAirSince(100))
		pass(&before, &after, 200)
		showRounds(&after, 200, 220, reports)
		expectSent(t, &after, 220, 0, want)
	}
}

func TestTheSecondOriginSendsEveryEventThatHasWaitedItsTurn(t *testing.T) {
	var second tracker
	for since := int64(100); since < 104; since++ {
		showRounds(&second, since, since+1, onAirSince(since))
	}
	expectSent(t, &second, 114, 1, "")
	expectSent(t, &second, 117, 1, "started 100, takeover 101, takeover 102")
}

func TestAnEarlierSessionsLateGoodbyeIsNotTheReasonForAnEnd(t *testing.T) {
	var seen tracker
	showRounds(&seen, 100, 115, onAirSince(100))
	showRounds(&seen, 115, 130, map[string]Report{"origin": {}, "woken": {Stopped: []Airing{{Stream: game, Since: 102_000}}}})
	expectSent(t, &seen, 130, 0, "started 100, ended 114 sender-lost")
}

func TestAGoodbyeOutlastsARestart(t *testing.T) {
	var before, after tracker
	showRounds(&before, 100, 110, onAirSince(100))
	showRounds(&before, 110, 111, map[string]Report{"origin": {Stopped: onAirSince(100)["origin"].OnAir}})
	pass(&before, &after, 120)
	showRounds(&after, 120, 140, offAir)
	expectSent(t, &after, 140, 0, "started 100, ended 109 stopped")
}

// countDifferently has two origins see one outage, which makes an end only for the second.
func countDifferently() (first, second *tracker) {
	first, second = new(tracker), new(tracker)
	showRounds(first, 100, 113, onAirSince(100))
	showRounds(second, 100, 110, onAirSince(100))
	showRounds(second, 110, 121, offAir)
	showRounds(first, 121, 122, onAirSince(121))
	showRounds(second, 121, 122, onAirSince(121))
	return first, second
}

func TestATakeoverNeverFollowsAnEnd(t *testing.T) {
	first, second := countDifferently()
	pass(second, first, 122)
	expectSent(t, first, 122, 0, "started 100, ended 109 sender-lost, started 121")

	first, second = countDifferently()
	expectSent(t, first, 122, 0, "started 100, takeover 121")
	pass(first, second, 122)
	expectSent(t, second, 200, 0, "")
}

func TestOriginsThatWereApartReportOneEndOnce(t *testing.T) {
	var first, second tracker
	showRounds(&first, 100, 110, onAirSince(100))
	showRounds(&first, 110, 121, offAir)
	showRounds(&first, 121, 130, onAirSince(100))
	showRounds(&second, 100, 131, onAirSince(100))
	showRounds(&first, 131, 150, offAir)
	showRounds(&second, 131, 150, offAir)
	expectSent(t, &first, 150, 0, "started 100, ended 109 sender-lost, started 121, ended 129 sender-lost")
	pass(&first, &second, 150)
	expectSent(t, &second, 200, 0, "")
}

func TestASessionThatOnlyADeadOriginKnewGetsItsEnd(t *testing.T) {
	var first, second tracker
	showRounds(&first, 100, 110, onAirSince(100))
	expectSent(t, &first, 110, 0, "started 100")
	showRounds(&second, 200, 210, onAirSince(200))
	expectSent(t, &second, 210, 0, "started 200")
	pass(&second, &first, 210)
	expectSent(t, &first, 210, 0, "ended 109 origin-lost")
}

// As a split heals, a copy that was made seconds earlier may arrive first.
func TestASessionThatWaitedBeyondASplitGetsNoEndForTheAgeOfItsCopy(t *testing.T) {
	for lastSeen, want := range map[int64]string{198: "", 150: "started 100, ended 149 origin-lost"} {
		var waiting, sending tracker
		showRounds(&waiting, 100, lastSeen, onAirSince(100))
		showRounds(&sending, 200, 202, onAirSince(200))
		expectSent(t, &sending, 202, 0, "started 200")
		pass(&waiting, &sending, 203)
		expectSent(t, &sending, 203, 0, want)
	}
}

// Both sides have waited, and reach the panel one after the other.
func TestAStartWaitsForALaterOneThatMayBeUnderWay(t *testing.T) {
	for delivers, want := range map[bool]string{true: "", false: "started 100, takeover 105"} {
		var earlier, later tracker
		showRounds(&earlier, 100, 130, onAirSince(100))
		showRounds(&later, 105, 130, onAirSince(105))
		earlier.adoptFromApart(time.Unix(130, 0), later.changedSince(0))
		expectSent(t, &earlier, 139, 0, "")
		if delivers {
			expectSent(t, &later, 139, 0, "started 105")
			earlier.adoptFromApart(time.Unix(140, 0), later.changedSince(0))
		}
		expectSent(t, &earlier, 145, 0, want)
	}
}

func TestOriginsThatSeeDifferentSessionsDoNotOutbidEachOther(t *testing.T) {
	var near, far tracker
	both := onAirSince(100)
	both["other"] = Report{OnAir: []Airing{{Stream: game, Origin: "other", Since: 110_000}}}
	showRounds(&far, 100, 110, onAirSince(100))
	for second := int64(110); second < 150; second++ {
		showRounds(&near, second, second+1, both)
		pass(&near, &far, second)
		far.observe(time.Unix(second, 0), survey{began: time.Unix(second, 0), reports: onAirSince(100)})
		pass(&far, &near, second)
	}
	expectSent(t, &near, 150, 0, "started 100, takeover 110")
}

func TestTheFileOfTheFirstReleaseOpens(t *testing.T) {
	var restarted tracker
	restarted.adopt(time.Unix(1799479200, 0), testkit.Must(statefile.File[[]History]{Path: "testdata/webhooks-0.7.0.json", Version: fileVersion}.Load()))
	showRounds(&restarted, 1799479200, 1799479201, onAirSince(1799479200))
	expectSent(t, &restarted, 1799479201, 0, "ended 1799479094 sender-lost, started 1799479200")
}

func TestTheFileOfRelease071Opens(t *testing.T) {
	var restarted tracker
	restarted.adopt(time.Unix(946684900, 0), testkit.Must(statefile.File[[]History]{Path: "testdata/webhooks-0.7.1.json", Version: fileVersion}.Load()))
	showRounds(&restarted, 946684900, 946684920, map[string]Report{"all": {}})
	expectSent(t, &restarted, 946684920, 0, "started 946684805, ended 946684808 sender-lost")
}
