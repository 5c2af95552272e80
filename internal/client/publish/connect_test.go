package publish

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// An origin dates a sender by an offer's arrival, less the time that the offer says it has waited.
func TestASenderIsDatedByItsStartHoweverLongItsOffersTake(t *testing.T) {
	const ms, rivalLead = time.Millisecond, 400 * time.Millisecond
	for _, ways := range [][]time.Duration{{10 * ms}, {800 * ms}, {3000 * ms, 10 * ms}, {350 * ms, 10 * ms}, {3000 * ms, 900 * ms}, {500 * ms, 2000 * ms, 10 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			var p Publisher
			for offers := range 10 {
				var r reply
				way := ways[min(offers, len(ways)-1)]
				r.At = mono.Now()
				time.Sleep(way)
				late := way - p.transit
				if late < -rivalLead {
					r.err = errors.New("replaced")
				}
				if p.misdated(r, r.err != nil) {
					continue
				}
				if late.Abs() > transitSlack {
					t.Errorf("with offers that take %v, it is dated %v late: %v", ways, late, r.err)
				}
				return
			}
			t.Errorf("with offers that take %v, it never stops asking", ways)
		})
	}
}
