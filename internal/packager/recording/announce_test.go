package recording

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

func TestRecordingsThatEndTogetherAreAnnouncedSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams, receiverTakes = 12, 4 * time.Second
		r := testkit.Must(OpenSpool(t.TempDir(), newMemoryStore(t, 1), slog.New(slog.DiscardHandler)))
		r.sync = noSync
		defer r.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var announced atomic.Int32
		go r.KeepCopying(ctx, Ending{
			MayGoOn: func(media.StreamID, time.Time) bool { return false }, IsLive: func(media.StreamID) bool { return false },
			Announce: func(context.Context, Whole) error {
				time.Sleep(receiverTakes)
				announced.Add(1)
				return nil
			},
		})
		segments := segmentsOf(1, time.Second, 0, 4)
		for i := range streams {
			id := media.StreamID{Broadcast: "cup", Stream: fmt.Sprint("cam", i)}
			for _, segment := range segments {
				r.Add(id, segment)
			}
			r.End(id, true)
		}
		if time.Sleep(30 * time.Second); announced.Load() != streams {
			t.Errorf("%d of %d have been announced in time", announced.Load(), streams)
		}
		time.Sleep(streams * receiverTakes)
	})
}

func TestALostSendersSilenceCountsTowardsItsRecordingsEnd(t *testing.T) {
	for silence, want := range map[time.Duration]time.Duration{0: 20 * time.Second, 30 * time.Second: copyEvery} {
		synctest.Test(t, func(t *testing.T) {
			r := testkit.Must(OpenSpool(t.TempDir(), newMemoryStore(t, 1), slog.New(slog.DiscardHandler)))
			r.sync = noSync
			defer r.Close()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			id, fedAt, announced := media.StreamID{Broadcast: "cup", Stream: "game"}, time.Now(), make(chan struct{}, 1)
			go r.KeepCopying(ctx, Ending{
				MayGoOn: func(media.StreamID, time.Time) bool { return false }, IsLive: func(media.StreamID) bool { return false },
				FedAt: func(media.StreamID) time.Time { return fedAt },
				Announce: func(context.Context, Whole) error {
					announced <- struct{}{}
					return nil
				},
			})
			for _, segment := range segmentsOf(1, time.Second, 0, 4) {
				r.Add(id, segment)
			}
			time.Sleep(silence + time.Second)
			r.End(id, true)
			<-announced
			synctest.Wait() // for the mark that it leaves on disk
			if took := time.Since(fedAt) - silence; took < want || took > want+copyEvery+time.Second {
				t.Errorf("after %v of silence, the announcement takes %v more", silence, took)
			}
		})
	}
}
