package main

import (
	"testing"
	"time"
)

func TestADoorHasAllItsThreadsWhileItIsBusyAndOnlyThen(t *testing.T) {
	for name, load := range map[string]struct {
		used    time.Duration
		waiting int
	}{"it uses half a core": {lookEvery / 2, 0}, "it gets no core": {lookEvery / 20, 100}} {
		watch := threadWatch{cores: 8}
		if got := watch.threads(lookEvery/5, 2); got != 1 {
			t.Errorf("a door that uses a fifth of a core has %d threads", got)
		}
		if got := watch.threads(load.used, load.waiting); got != 8 {
			t.Errorf("%s, and has %d threads", name, got)
		}
		looks := 1
		for watch.threads(0, 0) > 1 && looks < 1000 {
			looks++
		}
		if want := int(busyDoorLasts / lookEvery); looks != want {
			t.Errorf("%s, and then keeps its threads for %d looks, want %d", name, looks, want)
		}
	}
}
