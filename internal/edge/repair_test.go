package edge

import (
	"testing"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/lastmile"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/testkit"
)

func (*nowhere) Heard() mono.Time { return mono.Never }

// savers returns viewers of one shard who have had a keyframe, and have saved all the repairs that they may.
func savers(count int) []*viewer {
	e, shard, viewers := new(Edge), new(shardState), make([]*viewer, count)
	e.Begin(game)
	e.Frame(mono.Start, game, &media.Frame{Codec: media.VP8, Key: true, Position: 1, Payloads: [][]byte{{1}}})
	for i := range viewers {
		v := newViewer(e, request("", "game"), trialOffer)
		v.shard, v.link, v.repairs = shard, lastmile.NewLink(mono.Start, 1, true), mostRepairs
		v.gather(mono.Start)
		v.send(mono.Start, new(nowhere))
		viewers[i] = v
	}
	return viewers
}

// askFor has a viewer ask for its packet so many times, and returns how often it was sent.
func askFor(v *viewer, times int) int {
	s, before := &v.streams[0], v.shard.repairs.Load()
	nack := rtcp.TransportLayerNack{Nacks: []rtcp.NackPair{{PacketID: s.video.OpeningPacket()}}}
	for range times {
		v.repair(mono.Start, s, testkit.Must(nack.Marshal())[feedbackAt:])
		v.send(mono.Start, new(nowhere))
	}
	return int(v.shard.repairs.Load() - before)
}

func TestViewersWhoSpendAllTheirRepairsLeaveAnotherItsOwn(t *testing.T) {
	viewers := savers(5)
	for _, greedy := range viewers[1:] {
		askFor(greedy, 1000)
	}
	if repaired := askFor(viewers[0], 4); repaired != 4 {
		t.Errorf("%d of 4 packets were repaired", repaired)
	}
}

func TestACrowdCannotSpendItsSavingsAtOnce(t *testing.T) {
	repaired := 0
	for _, v := range savers(200) {
		repaired += askFor(v, 100)
	}
	if repaired > 200*10 {
		t.Errorf("200 viewers got %d repairs", repaired)
	}
}
