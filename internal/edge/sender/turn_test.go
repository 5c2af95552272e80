package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// queue is one viewer of a stream of one packet a frame, whose ticks wait for the edge's link.
type queue struct {
	*Sender
	now    mono.Time
	played int
}

const queueFrame = 20 * time.Millisecond

func newQueue() *queue {
	offered := testkit.Must(offer.ParseViewer(dial.NewLocal(identity).Offer([]dial.Line{h264Line})))
	q := &queue{Sender: newSender(newEdge(), request("game"), offered), now: mono.Start.Add(time.Second)}
	q.shard, q.link = new(Shard), fastLink()
	q.shared.Source.Begin(game)
	return q
}

func (q *queue) play(frames int) {
	for range frames {
		q.now = q.now.Add(queueFrame)
		q.shared.Source.Frame(q.now, game, &media.Frame{Codec: media.H264, Key: q.played == 0, Position: media.Ticks(q.now.Sub(mono.Start)), Payloads: [][]byte{{1}}})
		q.played++
	}
}

// tick returns how many frames leave.
func (q *queue) tick(queued time.Duration) int {
	q.progress.queued = queued
	q.Follow()
	q.gather(q.now)
	return q.shard.batch.Send(new(nowhere), &q.account).Fresh
}

func TestATickThatWaitedForTheLinkSendsOnlyWhatWasDueThen(t *testing.T) {
	q := newQueue()
	q.play(1)
	q.tick(0)
	q.play(9)
	for _, step := range []struct{ queued, want int }{{7, 2}, {7, 0}, {3, 4}, {0, 3}} {
		if got := q.tick(time.Duration(step.queued) * queueFrame); got != step.want {
			t.Errorf("a tick that waited for %d frames' time sent %d, want %d", step.queued, got, step.want)
		}
	}
}

func TestAJoinerCatchesUpOnlyWhileTheLinkHasTimeToSpare(t *testing.T) {
	for queued, want := range map[time.Duration]int{spareWithin: 150, 2 * spareWithin: 50} {
		q, got := newQueue(), 0
		q.play(140)
		q.tick(queued)
		for range 50 {
			q.play(1)
			got += q.tick(queued)
		}
		if got < want-3 || got > want+3 {
			t.Errorf("with ticks waiting %v, %d frames left in the time of 50, want about %d", queued, got, want)
		}
	}
}

func TestAViewerWhoseLeaseReturnsRejoinsALongQueueOnceAtItsOldPlace(t *testing.T) {
	q, conn := newQueue(), new(transport.Conn)
	if q.progress.leftQueue = 30 * ms; q.RejoinQueue(conn) || conn.Queued() != 0 {
		t.Errorf("after a short queue its tick is booked %v ago", conn.Queued())
	}
	if q.progress.leftQueue = 300 * ms; !q.RejoinQueue(conn) || conn.Queued() != 300*ms || q.RejoinQueue(conn) {
		t.Errorf("after a queue of 300 ms its tick is booked %v ago, or more than once", conn.Queued())
	}
}
