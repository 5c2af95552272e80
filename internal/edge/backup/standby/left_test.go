package standby

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
)

func TestNoSessionGoesOnInAPublicationThatItsOwnerHasLeft(t *testing.T) {
	const left, other media.PublicationName = 7, 9
	b, pact := New(Config{Process: 2}, loop.New(), nil), lease.Pact{Owner: 1, Backup: 2, Serial: 1}
	o := new(ownerState)
	r := &replica{latest: message.Lease{State: testkit.Must(message.Pack(&message.State{
		Streams: []message.Stream{{Place: cache.Place{Name: left, Parked: true, Guarded: true}}, {Place: cache.Place{Name: other, Guarded: true}}},
		Late:    []message.Stream{{Place: cache.Place{Name: left}}},
	}))}}
	r.hold.Raise(pact, lease.Span, 1, false)
	b.keep(r, o)
	o.noteLeft([]media.PublicationName{left})
	b.inherit(o, lease.Inheritance{Pact: pact, StoppedAt: 1})
	o.left = nil // as the next pact begins
	r.forgetLeft()
	var state message.State
	if err := r.latest.State.Unpack(&state); err != nil {
		t.Fatal(err)
	}
	if state.Streams[0].Place != (cache.Place{}) || state.Late[0].Place != (cache.Place{}) || state.Streams[1].Place != (cache.Place{Name: other, Guarded: true}) {
		t.Errorf("it would go on from %+v", state)
	}
}

func TestAWonSessionIsUsedOrGivenBackButNeverBoth(t *testing.T) {
	taken, spared := &replica{owner: new(ownerState)}, &replica{owner: new(ownerState)}
	taken.use()
	for range 2 {
		taken.giveBack()
		spared.giveBack()
	}
	if len(taken.owner.spent) != 0 || !taken.use() {
		t.Error("a session that may have been served is reported spent")
	}
	if len(spared.owner.spent) != 1 || spared.use() {
		t.Error("a session that was given back is not reported once, or can still be served")
	}
}
