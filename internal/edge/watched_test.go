package edge

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestABackupKeepsUpOnlyOnceItHasTheStreamsThatAViewerHasAdded(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s := standby{edge: r.Edge, held: r.holdStreams(&backup.Description{Broadcast: game.Broadcast, Streams: []string{game.Stream}})}
		s.SetLines([]string{"cam"}, nil)
		if s.KeepsUp([]time.Duration{0, 0}) {
			t.Error("it keeps up with a stream that it lacks")
		}
		cam := media.StreamID{Broadcast: game.Broadcast, Stream: "cam"}
		r.Begin(cam)
		r.Frame(mono.Now(), cam, &media.Frame{Codec: media.H264, Key: true, Payloads: [][]byte{{1}}})
		if !s.KeepsUp([]time.Duration{0, 0}) {
			t.Error("it does not keep up although it has both streams")
		}
	})
}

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
