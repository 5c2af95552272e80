package recording

import (
	"math"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

func TestAClipOfALowerLayerHasItsPicturesAlthoughItsKeyframesLieElsewhere(t *testing.T) {
	dir, whole := recorded(t, trackWithGroups(7*time.Second, 1, 0, 0, 30), trackWithGroups(2*time.Second, 1, 1, 0, 30), trackOf(1, media.Audio, 0, 30))
	for _, from := range []float64{8.1, 10.5, 12.3, 16.9} {
		clip, pictures := whole.Between(hls.Time(afterNoon(from)), time.Time{}), 0
		entries := clip.Playlist(0, true, false).Entries
		for _, e := range entries {
			for _, s := range testkit.Must(cmaf.AnyVideo.Samples(testkit.Must(fetch(dir, e.Name)), afterNoon(from), math.MaxInt64)) {
				if !strings.HasSuffix(e.Name, blankName) && s.Position >= e.Start {
					pictures++
				}
			}
		}
		if want := len(trackOf(1, 0, from, 30)) - 1; pictures < want {
			t.Errorf("from %v s, the replay has %d pictures of %d", from, pictures, want)
		}
		requirePlayable(t, testkit.Must(openFolder(dir, game, noSync)), 0, entries, clip.Playlist(hls.Opus, true, false).Entries)
	}
}
