//go:build e2e && linux

package migration

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
)

// The first two edges are a zone. It first loses its calls to all others, so that the edge raises its viewers' flags and appeals to them, and is then lost.
func TestBrowsersPlayOnWhenTheirZoneIsCutOffAndThenLost(t *testing.T) { outliveZone(t, true) }

// The backups find the flags down.
func TestBrowsersPlayOnWhenTheirZoneIsLost(t *testing.T) { outliveZone(t, false) }

func outliveZone(t *testing.T, cutFirst bool) {
	if t.Parallel(); !testkit.OwnNetwork(t, symmetricNAT) {
		return
	}
	f, records, names := startFleet(t, false), map[string]*record{}, []string{"Chromium", "Firefox"}
	for _, name := range names {
		records[name] = &record{events: map[string][]time.Time{}}
		clients[name](t, door+"/whep/cup/game?edge=edge-1", records[name])
		testkit.Eventually(t, patience, name+" plays", func() bool { return len(records[name].times("video")) > 10 })
	}
	survive := func(what string, lasts, gap time.Duration, fault func()) {
		f.await(t, "every session is covered in the other zone", func(view status.Fleet) bool { return view.Totals.CoveredAbroad == len(names) })
		time.Sleep(3 * time.Second) // for the viewers' reports to show that they can be witnesses
		began := time.Now()
		fault()
		time.Sleep(lasts + time.Second) // for the browsers' last reports
		for _, name := range names {
			video, audio := records[name].longestGap("video", began, began.Add(lasts)), records[name].longestGap("audio", began, began.Add(lasts))
			if t.Logf("%-14s %s: video %v, audio %v", name, what, video, audio); max(video, audio) > gap+allowance || len(records[name].times("failed")) > 0 {
				t.Errorf("%s has failed, or had a gap of over %v", name, gap)
			}
		}
	}
	if cutFirst {
		survive("cut off", 8*time.Second, 500*time.Millisecond, func() {
			testkit.Must(f.command("nft", "add table ip t; add chain ip t in { type filter hook input priority 0; };",
				"add rule ip t in ip daddr { 198.51.100.1, 198.51.100.4 } tcp dport 7947 drop").Output())
		})
		testkit.Must(f.command("nft", "delete table ip t").Output())
	}
	survive("lost", 5*time.Second, 3*time.Second, func() {
		testkit.Must(0, f.edges[0].Process.Kill())
		testkit.Must(0, f.edges[1].Process.Kill())
	})
	_ = f.edges[1].Wait()
	f.edges[1] = restart(t, f.edges[1])
	f.replace(t, 0)
	f.await(t, "every session's probation has ended", func(view status.Fleet) bool { return view.Totals.Covered+view.Totals.CoveredInInterim == len(names) })
}
