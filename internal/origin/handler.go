package origin

import (
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/transport"
)

// approach holds up a sender's handshake, so that its first keyframe follows the last picture of the one that it replaces.
type approach struct {
	sender      *sender
	publication *cascade.Publication
}

func (a approach) Flight() (done func()) {
	for a.publication.Approach() {
		began := mono.Now()
		time.Sleep(tickEvery)
		a.sender.trip.heldUp.Add(int64(mono.Now().Sub(began)))
	}
	return nil
}

// handler joins a sender to its transport session.
type handler struct {
	sender *sender
	origin *Origin
}

func (h handler) RTP(now mono.Time, _ *transport.Conn, header *rtp.Header, payload []byte) {
	h.sender.packets++
	h.sender.receiveRTP(now, header, payload)
}

func (h handler) Repeat(now mono.Time, header *rtp.Header, payload []byte) {
	h.sender.receiveRepeat(now, header, payload)
}

func (h handler) RTCP(now mono.Time, _ *transport.Conn, compound []byte) {
	h.sender.receiveRTCP(now, compound)
}

func (h handler) Tick(now mono.Time, conn *transport.Conn) mono.Time {
	if address := conn.PeerAddress(); address != h.sender.address {
		h.sender.address = address
		h.sender.log.Info("sender is connected", "address", address)
	}
	h.origin.meter.count(h.sender)
	h.origin.govern(now)
	h.sender.health.overflowedAt = mono.Time(h.origin.meter.droppedAt.Load())
	h.sender.feedback.stagger = h.origin.stagger(h.sender)
	if err := h.sender.tick(now, conn); err != nil {
		h.sender.log.Warn("closing a sender's session", "reason", err)
		h.origin.remember(now, h.sender, err)
		conn.Close()
	} else if h.sender.mayLeave(now) {
		conn.Close()
	}
	return now.Add(h.origin.tickInterval())
}

func (h handler) Closed() {
	if h.sender.leaveBy != 0 {
		h.origin.remember(mono.Now(), h.sender, signal.Refuse(signal.Draining, "the origin is being emptied"))
	}
	h.sender.end()
	h.origin.remove(h.sender)
}
