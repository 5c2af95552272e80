package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

// Pion's NACK generator never sees repairs that come by RTX. So it asks for each lost packet ten times a second, long after that has arrived.
// Answering all of those would spend the viewer's repairs on packets that it has. See journal/bugs/pion-repeats-its-requests.md.

const (
	// reportWait covers Pion's interval between transport-cc reports, and ends before its second request from now.
	reportWait = 130 * time.Millisecond
	// repeatReserve is what must be left of the budget for each repair that a packet has had, before it gets one more that nothing shows it to need.
	repeatReserve = 4 * repairCost
	// Repairs go twice from this share of lost packets on, while the budget has so many more.
	doubleFrom, doubleReserve = 0.05, 32
)

// needless reports whether a request is for a packet whose repair has arrived, or probably has. Browsers stop asking by themselves.
func (tx *Sender) needless(now mono.Time, s *stream, seq uint16) bool {
	if tx.browser || !s.video.HasRTX() {
		return false
	}
	tries, number := s.video.Repaired(seq)
	switch reported := s.video.Numbered() && tx.acks.Count > 0; {
	case tries == 0:
		return false
	case reported && tx.link.Received(number):
		tx.asksInVain = true
		return true
	case !tx.asksInVain || reported && tx.link.Missing(number):
		return false
	case (!reported || tx.link.Awaited(now, number)) && s.resent.Within(now, seq, reportWait):
		return true
	}
	return tx.repairs.budget < repairBudget(tries-1)*repeatReserve+repairCost
}

// doublesRepairs reports whether such a viewer gets each repair twice. It takes two of its rounds to show that one was lost.
// That is for a link that has the room, and loses packets all the same.
func (tx *Sender) doublesRepairs(now mono.Time) bool {
	return tx.asksInVain && tx.link.Loss(now) > doubleFrom && tx.canSpare(doubleReserve) && !tx.shared.behind() && tx.repairGrace() == ampleGrace
}

// mendStart sees a stream's start through to such a viewer, which asks neither for a keyframe nor for packets before the first that it saw.
// It waits until the viewer has asked for some repair: its program is then reading, so that its reports are true.
func (tx *Sender) mendStart(s *stream, limit int) {
	o, first := &s.opening, s.video.OpeningPacket()
	if !tx.asksInVain || tx.repairs.namedSince == 0 || o.arrived || o.left > 0 || s.video.FrameOf(first) == nil {
		return
	}
	lost := func(number repair.Seq) bool { return tx.link.Missing(number) || tx.link.Unknown(number) }
	if number := s.video.Opened(); number != 0 {
		if lost(number) && o.resends < maxResends {
			tx.resendStart(s)
		}
		return
	}
	for seq := first; seq != first+uint16(o.span) && tx.shard.batch.Bytes() < limit; seq++ {
		if tries, number := s.video.Repaired(seq); tries > 0 && tries < maxResends && lost(number) && tx.shard.batch.Repair(&s.video, seq) {
			tx.shard.repairs.Add(1)
		}
	}
}
