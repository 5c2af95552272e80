package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// A picture must stay within a second of its sender. Of that, lastLive is left after the sender's own path,
	// the viewer's jitter, and the time that the viewer takes to notice a loss.
	lastLive = 800 * time.Millisecond
	// tooLate is the lateness from which a picture is catching up anyway, and onTime that below which no frame of a tick is at risk.
	tooLate, onTime = time.Second, 250 * time.Millisecond
	// lossMemory is how long after a NACK a link counts as one that loses packets.
	lossMemory = 10 * time.Second
	// copyGap keeps a copy out of the burst of loss that takes its original.
	copyGap = 40 * time.Millisecond
	// keyCopyGap does so for a keyframe that has no other repair, and can afford to outlast a longer one.
	keyCopyGap = 4 * copyGap
)

// protection sends a second copy, unasked, of packets that leave too late to be repaired in time. That befalls the few frames
// behind a keyframe that was slow on the sender's uplink. A viewer that loses one then neither waits nor falls a second behind.
// It does the same for the keyframes of a viewer whose requests do not get here. A loss then freezes the video for one group at most.
type protection struct {
	next   uint16 // the first packet that has not been considered
	copies []plannedCopy
}

type plannedCopy struct {
	seq uint16
	due mono.Time
}

// protect notes how late the packets are that have just been gathered, and plans copies for a link that loses some and has the room.
func (tx *Sender) protect(now mono.Time, s *stream) {
	p := &s.protection
	last, _ := s.video.Tail()
	seq := p.next
	if p.next = last + 1; s.frames.Behind(now) < onTime && !tx.repairs.unheard {
		return
	}
	copied := now.Sub(tx.repairs.namedSince) <= lossMemory && !tx.shared.behind() && tx.repairGrace() == ampleGrace
	// It goes frame by frame, since all who catch up come here, and all viewers of an edge that is late.
	for seq != p.next {
		f, rest := s.video.RestOfFrame(seq)
		if f == nil {
			return
		}
		packets := uint16(min(rest, int(p.next-seq)))
		if !tx.repairs.unheard {
			sent := tx.delivery(now, s, f)
			if s.drift.note(sent); copied && !f.Key && sent.lateness < tooLate && sent.lateness+tx.link.RoundTrip() >= lastLive {
				p.plan(seq, packets, now.Add(copyGap))
			}
		} else if f.Key {
			p.plan(seq, packets, now.Add(keyCopyGap))
		}
		seq += packets
	}
}

func (p *protection) plan(first, packets uint16, due mono.Time) {
	for i := range packets {
		p.copies = append(p.copies, plannedCopy{first + i, due})
	}
}

// sendCopies gathers those that are due. They are charged to the viewer alone: a late keyframe brings
// them to the whole shard at once, which would pass for a storm of requests and cut everyone's savings.
func (tx *Sender) sendCopies(now mono.Time, s *stream, limit int) {
	p, batch := &s.protection, &tx.shard.batch
	for ; len(p.copies) > 0 && now >= p.copies[0].due && batch.Bytes() < limit; p.copies = p.copies[1:] {
		if tx.canSpare(1) && !tx.copyExpired(now, s, p.copies[0]) && batch.Repair(&s.video, p.copies[0].seq) {
			tx.repairs.budget -= repairCost
			tx.shard.repairs.Add(1)
		}
	}
}

// copyExpired reports whether a late tick has kept a copy waiting past its frame's deadline.
func (tx *Sender) copyExpired(now mono.Time, s *stream, c plannedCopy) bool {
	f := s.video.FrameOf(c.seq)
	return f != nil && now.Sub(c.due) > copyGap && s.frames.Stale(now, f, tx.link.Transit(tx.shard.batch.Bytes()))
}
