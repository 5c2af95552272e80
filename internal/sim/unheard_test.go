package sim

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

func init() { schedules["migrate-unheard"] = schedule{migrateUnheard, 10} }

// closedPort loses the first video packets that any edge but a viewer's first one sends it.
type closedPort struct {
	dial.Receiver
	viewer *watcher
	owner  netip.Addr
	lost   [][]byte
}

func (c *closedPort) Receive(at mono.Time, from transport.Candidate, datagram []byte) {
	const packets = 8 // a keyframe of the lowest layer, and some deltas
	video := transport.Classify(datagram) == transport.KindRTP && binary.BigEndian.Uint32(datagram[8:]) == c.viewer.answer.Lines[0].Source.SSRC
	if !video || from.Addr.Addr() == c.owner || len(c.lost) == packets {
		c.Receiver.Receive(at, from, datagram)
		return
	}
	c.lost, c.viewer.world.mediaCutAt[c.viewer.machine.Addr()] = append(c.lost, bytes.Clone(datagram)), now()
}

// migrateUnheard has stock viewers miss the start of a backup's video, as Pion does during an ICE restart.
// That start must have been a keyframe. The deltas after it must reach no decoder, and the video must return.
func migrateUnheard(w *world) {
	w.startMigrating(3, func(l *layout) { l.stream.frameRate, l.stream.disposable, l.deaf = 25, browsersShare, false })
	owner, crowd, ports := w.edges[0], w.arrive(4, time.Second), map[*watcher]*closedPort{}
	for _, v := range crowd {
		v.stock, v.browser, v.query = true, true, "?edge="+owner.name
		v.wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
			ports[v] = &closedPort{Receiver: receiver, viewer: v, owner: owner.addr}
			return open(ports[v])
		}
	}
	time.Sleep(between(w, 4*time.Second, 4*time.Second+groupLength))
	began := now()
	w.kill(owner)
	time.Sleep(resumeWithin + groupLength)
	// The packets are encrypted. But only a keyframe's parameter sets are sent twice in a row.
	w.expect(crowd, 0, "P1: its backup did not begin with a keyframe", func(v *watcher) bool {
		lost := ports[v].lost
		return len(lost) < 2 || !bytes.Equal(lost[0], lost[1])
	})
	w.expectGaps(crowd, began, resumeWithin, forever)
}
