package edge

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAViewerIsHungUpOnWhenItsStreamTurnsToACodecThatItLacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		g := r.join(t)
		r.End(game)
		r.Begin(game)
		testkit.Eventually(t, patience, "the viewer is hung up on", func() bool {
			r.position += media.Second / 30
			r.Frame(mono.Now(), game, &media.Frame{Codec: media.VP8, Key: true, Position: r.position, Payloads: [][]byte{{1}}})
			return g.seen().failure != nil
		})
	})
}
