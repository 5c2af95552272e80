package recording

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// A spool may be lost before its recordings have been announced. So the store has a mark for each stream, which is empty
// once that is done, since the packager's key may not delete. A packager that starts finishes those that nobody else does.

const (
	marksFolder = ".unannounced"
	// markSeparator is in no name of a broadcast or stream.
	markSeparator = ","
	// orphanAfter is how long after a stream's end the packagers that have recorded it are left to announce it.
	orphanAfter = 2 * hls.EndAfter
)

func markOf(id media.StreamID) string {
	return marksFolder + "/" + id.Broadcast + markSeparator + id.Stream
}

// mark notes in the store whether a stream's recording is yet to be announced.
func (s *shelf) mark(ctx context.Context, id media.StreamID, owed bool) error {
	text := []byte{}
	if owed {
		text = []byte("1")
	}
	return s.store.Put(ctx, markOf(id), text)
}

// adoptOrphans finishes the recordings that were marked as the recorder started, each once its stream is over.
func (r *Recorder) adoptOrphans(ctx context.Context, ending Ending) {
	var liveAt map[media.StreamID]time.Time // nil until the marks have been listed
	for started := time.Now(); (liveAt == nil || len(liveAt) > 0) && r.spool.awaitRound(ctx) && !r.spool.isLeaving(); {
		if liveAt == nil {
			liveAt = r.spool.listMarks(ctx)
		}
		for _, id := range slices.Collect(maps.Keys(liveAt)) {
			if ending.IsLive(id) || r.isWritten(id) {
				liveAt[id] = time.Now()
			} else if time.Since(liveAt[id]) > orphanAfter && !ending.MayGoOn(id, started) && r.adopt(ctx, id) == nil { // the rounds report a store that fails
				delete(liveAt, id)
			}
		}
	}
}

// listMarks returns zero times by stream, or nil if the store does not answer.
func (s *spool) listMarks(ctx context.Context) map[media.StreamID]time.Time {
	marks, err := s.store.List(ctx, marksFolder+"/")
	if err != nil {
		return nil
	}
	marked := map[media.StreamID]time.Time{}
	for name, size := range marks {
		broadcast, stream, _ := strings.Cut(name, markSeparator)
		if id := (media.StreamID{Broadcast: broadcast, Stream: stream}); size > 0 && fs.ValidPath(id.String()) && strings.Count(id.String(), "/") == 1 {
			marked[id] = time.Time{}
		}
	}
	return marked
}

// adopt gives a recording that is still marked a journal in the spool, unless it has one. The rounds then finish it like any other.
func (r *Recorder) adopt(ctx context.Context, id media.StreamID) error {
	folderPath := folderOf(r.dir.path, id)
	if _, size, err := journalSizes(folderPath); err != nil || size > 0 {
		return err
	}
	if mark, err := r.spool.store.Get(ctx, markOf(id)); len(mark) == 0 && (err == nil || errors.Is(err, fs.ErrNotExist)) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := r.shelf(id).list(ctx, folderPath); err != nil {
		return err
	}
	return r.onWriter(ctx, id, func(f *folder) error {
		if err := f.refresh(); err != nil || f.contents.lastTake() == nil {
			return err
		}
		t := f.contents.lastTake()
		return f.write(t.publication, t.last().framesEnd()-t.last().ahead, journalLine{Settled: t.settled})
	})
}
