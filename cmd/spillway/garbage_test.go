package main

import "testing"

func TestTheCollectorIsHeldBackInARushAndOnlyThen(t *testing.T) {
	var watch rushWatch
	sessions := 0
	for range 1000 { // a kickoff: 400 joins a second
		if sessions += 20; watch.percent(sessions) != garbagePercent {
			t.Fatalf("a steady surge is taken for a rush at %d sessions", sessions)
		}
	}
	looks := 0
	for sessions += 1000; watch.percent(sessions) == rushPercent && looks < 1000; {
		looks++
	}
	if least := int(rushLasts / lookEvery); looks < least || looks > least+rushLooks {
		t.Errorf("the collector is held back for %d looks, want about %d", looks, least)
	}
}
