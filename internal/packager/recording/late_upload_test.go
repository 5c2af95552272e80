package recording

import (
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hlstest"
)

func TestALateUploadThatOutlastsARuleIsPassedOver(t *testing.T) {
	exportPastLateUploads(t, 30, [][2]media.Position{{2, 4}, {6, 8}, {14, 22}, {4, 28}})
}

func TestALateUploadOfARecordingsStartIsPassedOver(t *testing.T) {
	exportPastLateUploads(t, 30, [][2]media.Position{{0, 2}, {0, 4}, {0, 10}, {0, 14}, {0, 18}})
}

func TestALongLateUploadIsPassedOver(t *testing.T) {
	if testkit.ExpectFailure(t, `file does not exist`) {
		return
	}
	exportPastLateUploads(t, 60, [][2]media.Position{{2, 40}})
}

// exportPastLateUploads has a rule delete all but the last 20 s, except for the seconds of each case.
func exportPastLateUploads(t *testing.T, deleted media.Position, cases [][2]media.Position) {
	for _, late := range cases {
		synctest.Test(t, func(t *testing.T) {
			store, s, segments := newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, deleted+20)
			s.start(t, t.TempDir(), store)
			s.add(segments)
			s.End(game, true)
			time.Sleep(time.Minute)
			s.stop()
			for _, segment := range segments {
				if at := (segment.Start - noon) / media.Second; at < deleted && (at < late[0] || at >= late[1]) {
					delete(store.objects, "cup/game/"+segment.Name)
				}
			}
			if pictures := len(exportedFrames(t, testkit.Must(ReadStore(t.Context(), store, game)))[0]); pictures != 20*5 {
				t.Errorf("with the seconds %v late, the export has %d pictures", late, pictures)
			}
		})
	}
}

// A rule deletes by age, and an initialisation section is as old as its last upload.
func TestARuleSparesTheSectionOfASizeThatASenderHasReturnedTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var frames []*media.Frame
		for part, height := range []int{90, 180, 180, 180, 180, 90} {
			sender := hlstest.Sender{Publication: media.Publication{Name: 3, Ordinal: 1}, FrameRate: 5, Group: time.Second, Height: height}
			from := noon + media.Position(part)*20*media.Second
			frames = append(frames, sender.Frames(from, from+20*media.Second)...)
		}
		store, s, segments := newMemoryStore(t, 1), new(spooler), packaged(frames)
		s.start(t, t.TempDir(), store)
		s.add(segments[:len(segments)/12])
		store.mu.Lock()
		old := maps.Clone(store.objects)
		store.mu.Unlock()
		s.add(segments[len(segments)/12:])
		s.End(game, true)
		time.Sleep(time.Minute)
		s.stop()
		maps.DeleteFunc(store.objects, func(name string, data []byte) bool {
			return strings.HasPrefix(name, "cup/game/") && !strings.HasSuffix(name, journalSuffix) && len(old[name]) > 0 && &old[name][0] == &data[0]
		})
		if pictures := len(exportedFrames(t, testkit.Must(ReadStore(t.Context(), store, game)))[0]); pictures < 100*5 {
			t.Errorf("the export has %d pictures", pictures)
		}
	})
}

// A rule takes every rendition. What has gone from only one is a loss, and must not hide what lies before it.
func TestALossInOneRenditionIsNotTakenForARulesWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, s, segments := newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 44)
		s.start(t, t.TempDir(), store)
		s.add(segments)
		s.End(game, true)
		time.Sleep(time.Minute)
		s.stop()
		for _, segment := range segments {
			if at := (segment.Start - noon) / media.Second; segment.Rendition.IsVideo() && at >= 4 && at < 16 {
				delete(store.objects, "cup/game/"+segment.Name)
			}
		}
		if deleted := testkit.Must(ReadStore(t.Context(), store, game)).shelf.copies.deleted; len(deleted) > 0 {
			t.Errorf("%d segments count as deleted by a rule", len(deleted))
		}
	})
}
