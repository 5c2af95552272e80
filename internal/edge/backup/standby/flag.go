package standby

import (
	"cmp"
	"errors"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/rtc/transport"
)

// A takeover under a flagged lease first reads the viewer's flag. Package lease explains why.

var (
	// ErrAwaitsFlag has a takeover tried again after budget.FlagPoll.
	ErrAwaitsFlag = errors.New("the viewer has yet to say whether its edge goes on")
	// ErrOwnerGoesOn ends a takeover whose owner is only cut off, as far as this edge can tell.
	ErrOwnerGoesOn = errors.New("the session stays with its edge")
)

// flagCheck is the state of that reading.
type flagCheck struct {
	reading      *transport.FlagReading // nil until it has begun
	sentAt, ends mono.Time
	downAt       mono.Time // when it was found down
}

// readFlag returns nil once the owner is known to have stopped with its term, and to be making no appeal.
func (t *Takeover) readFlag(now mono.Time) error {
	f, r := &t.flag, t.replica
	switch {
	case r.latest.FlagWindow == 0:
		return nil
	case now < t.migration.StoppedAt.Add(r.latest.FlagWindow):
		return ErrAwaitsFlag
	case f.reading == nil, f.downAt != 0 && now.Sub(f.downAt) > budget.FlagLife:
		patience := budget.FlagPatience
		if f.downAt != 0 {
			patience = budget.FlagPatienceAgain
		}
		t.migration.UnopposedAt = now
		*f = flagCheck{reading: transport.NewFlagReading(), ends: max(t.migration.NominationsEnd(now), now.Add(patience))}
	case f.reading.Flag() == transport.FlagDown:
		f.downAt = cmp.Or(f.downAt, now)
		return nil
	case f.reading.Flag() == transport.FlagUp || now >= f.ends:
		r.standby.Close()
		return ErrOwnerGoesOn
	}
	if now.Sub(f.sentAt) >= budget.FlagGap {
		f.sentAt = now
		r.standby.ReadFlag(f.reading)
	}
	return ErrAwaitsFlag
}
