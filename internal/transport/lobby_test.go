package transport

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/mono"
)

func TestTheLobbyPacesFlightsAndSlowsWhenTheShardIsBehind(t *testing.T) {
	for late, gap := range map[time.Duration]time.Duration{0: flightGap, 2 * behind: behindFlightGap} {
		var l lobby
		const sessions = 300
		for range sessions {
			c := &Conn{dtls: &DTLS{closed: true}}
			for range 10 * longestFlight {
				l.hold(c, []byte("retransmitted without end"))
			}
			if len(c.flight) != longestFlight {
				t.Fatalf("%d datagrams are held for one session", len(c.flight))
			}
		}
		now := mono.Start
		for next := now; next != mono.Never; next = l.admit(now, late) {
			now = next
		}
		if took, want := now.Sub(mono.Start), sessions*gap; took > want || took < want-flightBurst-gap {
			t.Errorf("%v late: %d flights took %v, want about %v", late, sessions, took, want)
		}
	}
}
