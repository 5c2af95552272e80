package edge

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/sim/virtual"
)

type compounds [][]rtcp.Packet

func (c *compounds) WriteRTCP(compound []byte) {
	*c = append(*c, testkit.Must(rtcp.Unmarshal(slices.Clone(compound))))
}

// GStreamer reads only the first report of a compound, and pairs sound with picture by their CNAME.
func TestEveryTrackIsReportedInAFullCompoundOfItsOwn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		sound := dial.Line{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: 111}}}
		offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line, h264Line, h264Line, h264Line, sound})))
		v := newViewer(newRig(t, 1).Edge, request("", "a", "ab", "abc", "game"), offered)
		v.shard, v.link = new(shardState), fastLink()
		want := map[uint32]string{v.streams[0].sound.track.SSRC: "a"}
		for _, s := range v.streams {
			want[s.video.SSRC] = s.id.Stream
		}
		var sent compounds
		v.progress.sent = mono.Now()
		v.report(v.progress.sent, &sent)
		for _, compound := range sent {
			cname, err := rtcp.CompoundPacket(compound).CNAME()
			ssrc := compound[0].(*rtcp.SenderReport).SSRC
			if err != nil || len(compound) != 2 || cname != want[ssrc] || compound[1].DestinationSSRC()[0] != ssrc {
				t.Errorf("the compound for %q is %v (%v)", want[ssrc], compound, err)
			}
			delete(want, ssrc)
		}
		if len(want) > 0 {
			t.Errorf("not reported: %v", want)
		}
	})
}

func TestHeartbeatsDoNotTakeThePathThatMediaWaitsFor(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line})))
		inHalfASecond := func(queued time.Duration) int {
			v := newViewer(newRig(t, 1).Edge, request("", "game"), offered)
			v.shard, v.link, v.demand.payload, v.streams[0].served = new(shardState), fastLink(), 1e6, mono.Now()
			v.progress.sent, v.progress.queued = mono.Now().Add(-lullAfter), queued
			var sent compounds
			for i := range time.Duration(50) {
				v.report(mono.Now().Add(i*10*time.Millisecond), &sent)
			}
			return len(sent)
		}
		if lull, waiting := inHalfASecond(0), inHalfASecond(300*time.Millisecond); lull < 30 || waiting < 3 || waiting > 4 {
			t.Errorf("%d heartbeats in a lull, and %d behind a full path", lull, waiting)
		}
	})
}
