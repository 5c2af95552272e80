package cmaf

import (
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"spillway.example/spillway/internal/media"
)

// The arithmetic is Chromium's: it truncates both a picture's time and the player's offset to microseconds.
func TestAPictureThatAPlayerMovesToZeroIsNotBeforeZero(t *testing.T) {
	video := &Init{codec: &codecs.H264{}}
	for position := media.Position(161947623810200); position < 161947623811200; position++ {
		var parts fmp4.Parts
		first, second := []Sample{{Position: position, Data: []byte{1}}}, []Sample{{Position: position + 3001, Data: []byte{2}}}
		if err := parts.Unmarshal(append(video.Fragment(first, position+3001), video.Fragment(second, position+6002)...)); err != nil {
			t.Fatal(err)
		}
		ticks := int64(parts[0].Tracks[0].BaseTime)
		offset := -float64(ticks) / 90_000
		if at := ticks*100/9 + int64(offset*1e6); at < 0 {
			t.Fatalf("the picture at %d is put at %d µs, where a browser drops it and its group", position, at)
		}
		if early := int64(position) - ticks; early < 0 || early >= 9 {
			t.Fatalf("the picture at %d has the time %d", position, ticks)
		}
		if end, next := ticks+int64(parts[0].Tracks[0].Samples[0].Duration), parts[1].Tracks[0].BaseTime; end != int64(next) {
			t.Fatalf("a fragment ends at %d, and the next begins at %d", end, next)
		}
	}
}
