package recording

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/packager/hls"
)

// numbersOf returns the media and discontinuity sequence numbers that a playlist gives each segment.
func numbersOf(playlist []byte) map[string][2]int {
	numbers, next := map[string][2]int{}, [2]int{}
	for i, tag := range []string{"MEDIA", "DISCONTINUITY"} {
		if found := regexp.MustCompile(tag + `-SEQUENCE:(\d+)`).FindSubmatch(playlist); found != nil {
			next[i] = testkit.Must(strconv.Atoi(string(found[1])))
		}
	}
	for line := range strings.FieldsSeq(string(playlist)) {
		if line == "#EXT-X-DISCONTINUITY" {
			next[1]++
		} else if line[0] != '#' {
			numbers[line] = next
			next[0]++
		}
	}
	return numbers
}

func TestOldSegmentsGoWhileAStreamIsRecordedAndTheRestKeepTheirNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		folder, recorder := folderOf(dir, game), testkit.Must(Open(dir, slog.New(slog.DiscardHandler)))
		defer recorder.Close()
		recorder.sync = noSync
		numbers := func() (all [2]map[string][2]int) {
			all = [2]map[string][2]int{{}, {}}
			for r := range hls.Renditions {
				text, _ := os.ReadFile(filepath.Join(folder, r.Playlist()))
				maps.Copy(all[0], numbersOf(text))
				whole := testkit.Must(Read(dir, game))
				served := whole.Playlist(r, false, true)
				maps.Copy(all[1], numbersOf(served.Text(func(name string) string { return r.String() + name })))
			}
			return all
		}
		// Some segments depend on the one before, one hole is a gap, and a long one parts two takes.
		segments := slices.Concat(segmentsOf(1, 5*time.Second, 0, 20), segmentsOf(1, time.Second, 26, 34), segmentsOf(2, time.Second, 50, 90))
		written := map[string]time.Time{}
		for _, s := range segments {
			recorder.Add(game, s)
			synctest.Wait()
			now := hls.Time(s.End)
			for _, name := range []string{s.Name, s.Init.Name} {
				testkit.Must(0, os.Chtimes(filepath.Join(folder, name), now, map[bool]time.Time{true: now, false: hls.Time(noon)}[name == s.Name]))
			}
			before, limit := numbers(), now.Add(-21*time.Second)
			written[s.Name] = now
			recorder.sweep(t.Context(), limit)
			after, left := numbers(), testkit.Must(Read(dir, game))
			for r := range hls.Renditions {
				for i, kept := range left.segments(r) {
					served := r.String() + kept.name
					if after[0][kept.name] != before[0][kept.name] || after[1][served] != before[1][served] || i == 0 && !kept.independent || limit.Sub(written[kept.name]) > 6*time.Second {
						t.Fatalf("at %v, %+v is kept, with the numbers %v in place of %v", now, kept, after[1][served], before[1][served])
					}
				}
			}
			for name, at := range written {
				_, listed := after[0][name]
				_, justListed := before[0][name]
				if _, err := os.Stat(filepath.Join(folder, name)); justListed != (err == nil) || !listed && !at.Before(limit) {
					t.Fatalf("at %v, %s of %v is listed: %v; %v", now, name, at, listed, err)
				}
			}
			testkit.Must(left.Offers())
		}
		recorder.End(game, true)
		testkit.Must(0, os.WriteFile(filepath.Join(folder, "final.mp4"), nil, 0o600))
		recorder.sweep(t.Context(), hls.Time(2*noon))
		if left := testkit.Must(os.ReadDir(folder)); len(left) != 1 || left[0].Name() != "final.mp4" || len(testkit.Must(Streams(dir, "cup"))) > 0 {
			t.Errorf("in the end the folder has %v", left)
		}
	})
}
