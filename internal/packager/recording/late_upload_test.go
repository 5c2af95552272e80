package recording

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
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
