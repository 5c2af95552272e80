package signal

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// ChangeLife is how long after it reached its door a change to a session may be made, and so how long one is remembered.
// It outlasts the search for a session that is moving.
const ChangeLife = 4 * time.Second

// Aspect is a part of a session that is changed apart from the others. Edges send each other these numbers.
type Aspect int

// The aspects.
const (
	ItsToken Aspect = iota
	ItsLayers
	ItsMuting
	ItsCredentials
	ItsPausing
	ItsHeights
	ItsStreams
	aspects
)

// ChangeDates says when the latest change to each aspect of a session reached its door, by this node's clock.
type ChangeDates [aspects]mono.Time

// Merge keeps the later date of each aspect.
func (d *ChangeDates) Merge(other *ChangeDates) {
	for a := 0; other != nil && a < len(d); a++ {
		d[a] = max(d[a], other[a])
	}
}

// ChangeAges is how ChangeDates travel between nodes.
type ChangeAges []time.Duration

// Ages returns nil if there are no dates, or none that still matters.
func (d *ChangeDates) Ages(now mono.Time) (ages ChangeAges) {
	if d == nil || now.Sub(slices.Max(d[:])) > ChangeLife {
		return nil
	}
	for _, date := range d {
		ages = append(ages, now.Sub(date))
	}
	return ages
}

// Dates is the reverse of Ages. The dates are late by the time that the ages were under way, so no older change can pass for newer.
func (ages ChangeAges) Dates(arrived mono.Time) *ChangeDates {
	if len(ages) == 0 {
		return nil
	}
	dates := new(ChangeDates)
	for a := range min(len(ages), len(dates)) {
		dates[a] = arrived.Add(-ages[a])
	}
	return dates
}

type changeDatesKey struct{}

// WithChangeDates returns the context for a change, which tells the edge the dates to pass to the session's backups with it.
func WithChangeDates(ctx context.Context, dates ChangeDates) context.Context {
	return context.WithValue(ctx, changeDatesKey{}, &dates)
}

// ChangeDatesOf returns those dates, which nobody may alter, or nil for any other context.
func ChangeDatesOf(ctx context.Context) *ChangeDates {
	dates, _ := ctx.Value(changeDatesKey{}).(*ChangeDates)
	return dates
}
