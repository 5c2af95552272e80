package edge

import (
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

// A client that has not asked for names takes any CSRC for a drain.
func TestOnlyKeyframesAreNamedAndOnlyToViewersThatAsk(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const name = 77
		r := newRig(t, 2)
		r.Begin(game)
		for i, key := range []bool{true, false} {
			r.Frame(mono.Now(), game, &media.Frame{
				Codec: media.H264, Key: key, Position: r.position + media.Position(3000*i), Payloads: [][]byte{{1}}, Publication: media.Publication{Name: name},
			})
		}
		for asks, want := range map[bool][]uint32{true: {name}, false: nil} {
			local := dial.NewLocal(identity)
			local.Overlaps = asks
			g := connect(t, local, testkit.Must(r.Watch(request(local.Offer([]dial.Line{h264Line}), "game"))))
			g.await(t, 2)
			if packets := g.seen().packets; !slices.Equal(packets[0].CSRC, want) || len(packets[1].CSRC) > 0 {
				t.Errorf("asks: %v; the keyframe has %v and the delta %v", asks, packets[0].CSRC, packets[1].CSRC)
			}
		}
	})
}
