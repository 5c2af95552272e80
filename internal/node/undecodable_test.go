package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media/codec/codectest"
	"spillway.example/spillway/internal/sim/virtual"
)

// sendAV1 starts a stream that a viewer decodes only if it says so.
func (f *migratingFleet) sendAV1(stream string) {
	p := testkit.Must(client.Publish(f.Context(), f.origin.self.URL+"/whip/cup/"+stream, client.PublishOptions{Token: f.token(token.Publish, "cup"), Codec: "AV1", Trail: new(time.Duration)}))
	f.Cleanup(p.Close)
	go func() {
		for i, clip := 0, codectest.Pictures("svt-rtc")[:32]; f.Context().Err() == nil; i++ {
			_ = p.WriteVideo(client.Picture{Captured: time.Now(), Data: clip[i%len(clip)]})
			time.Sleep(time.Second / 30)
		}
	}()
	time.Sleep(2 * time.Second)
}

// wantVideo requires that a viewer soon has the video of just these streams.
func (f *migratingFleet) wantVideo(viewer *client.Viewer, when string, want ...string) {
	f.Helper()
	var got []string
	var err error
	for range 3 {
		ctx, cancel := context.WithTimeout(f.Context(), 2*time.Second)
		for got, err = nil, nil; err == nil; {
			var frame client.Frame
			if frame, err = viewer.Next(ctx); err == nil && !frame.Audio() {
				got = append(got, frame.Stream)
			}
		}
		cancel()
	}
	if got = slices.Compact(slices.Sorted(slices.Values(got))); !slices.Equal(got, want) {
		f.Errorf("%s, the viewer has the video of %v, want %v: %v", when, got, want, err)
	}
}

func (f *migratingFleet) closeEdgeOf(viewer *client.Viewer) {
	f.edges[slices.IndexFunc(f.edges, func(n *Node) bool { return n.plan.Name == viewer.Stats().Edge })].Close()
}

func lacksCodec(err error) bool {
	refusal, ok := errors.AsType[*client.RefusedError](err)
	return ok && refusal.Reason == string(signal.UnsupportedCodec)
}

func TestARefusedWishLeavesWhatWasPlaying(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		f.sendAV1("cam")
		viewer := f.watch(f.origin, "/whep/cup/game")
		before := viewer.Wishes()
		for _, wishes := range [][]client.Wish{{{Stream: "game"}, {Stream: "cam"}}, {{Stream: "cam"}}, {{Stream: "bench"}, {Stream: "cam"}}} {
			if err := viewer.SetWishes(t.Context(), wishes...); !lacksCodec(err) || !slices.Equal(viewer.Wishes(), before) {
				t.Errorf("wishing for %v gave %v, and left %v", wishes, err, viewer.Wishes())
			}
			f.wantTracks(viewer, "after a refusal", "game+audio", "game+video")
		}
		impatient, cancel := context.WithCancel(t.Context())
		cancel()
		_ = viewer.SetWishes(impatient, client.Wish{Stream: "cam"}) // the next is made before this is refused
		testkit.Must(0, viewer.SetWishes(t.Context(), client.Wish{Stream: "game", Muted: true}, client.Wish{Stream: "bench"}))
		f.wantTracks(viewer, "after a wish that can be met", "bench+video", "game+video")
		f.closeEdgeOf(viewer)
		f.wantVideo(viewer, "after its edge has gone", "bench", "game")
	})
}

func TestAStreamThatTurnsUndecodableCostsNoOther(t *testing.T) {
	t.Parallel()
	for _, stream := range []string{"bench", "late"} { // one was in the offer, and the other is added before it is live
		t.Run(stream, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				f := newMigratingFleet(t)
				var told atomic.Bool
				options := client.WatchOptions{Token: f.token(token.Watch, "cup"), OnRefusal: func(r *client.RefusedError) {
					told.CompareAndSwap(false, lacksCodec(r) && strings.HasSuffix(r.Detail, stream))
				}}
				viewer := testkit.Must(client.Watch(t.Context(), f.origin.self.URL+"/whep/cup?streams=game,bench", options))
				defer viewer.Close()
				testkit.Must(0, viewer.SetWishes(t.Context(), client.Wish{Stream: "game"}, client.Wish{Stream: stream}))
				f.wantVideo(viewer, "at first", slices.DeleteFunc([]string{stream, "game"}, func(name string) bool { return name == "late" })...)
				f.sendAV1(stream)
				f.wantVideo(viewer, "beside AV1", "game")
				f.closeEdgeOf(viewer)
				if f.wantVideo(viewer, "after its edge has gone", "game"); !told.Load() {
					t.Error("the viewer was not told which stream it cannot decode")
				}
				if _, err := client.Watch(t.Context(), f.origin.self.URL+"/whep/cup?streams=game,"+stream, options); !lacksCodec(err) {
					t.Errorf("a newcomer gets %v", err)
				}
				f.sendPlain(stream, 1)
				time.Sleep(3 * time.Second)
				f.wantVideo(viewer, "once it is in VP8", slices.Sorted(slices.Values([]string{"game", stream}))...)
			})
		})
	}
}

func TestAWishForMoreStreamsThanASessionCanHaveHadIsMet(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		viewer := f.watch(f.origin, "/whep/cup/game")
		for i := range signal.MaxLines - 1 {
			testkit.Must(0, viewer.SetWishes(t.Context(), client.Wish{Stream: fmt.Sprint("cam", i)}))
		}
		testkit.Must(0, viewer.SetWishes(t.Context(), client.Wish{Stream: "bench"}))
		f.wantVideo(viewer, "in the end", "bench")
	})
}
