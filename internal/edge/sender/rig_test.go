package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/bwe"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

var (
	game     = media.StreamID{Broadcast: "cup", Stream: "game"}
	identity = testkit.Must(transport.NewIdentity())
	h264Line = dial.Line{
		Formats:    []dial.Format{{Name: "H264", Parameters: "packetization-mode=1;profile-level-id=42e01f", PayloadType: 102, RTX: 103}},
		Extensions: []string{dial.TransportCCURI},
	}
)

// testEdge is an idle edge of one shard, as its senders see it.
type testEdge struct {
	source.Source
	shared Shared
	spare  overload.Spare
	booked overload.Rate
}

func newEdge() *testEdge {
	e := new(testEdge)
	e.shared = Shared{Source: &e.Source, JoinsWait: func(mono.Time) bool { return false }, BookExtra: e.book}
	e.shared.BookStart, e.shared.RoomForLine = func(overload.Rate) bool { return true }, func(overload.Rate) error { return nil }
	e.shared.Decide(new(new(overload.Controller).Idle(1)))
	return e
}

func (e *testEdge) book(extra overload.Rate) bool {
	fits := e.spare.Admits(false, e.booked.Plus(extra))
	if fits {
		e.booked = e.booked.Plus(extra)
	}
	return fits
}

func newSender(e *testEdge, request signal.WatchRequest, offered *offer.Viewer) *Sender {
	tx := new(Sender)
	tx.Init(&e.shared, request, offered)
	return tx
}

func request(streams ...string) signal.WatchRequest {
	request := signal.WatchRequest{Broadcast: game.Broadcast}
	for _, stream := range streams {
		request.Streams = append(request.Streams, signal.Subscription{Stream: stream})
	}
	return request
}

// fastLink returns a link that is taken to be fast, for want of feedback.
func fastLink() *bwe.Link {
	link := bwe.NewLink(mono.Start, 1, false)
	link.Sent(mono.Start, 0, 0, 1)
	link.Allowance(mono.Start.Add(time.Second))
	return link
}

// lacking is a cascade that last fed its edge at mono.Start, and has long gone without the stream of that name.
type lacking string

func (lacking) RequestKeyframe(media.StreamID, media.TrackID) {}
func (lacking) Subscribe(media.StreamID)                      {}
func (lacking) FedAt() mono.Time                              { return mono.Start }

func (l lacking) LackedSince(id media.StreamID) (mono.Time, bool) {
	return mono.Start.Add(-time.Minute), string(l) == id.Stream
}
