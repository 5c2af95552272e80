package recording

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
)

func TestALateUploadThatOutlastsARuleIsPassedOver(t *testing.T) {
	exportPastLateUploads(t, [][2]media.Position{{2, 4}, {6, 8}, {14, 22}, {4, 28}})
}

func TestALateUploadOfARecordingsStartIsPassedOver(t *testing.T) {
	if testkit.ExpectFailure(t, `file does not exist`) {
		return
	}
	exportPastLateUploads(t, [][2]media.Position{{0, 4}})
}

// exportPastLateUploads has a rule delete the first 30 s of 50, but for the seconds of each case.
func exportPastLateUploads(t *testing.T, cases [][2]media.Position) {
	for _, late := range cases {
		synctest.Test(t, func(t *testing.T) {
			store, s, segments := newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 50)
			s.start(t, t.TempDir(), store)
			s.add(segments)
			s.End(game, true)
			time.Sleep(time.Minute)
			s.stop()
			for _, segment := range segments {
				if at := (segment.Start - noon) / media.Second; at < 30 && (at < late[0] || at >= late[1]) {
					delete(store.objects, "cup/game/"+segment.Name)
				}
			}
			if pictures := len(exportedFrames(t, testkit.Must(ReadStore(t.Context(), store, game)))[0]); pictures != 20*5 {
				t.Errorf("with the seconds %v late, the export has %d pictures", late, pictures)
			}
		})
	}
}
