package sender

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/offer"
)

type compounds [][]rtcp.Packet

func (c *compounds) WriteRTCP(compound []byte) {
	*c = append(*c, testkit.Must(rtcp.Unmarshal(slices.Clone(compound))))
}

// GStreamer reads only the first report of a compound, and pairs sound with picture by their CNAME.
func TestEveryTrackIsReportedInAFullCompoundOfItsOwn(t *testing.T) {
	e := newEdge()
	e.Attach(lacking(""))
	sound := dial.Line{Audio: true, Formats: []dial.Format{{Name: "opus", PayloadType: 111}}}
	offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line, h264Line, h264Line, h264Line, sound})))
	v := newSender(e, request("a", "ab", "abc", "game"), offered)
	v.shard, v.link = new(Shard), fastLink()
	want := map[uint32]string{v.streams[0].sound.track.SSRC: "a"}
	for _, s := range v.streams {
		want[s.video.SSRC] = s.id.Stream
	}
	var sent compounds
	v.progress.sent = mono.Start
	v.Report(v.progress.sent, &sent)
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
}

func TestHeartbeatsDoNotTakeThePathThatMediaWaitsFor(t *testing.T) {
	e := newEdge()
	e.Attach(lacking(""))
	offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line})))
	inHalfASecond := func(queued time.Duration) int {
		v := newSender(e, request("game"), offered)
		v.shard, v.link, v.demand.payload, v.streams[0].served = new(Shard), fastLink(), 1e6, mono.Start
		v.progress.sent, v.progress.queued = mono.Start.Add(-lullAfter), queued
		var sent compounds
		for i := range time.Duration(50) {
			v.Report(mono.Start.Add(i*10*time.Millisecond), &sent)
		}
		return len(sent)
	}
	if lull, waiting := inHalfASecond(0), inHalfASecond(300*time.Millisecond); lull < 30 || waiting < 3 || waiting > 4 {
		t.Errorf("%d heartbeats in a lull, and %d behind a full path", lull, waiting)
	}
}
