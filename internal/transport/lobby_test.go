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
			c := &Conn{session: &Session{}, dtls: &DTLS{closed: true}}
			for range 10 * longestFlight {
				l.hold(mono.Start, c, []byte("retransmitted without end"))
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

func TestAPatientPeerIsPassedOnlyForSoLong(t *testing.T) {
	var l lobby
	arrive := func(after, patience time.Duration) *Conn {
		c := &Conn{session: &Session{remote: Remote{Patience: patience}}}
		l.hold(mono.Start.Add(after), c, []byte("hello"))
		return c
	}
	patient, soon, late := arrive(0, time.Second), arrive(time.Second/2, 0), arrive(2*time.Second, 0)
	if l.waiting[0].conn != soon || l.waiting[1].conn != patient || l.waiting[2].conn != late {
		t.Error("the flights wait in the wrong order")
	}
}
