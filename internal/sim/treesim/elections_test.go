package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// Each node draws the election's times anew whenever it starts. Viewers may then wait for any time, and are still judged by P1 to P3.
func TestNoTimesOfTheElectionBreakOrderOrBringRequestsTogether(t *testing.T) {
	for name, schedule := range map[string]func(*world){
		"one sender":   func(w *world) { w.randomSchedule(w.fewRelays, w.randomFault) },
		"one encoder":  (*world).connectionFaults,
		"two encoders": (*world).encoderFaults,
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, *schedules/20, func(w *world) {
				w.randomElections = true
				schedule(w)
			})
		})
	}
}

// encoderFaults has a second encoder stand by for the first, or replace it, amid random faults.
func (w *world) encoderFaults() {
	trail := signal.Trail{Stated: true, Length: w.upTo(3 * time.Second)}
	first, second := w.twoEncoders(pick(w, []encoding{stockEncoder, browser}), pick(w, [][2]signal.Rank{pairings[0], {backup, plain}, {plain, plain}}), trail)
	second.dialAt = 0
	w.askAlways()
	w.run(time.Second)
	for range 1 + w.random.IntN(6) {
		length := w.upTo(5 * time.Second)
		w.after(w.upTo(15*time.Second), func() { w.after(length, w.connectionFault([]*sender{first, second}, length)) })
	}
	w.run(30 * time.Second)
}
