package packager

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/recording"
)

func TestAPackagerThatStandsStillQueuesOnlySoMuchAndCountsTheRest(t *testing.T) {
	p := &Packager{recorder: testkit.Must(recording.Open(t.TempDir(), slog.New(slog.DiscardHandler)))}
	defer p.recorder.Close()
	id, frame := media.StreamID{Broadcast: "cup", Stream: "game"}, &media.Frame{Payloads: [][]byte{make([]byte, 1<<20)}}
	for range 1000 {
		p.Frame(0, id, frame)
	}
	if stats := p.recorder.Stats(); p.inbox.Len() > maxInboxBytes>>20 || p.inbox.Len()+int(stats.LostFrames) != 1000 || stats.Loss == "" {
		t.Errorf("%d frames wait, and the recorder says %+v", p.inbox.Len(), stats)
	}
	p.room.release(frame)
	if next := p.room.admit(id, frame); next == nil || !next.AfterLoss || frame.AfterLoss {
		t.Error("the next frame does not tell of the loss, or the shared one was changed")
	}
}

func TestARequestGivesUpOnADiskThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := make(chan int)
		defer close(mended)
		if _, err := fromDisk(newArchive("", slog.New(slog.DiscardHandler)), "key", func() (int, error) { return <-mended, nil }); err == nil {
			t.Error("it got an answer")
		}
	})
}

func TestAStreamThatCannotBeRecordedIsNamed(t *testing.T) {
	p := &Packager{recorder: testkit.Must(recording.Open(t.TempDir(), slog.New(slog.DiscardHandler))), streams: map[media.StreamID]*stream{}}
	defer p.recorder.Close()
	p.add(media.StreamID{Broadcast: "cup", Stream: "game"}, &media.Frame{Codec: media.VP8, Key: true}, time.Now())
	if warnings := p.RecordingWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "cup/game is not being recorded") {
		t.Errorf("the warnings are %q", warnings)
	}
}
