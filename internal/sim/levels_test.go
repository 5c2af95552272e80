package sim

import (
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["halved-link"] = schedule{func(w *world) { halvedLink(w, 200*time.Millisecond, 500*time.Millisecond) }, 10}
	schedules["halved-link-short-queue"] = schedule{func(w *world) { halvedLink(w, 60*time.Millisecond, 110*time.Millisecond) }, 0}
	knownIssues["a-halved-link-overflows-its-queue"] = knownIssue{"halved-link-short-queue", `a gap over 500ms`, 1, 200}
	schedules["lost-disposable-frames"] = schedule{lostDisposableFrames, 5}
}

// middleShare is how much of a browser's three temporal layers is in the middle one.
const middleShare = 0.25

// halvedLink halves links that have just carried their layer. No keyframe comes, so viewers go on with the base level, and then get the others back.
func halvedLink(w *world, shortestQueue, longestQueue time.Duration) {
	rate := between(w, 600_000, 2_000_000)
	l := twoEdges(stream{}, 0, simnet.Path{})
	rareKeyframes(rate)(&l)
	l.stream.middle = middleShare
	w.start(l)
	narrow, witnesses, narrowTo := w.seatBehindLinks(8, shortestQueue, longestQueue)
	capacity := between(w, 1.3, 1.5) * float64(rate)
	narrowTo(capacity)
	time.Sleep(3 * time.Second)
	began := now()
	narrowTo(capacity / 2)
	time.Sleep(15 * time.Second)
	w.keepPicture(narrow, since(began), 500*time.Millisecond)
	narrowTo(0)
	time.Sleep(5 * time.Second)
	widened := now()
	time.Sleep(2 * groupLength)
	w.expect(narrow, 0, "lost a frame on a wide link", lostAFrameSince(widened))
	w.expect(witnesses, 0, "lost a frame", lostAFrameSince(began))
}

// blackHole loses every packet of some frames, and each repair of them that has a payload.
type blackHole struct {
	dial.Receiver
	viewer       *watcher
	newest, lost uint32 // timestamps
	armed        bool   // it is to take the next frame that is disposable
}

func (b *blackHole) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	const emptyRepair = 60 // bytes at most
	var header rtp.Header
	if _, err := header.Unmarshal(datagram); err == nil && transport.Classify(datagram) == transport.KindRTP {
		if frames := b.viewer.frames; int32(header.Timestamp-b.newest) > 0 || b.newest == 0 {
			if b.newest = header.Timestamp; b.armed && !frames[len(frames)-1].disposable {
				b.lost, b.armed = header.Timestamp, false
			}
		}
		if header.Timestamp == b.lost && len(datagram) > emptyRepair {
			return
		}
	}
	b.Receiver.Receive(now, from, datagram)
}

// lostDisposableFrames loses such a frame for good every few seconds, in a group that never ends.
func lostDisposableFrames(w *world) {
	l := twoEdges(stream{}, 0, simnet.Path{})
	rareKeyframes(between(w, 600_000, 2_000_000))(&l)
	w.start(l)
	var holes []*blackHole
	crowd := w.arrive(4, time.Second)[1:]
	for _, v := range crowd {
		hole := &blackHole{viewer: v}
		holes, v.browser = append(holes, hole), true
		v.wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
			hole.Receiver = receiver
			return open(hole)
		}
	}
	for range 3 {
		time.Sleep(groupLength)
		w.sender.keyDue = true
	}
	time.Sleep(groupLength)
	began := now()
	for range 5 {
		for _, hole := range holes {
			hole.armed = true
		}
		time.Sleep(between(w, time.Second, 3*time.Second))
	}
	w.expect(crowd, 0, "lost no frame", func(v *watcher) bool { return !lostAFrameSince(began)(v) })
	w.expect(crowd, 0, "lost a reference", lacksAReferenceSince(began))
	w.keepPicture(crowd, since(began), 500*time.Millisecond)
}
