package client

import (
	"context"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/viewer"
)

// Wish is what a viewer wants of one stream.
type Wish = viewer.Wish

// ErrFixedStreams is returned by [Viewer.SetWishes] if the token or the server does not allow a stream to be added.
var ErrFixedStreams = viewer.ErrFixedStreams

// Wishes returns what is wanted of each stream: first those of the endpoint, in its order, and then any that have been added.
func (v *Viewer) Wishes() (wishes []Wish) {
	v.driver.loop.Do(func(mono.Time) { wishes = v.core.Target().Wishes() })
	return wishes
}

// Streams returns the names of the streams, in the same order.
func (v *Viewer) Streams() (names []string) {
	for _, wish := range v.Wishes() {
		names = append(names, wish.Stream)
	}
	return names
}

// Live returns the broadcast's live streams, as the edge tells them. It reports false for the first seconds, and with other servers.
func (v *Viewer) Live() (names []string, known bool) {
	v.driver.loop.Do(func(mono.Time) {
		list, told := v.core.Live()
		for _, stream := range list.Streams {
			names = append(names, stream.Name)
		}
		known = told
	})
	return names, known
}

// SetWishes changes what the viewer gets, with no new session. Streams that it does not name are dropped, and new ones are added.
// Video that was paused goes on from the latest keyframe, and no picture comes twice.
// If the edge refuses them, as for a stream whose codec the viewer lacks, it returns a [*RefusedError] and the earlier wishes hold.
// If the edge cannot be told, it returns the error, and the viewer goes on trying. The wishes also hold after a move.
func (v *Viewer) SetWishes(ctx context.Context, wishes ...Wish) error {
	return v.want(ctx, func(viewer.Target) ([]Wish, error) { return wishes, nil })
}

// SetLayers changes only the highest wanted layers: one for all streams, or one for each. A stream changes at its next keyframe.
func (v *Viewer) SetLayers(ctx context.Context, layers ...int) error {
	return v.want(ctx, func(present viewer.Target) ([]Wish, error) {
		target, err := present.WithLayers(layers)
		return target.Wishes(), err
	})
}

func (v *Viewer) want(ctx context.Context, change func(viewer.Target) ([]Wish, error)) error {
	if err := context.Cause(v.driver.life); err != nil {
		return err
	}
	outcome := make(chan error, 1)
	v.driver.loop.Do(func(now mono.Time) {
		wishes, err := change(v.core.Target())
		if err == nil {
			err = v.core.Want(now, wishes, func(err error) { outcome <- err })
		}
		if err != nil {
			outcome <- err
		}
	})
	select {
	case err := <-outcome:
		return err
	case <-v.driver.life.Done():
		return context.Cause(v.driver.life)
	case <-ctx.Done():
		return ctx.Err()
	}
}
