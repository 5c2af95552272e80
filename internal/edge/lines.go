package edge

import (
	"context"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/sender"
)

// Choose changes what a viewer wants on its lines, or adds some, and returns how many it then has.
func (e *Edge) Choose(ctx context.Context, session string, choice signal.Choice) (lines int, err error) {
	v := e.roster.find(session)
	if v == nil {
		return 0, errNoViewer
	}
	var refusal error
	var count int
	if err := v.change(ctx, func(now mono.Time) { count, refusal = v.choose(now, choice) }); err != nil {
		return 0, err
	}
	return count, refusal
}

func (v *viewer) choose(now mono.Time, choice signal.Choice) (lines int, err error) {
	change, err := v.sender.Choose(choice)
	if change == sender.Unchanged {
		return v.sender.Lines(), err
	}
	v.cover.Note(change)
	watched := v.sender.Watched()
	before := *v.entry.streams.Swap(&watched)
	for _, id := range watched {
		if !slices.Contains(before, id) {
			v.edge.Subscribe(id)
		}
	}
	if v.sender.Connected() {
		v.plan(now)
	}
	v.edge.roster.charge(v)
	return v.sender.Lines(), err
}
