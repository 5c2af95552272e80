package standby

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// While an owner changes its terms, a second backup may lack sessions that the first has. It must not win their succession by its shorter term.
func TestASecondBackupOutwaitsTheFirstOnesLongerTerm(t *testing.T) {
	long := lease.Margin(0)
	for _, c := range []struct{ own, greater, wait time.Duration }{{0, 0, 0}, {long, long, 0}, {0, long, long}} {
		b, o, pact := New(Config{Process: 2}, loop.New(), nil), &ownerState{margin: c.own}, lease.Pact{Owner: 1, Backup: 2, Serial: 1}
		r := &replica{latest: message.Lease{Rank: lease.Second, Succession: testkit.Must(message.Pack(&message.Succession{Margin: c.greater}))}}
		r.hold.Raise(pact, lease.Span, 1, false)
		b.keep(r, o)
		now := b.loop.Clock.Look()
		b.inherit(o, lease.Inheritance{Pact: pact, StoppedAt: now})
		if _, next := b.Contest(now); next.Sub(now) != budget.SecondPatience+c.wait {
			t.Errorf("with margins of %v and %v it claims after %v", c.own, c.greater, next.Sub(now))
		}
	}
}

func TestAnOwnerThatHasGoneCostsNoStepsAndOpensNoOldPact(t *testing.T) {
	b, pact := New(Config{Process: 2}, loop.New(), nil), lease.Pact{Owner: 1, Backup: 2, Serial: 1}
	renew := func(serial uint64, release bool) (reply message.Reply) {
		request := &message.Request{From: 1, Serial: serial, Renewal: &message.Renewal{Renewal: lease.Renewal{Pact: pact, Release: release}}}
		if b.Admit(request) {
			b.Grant(t.Context(), mono.Start, request, &reply)
		}
		return reply
	}
	renew(5, true)
	if b.Watch(b.loop.Clock.After(b.loop.Clock.Now(), budget.AbandonAfter)); len(b.owners) != 0 {
		t.Error("it is still watched")
	}
	if late, later := renew(4, false), renew(6, false); late.Answer != lease.Ignored || later.Answer != lease.Released {
		t.Errorf("the answers to its renewals are %v and %v", late.Answer, later.Answer)
	}
}
