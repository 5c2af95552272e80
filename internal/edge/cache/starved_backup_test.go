package cache

import (
	"fmt"
	"testing"
	"time"
)

func TestABackupWhoseFeedIsFarBehindRepeatsNoFrame(t *testing.T) {
	for _, behind := range []time.Duration{2 * time.Second, 6 * time.Second, 40 * time.Second} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			owner, starved := newShow(t, aligned(50)...), newShow(t, aligned(50)...)
			missed := int(behind / frameTime)
			starved.run(20)
			w := owner.join(nil)
			owner.run(20+missed, w)
			audio := NewAudioCursor(w.Cursor)
			audio.Next()

			starved.now = owner.now
			backup := MigratedCursor(owner.now, &starved.Store, game, w.Place(&audio), true)
			for range 100 {
				backup.Follow()
				backup.Continue(starved.now, Recent{})
				if f, _ := backup.Next(starved.now); f != nil {
					if instant(f) < owner.frame || backup.shift != 0 {
						t.Errorf("frame %d follows frame %d, with a shift of %d", instant(f), owner.frame-1, backup.shift)
					}
					return
				}
				starved.frame = max(starved.frame, owner.frame)
				starved.run(1)
			}
			t.Error("the backup sends no video once its feed is back")
		})
	}
}
