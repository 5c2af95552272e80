package sender

import (
	"sync"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/media"
)

// The cascade writes while a shard reads. Whenever the sender leaves, a tick must end with the publication that it began with.
func TestATickSeesOnePublicationWhileSendersComeAndGo(t *testing.T) {
	e := newEdge()
	v := newSender(e, request("game"), trialOffer)
	v.shard, v.link = new(Shard), bwe.NewLink(mono.Start, 1, true)
	var cascade sync.WaitGroup
	done := make(chan struct{})
	defer cascade.Wait()
	cascade.Go(func() {
		defer close(done)
		for second := range media.Position(5000) {
			e.Begin(game)
			e.Frame(mono.Start, game, &media.Frame{Codec: media.VP8, Key: true, Position: second * media.Second, Payloads: [][]byte{{1}}})
			e.End(game)
		}
	})
	for frames := &v.streams[0].frames; ; {
		select {
		case <-done:
			return
		default:
		}
		v.Follow()
		before := frames.Publication()
		v.Plan(mono.Start, Limits{})
		v.gather(mono.Start)
		v.send(mono.Start, new(nowhere))
		if frames.Publication() != before {
			t.Fatal("the publication changed within a tick")
		}
	}
}
