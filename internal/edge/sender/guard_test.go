package sender

import (
	"fmt"
	"slices"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/media"
)

// told is what a session's backups have been told of its publications.
type told []string

func (t *told) Follow(mono.Time) { *t = append(*t, "follow") }
func (t *told) Outdated()        { *t = append(*t, "lease") }
func (t *told) Leave(_ mono.Time, name media.PublicationName) {
	*t = append(*t, fmt.Sprint("leave ", name))
}

func TestOnlyAPublicationThatIsOverIsLeftForAllViewers(t *testing.T) {
	e, got := newEdge(), new(told)
	v := newSender(e, request("game", "cam"), trialOffer)
	v.shard, v.link = new(Shard), bwe.NewLink(mono.Start, 1, true)
	tick := func() {
		v.Follow()
		v.TellPublications(mono.Start, got)
	}
	for _, name := range []media.PublicationName{7, 9} {
		e.Begin(game)
		e.Frame(mono.Start, game, &media.Frame{Codec: media.VP8, Key: true, Payloads: [][]byte{{1}}, Publication: media.Publication{Name: name}})
		tick()
	}
	testkit.Must(v.Choose(signal.Choice{Drop: []bool{true, false}}))
	if tick(); !slices.Equal(*got, told{"follow", "leave 7", "lease"}) {
		t.Errorf("the backups are told %q", *got)
	}
}
