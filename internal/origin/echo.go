package origin

import (
	"encoding/binary"
	"slices"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/rtc/offer"
)

// A sender that has never answered an ICE check can give a receipt by an echo. The origin sends a NACK for a packet that it already has,
// and has never asked for. The packet's return shows that the NACK has arrived, and so has all that was sent before it.
// Only RTX counts, since a network can make a plain copy. See journal/permits.md.

// echo is one layer's part in that.
type echo struct {
	ssrc   uint32
	latest uint16 // the number of its latest packet with data
	usable bool   // no NACK has named that packet

	highestNACK uint16
	nackAhead   bool // no packet after that one has come yet

	awaited []uint16 // the packets that the current check has asked for
	heard   bool     // one of them has come back
}

// received notes a first transmission. One that is out of order may have been asked for.
func (e *echo) received(ssrc uint32, number uint16) {
	if ssrc != e.ssrc {
		*e = echo{ssrc: ssrc, latest: number}
	}
	if int16(number-e.latest) > 0 {
		e.nackAhead = e.nackAhead && int16(number-e.highestNACK) <= 0
		e.latest, e.usable = number, !e.nackAhead
	}
}

// nacked notes the numbers of any NACK.
func (e *echo) nacked(numbers ...uint16) {
	for _, number := range numbers {
		if int16(number-e.latest) >= 0 && (!e.nackAhead || int16(number-e.highestNACK) > 0) {
			e.highestNACK, e.nackAhead, e.usable = number, true, false
		}
	}
}

// take reports whether an RTX payload is an awaited echo, and so no repair.
func (e *echo) take(payload []byte) bool {
	if len(payload) <= 2 {
		return false
	}
	i := slices.Index(e.awaited, binary.BigEndian.Uint16(payload))
	if i >= 0 {
		e.awaited, e.heard = slices.Delete(e.awaited, i, i+1), true
	}
	return i >= 0
}

// echoChecker is the permit.Checker that adds an echo to each ICE check. The answer to either will do.
type echoChecker struct {
	conn   connection
	sender *sender
}

func (c echoChecker) Check() {
	c.conn.Check()
	video := c.sender.demux.video
	if !c.sender.trip.checking || video.RTXPayloadType == 0 || !video.Feedback.Has(offer.NACK) {
		return
	}
	for _, t := range c.sender.layers() {
		if e := &t.echo; e.usable {
			e.awaited = append(e.awaited[max(0, len(e.awaited)-maxAwaitedEchoes):], e.latest)
			e.nacked(e.latest)
			c.sender.feedback.write(c.conn, &rtcp.TransportLayerNack{SenderSSRC: ownSSRC, MediaSSRC: t.ssrc, Nacks: []rtcp.NackPair{{PacketID: e.latest}}})
		}
	}
	c.conn.Flush()
}

// maxAwaitedEchoes covers all the repeats of one check until its request lapses.
const maxAwaitedEchoes = 64

func (c echoChecker) ForgetCheck() {
	c.conn.ForgetCheck()
	for _, t := range c.sender.layers() {
		t.echo.awaited, t.echo.heard = nil, false
	}
}

func (c echoChecker) Checking() bool {
	return c.conn.Checking() && !slices.ContainsFunc(c.sender.layers(), func(t *upTrack) bool { return t.echo.heard })
}
