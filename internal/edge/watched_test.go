package edge

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

// A shard can close a viewer after the roster has chosen to visit it. Reading what Closed clears once crashed edges.
func TestWatchedReadsNothingThatAClosingViewerClears(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		grant := testkit.Must(r.Watch(request(dial.NewLocal(identity).Offer([]dial.Line{h264Line}), "game")))
		v := r.roster.find(grant.Session)
		v.session.Close()
		time.Sleep(time.Second)
		if !v.entry.left.Swap(false) {
			t.Fatal("the viewer has not been closed")
		}
		r.roster.mu.Lock()
		r.roster.viewers = []*viewer{v}
		r.roster.mu.Unlock()

		if streams, _ := r.Watched(); !slices.Equal(streams, []media.StreamID{game}) {
			t.Errorf("the edge needs %v, want %v", streams, game)
		}
	})
}
