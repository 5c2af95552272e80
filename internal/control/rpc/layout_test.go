package rpc

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

type Seat struct{ Row, Number int }

type booking struct {
	Holder string
	Seats  []Seat `codec:",omitempty"`
	Spare  *Seat  `codec:",omitempty"`
	Seat
}

func TestAStreamLeavesOutTheNamesOfFieldsOnlyBetweenEqualTypes(t *testing.T) {
	const echo Stream[booking, booking] = "echo"
	nodes, sent := addresses{}, booking{Holder: "a", Seats: []Seat{{1, 2}}, Seat: Seat{3, 4}}
	caller, callee := nodes.start(t, "a", ours), nodes.start(t, "b", ours)
	echo.Handle(callee, func(_ context.Context, b booking) booking { return b })
	var size atomic.Int64
	caller.config.Exchanged = func(bytes int) { size.Add(int64(bytes)) }
	if got, err := testkit.Must(echo.Dial(t.Context(), caller, "b"))(sent); err != nil || !reflect.DeepEqual(got, sent) || size.Load() > 20 {
		t.Errorf("%+v came back in %d bytes (%v)", got, size.Load(), err)
	}

	// These have the same names as the others, and differ only in the order of an inner type's fields.
	type Seat struct{ Number, Row int }
	type booking struct {
		Holder string
		Seats  []Seat `codec:",omitempty"`
		Spare  *Seat  `codec:",omitempty"`
		Seat
	}
	const swapped Stream[booking, booking] = "echo"
	other := booking{Seats: []Seat{{Row: 1, Number: 2}}}
	if got, err := testkit.Must(swapped.Dial(t.Context(), caller, "b"))(other); err != nil || !reflect.DeepEqual(got, other) || size.Load() < 80 {
		t.Errorf("%+v came back in %d bytes (%v)", got, size.Load(), err)
	}
}
