package standby

import (
	"context"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

func TestOnlyADeadOwnersWholeRenewalShowsThatItHadPreparedNoAppeal(t *testing.T) {
	type renewal struct {
		connection context.Context
		leases     int
		granted    bool
	}
	usual := renewal{t.Context(), 1, true}
	for name, test := range map[string]struct {
		renewals []renewal // at the times 1, 2 and so on
		alive    bool
		pact     lease.Pact
		want     mono.Time
	}{
		"the last was sent after the one before": {renewals: []renewal{usual, usual, usual}, want: 2},
		"the owner may be alive":                 {renewals: []renewal{usual, usual, usual}, alive: true},
		"the renewals are of another pact":       {renewals: []renewal{usual, usual, usual}, pact: lease.Pact{Serial: 1}},
		"there was only one":                     {renewals: []renewal{usual}},
		"the last came on a new connection":      {renewals: []renewal{usual, usual, {context.Background(), 1, true}}},
		"the last had no room for a withdrawal":  {renewals: []renewal{usual, usual, {usual.connection, message.MaxLeases, true}}},
		"the last was refused":                   {renewals: []renewal{usual, usual, {usual.connection, 1, false}}},
	} {
		var o ownerState
		for i, r := range test.renewals {
			o.noteRenewal(r.connection, mono.Time(i+1), r.leases, r.granted)
			o.connection = r.connection
		}
		if !test.alive {
			o.closedAt = 9
		}
		if got := o.unopposedAt(test.pact); got != test.want {
			t.Errorf("%s: it was unopposed at %d, want %d", name, got, test.want)
		}
	}
}
