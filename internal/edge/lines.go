package edge

import (
	"context"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/sender"
	"spillway.example/spillway/internal/media"
)

// linesToHold returns the lines of a mover's offer that must not take room from the streams that it, or any other mover, was playing.
// They are the live ones that it has never played, as when its last edge had no room for them. An edge that could take as many again as it has holds none.
// A stream of audio alone is never held, since not every client can say that it has played one.
func (e *Edge) linesToHold(request signal.WatchRequest) (held []int) {
	if !request.Moved || !request.Open || !slices.ContainsFunc(request.Streams, func(s signal.Subscription) bool { return s.After != nil }) {
		return nil
	}
	for i, wanted := range request.Streams {
		live := e.Live(media.StreamID{Broadcast: request.Broadcast, Stream: wanted.Stream})
		if wanted.After == nil && wanted.Heard.Name == 0 && live != nil && !live.SoundOnly() {
			held = append(held, i)
		}
	}
	if held == nil || e.couldDouble(e.priceOfOffer(request, nil)) {
		return nil
	}
	return held
}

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
