package dial

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
)

// countingWire loses all that is sent on it.
type countingWire struct {
	Wire
	sent int
}

func (w *countingWire) Send(transport.Candidate, []byte) { w.sent++ }

func TestAHandshakeThatWaitsChecksSeldomWhileAnsweredAndOftenWhileNot(t *testing.T) {
	for answered, want := range map[bool][2]int{true: {3, 4}, false: {14, 16}} {
		wire := new(countingWire)
		a := agent{wire: wire, selected: true, checked: mono.Start, answered: mono.Start}
		for now := mono.Start; now.Sub(mono.Start) < time.Second; {
			if a.tick(now); answered {
				a.answered = a.checked
			}
			now = a.due()
		}
		if wire.sent < want[0] || wire.sent > want[1] {
			t.Errorf("answered %v: %d checks in a second, want %d to %d", answered, wire.sent, want[0], want[1])
		}
	}
}

func TestAnEdgeThatWakesAndAnswersOldChecksPromptsNoNewOnes(t *testing.T) {
	wire := new(countingWire)
	stopped, backup := transport.Candidate{Addr: netip.MustParseAddrPort("192.0.2.1:5004")}, transport.Candidate{Addr: netip.MustParseAddrPort("192.0.2.2:5004")}
	a := agent{wire: wire, candidates: []transport.Candidate{stopped, backup}, path: stopped, selected: true, secured: true}
	a.check(mono.Start)
	answer := stun.MustBuild(stun.NewTransactionIDSetter(a.sent[0].id), stun.BindingSuccess, stun.NewShortTermIntegrity(a.remote.Password))
	a.follow(mono.Start.Add(time.Second), backup)
	a.confirm(mono.Start.Add(10*time.Second), stopped, answer)
	if wire.sent != 1 || a.rtt != 0 {
		t.Errorf("%d checks have been sent, and the round trip is %v", wire.sent, a.rtt)
	}
}
