package sender

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// tailWait is how long a line must be idle for feedback on its last packet to be overdue.
	tailWait = 500 * time.Millisecond
	// A request that is refused costs its viewer no budget, and one datagram holds 6,000.
	// So only mostNamed packets are looked up within namedWithin, twice what a browser keeps track of.
	mostNamed, namedWithin = 2048, 20 * time.Millisecond
)

// repairState limits the repairs that a viewer may ask for.
type repairState struct {
	budget     repairBudget
	lateness   time.Duration // the most that a repair will have been behind its sender, since the last plan
	named      int           // the packets that it has asked for since namedSince
	namedSince mono.Time     // the first of those requests that are counted
	unheard    bool          // as in Limits
}

// repairBudget counts hundredths of a packet. A viewer earns repairs in step
// with its media, so one that asks without end costs only a third more.
type repairBudget int

const (
	repairCost   repairBudget = 100
	repairEarned repairBudget = 35
	firstRepairs              = 64 * repairCost
	mostRepairs               = 512 * repairCost // two thirds of a second at 7 Mbit/s
	// keyOverdraft is what a viewer may owe for each further packet of a keyframe:
	// enough for half of all to be lost, and each asked for several times.
	keyOverdraft = 4 * repairCost
	// When a shard's own path overflows, all its viewers would spend their savings at once, and on a thin stream
	// those are many seconds of media. So while its repairs are mostShardDebt ahead of its earnings, a viewer
	// who asks keeps only leanRepairs of its savings. What it earns stays its own, whatever others spend.
	// Once the path is measured, repairs keep to its pace like all else, and the savings stay.
	mostShardDebt = 2 * mostRepairs
	leanRepairs   = 4 * repairCost
)

func (b *repairBudget) earn(packets int, most repairBudget) {
	*b = min(*b+repairBudget(packets)*repairEarned, most)
}

// repair gathers the packets that a NACK names, and queues those for which the link has no room yet.
func (tx *Sender) repair(now mono.Time, s *stream, nacks []byte) {
	tx.repairUpTo(now, s, nacks, tx.repairAllowance(now))
}

// repairUpTo gathers so many bytes at most. The rest goes with the viewer's next ticks: refused, it would be asked
// for again and again, and on a full path those requests take more than the repairs would.
func (tx *Sender) repairUpTo(now mono.Time, s *stream, nacks []byte, limit int) {
	requested, queued := tx.requested(now, nacks), slices.Clone(s.asked)
	tx.resendQueued(now, s, limit)
	for seq := range requested {
		tx.quality.noteRequest(s, seq)
		s.video.NoteRequest(seq)
		switch {
		case s.resent.Within(now, seq, tx.link.UnderWay()), slices.Contains(queued, seq), tx.needless(now, s, seq):
		case tx.shard.batch.Bytes() < limit:
			tx.resend(now, s, seq)
		default:
			s.asked.Add(seq)
		}
	}
}

// requested brings the viewer's limits on repairs up to date, and yields as many of a NACK's packets as may be looked up.
func (tx *Sender) requested(now mono.Time, nacks []byte) iter.Seq[uint16] {
	if tx.shard.inDebt() && !tx.shared.Decided().Measured {
		tx.repairs.budget = min(tx.repairs.budget, leanRepairs)
	}
	if now.Sub(tx.repairs.namedSince) >= namedWithin {
		tx.repairs.named, tx.repairs.namedSince = 0, now
	}
	return func(yield func(uint16) bool) {
		for rest := nacks; len(rest) >= nackSize && tx.repairs.named < mostNamed; rest = rest[nackSize:] {
			pair := rtcp.NackPair{PacketID: binary.BigEndian.Uint16(rest), LostPackets: rtcp.PacketBitmap(binary.BigEndian.Uint16(rest[2:]))}
			for seq := range pair.Range {
				if tx.repairs.named++; !yield(seq) {
					return
				}
			}
		}
	}
}

// resendQueued gathers the repairs that had to wait for the link. Were they left for the viewer to ask for
// again, each few packets of a burst would cost a round trip, in which new frames that it cannot use would fill the link.
func (tx *Sender) resendQueued(now mono.Time, s *stream, limit int) {
	for len(s.asked) > 0 && tx.shard.batch.Bytes() < limit {
		tx.resend(now, s, s.asked.Pop())
	}
}

// resend gathers a repair, if it is still of use and the viewer can afford it.
func (tx *Sender) resend(now mono.Time, s *stream, seq uint16) {
	f, lacked := tx.repairable(now, s, seq), tx.provenLacked(now, s, seq)
	if tx.skips(now, s, seq, f != nil && tx.repairs.budget.affords(f)) {
		tx.sendSkips(now, s)
		return
	}
	if f == nil {
		if lacked {
			s.noteUnrepaired(seq)
		}
		return
	}
	if f.Key && f.Position > s.repairedKey {
		// Whatever is owed, each keyframe has half of its overdraft, or one bad group would cost the next ones too.
		s.repairedKey, tx.repairs.budget = f.Position, max(tx.repairs.budget, -overdraft(f)/2)
	}
	for range tx.copies(now, f) {
		if tx.repairs.budget.affords(f) && tx.shard.batch.Repair(&s.video, seq) {
			s.resent.Note(now, seq)
			sent := tx.delivery(now, s, f)
			s.drift.note(sent)
			if tx.repairs.lateness = max(tx.repairs.lateness, sent.lateness); lacked {
				tx.quality.repairLateness = max(tx.quality.repairLateness, sent.lateness)
			}
			tx.spend(1)
			tx.shard.repairs.Add(1)
		}
	}
}

// copies returns how often to send a repair. A receiver asks about ten times,
// which at heavy loss is too few to complete most keyframes.
func (tx *Sender) copies(now mono.Time, f *media.Frame) int {
	if f.Key && tx.link.Lossy() && !tx.shard.inDebt() || tx.doublesRepairs(now) {
		return 2
	}
	return 1
}

// spend charges the viewer and its shard for packets beyond the media.
func (tx *Sender) spend(packets int) {
	tx.repairs.budget -= repairBudget(packets) * repairCost
	tx.shard.repairDebt -= repairBudget(packets) * repairCost
}

// canSpare reports whether the viewer may have packets that it has not asked for, and still afford a few repairs.
func (tx *Sender) canSpare(packets int) bool {
	return !tx.shard.inDebt() && tx.repairs.budget >= leanRepairs+repairBudget(packets)*repairCost
}

func (s *Shard) inDebt() bool { return s.repairDebt <= -mostShardDebt }

// affords reports whether the budget has a repair for a frame. At heavy loss it has
// too little for every frame, and the others are no use without their keyframe.
func (b repairBudget) affords(f *media.Frame) bool {
	if f.Key {
		b += overdraft(f)
	}
	return b >= repairCost
}

func overdraft(key *media.Frame) repairBudget {
	return keyOverdraft * repairBudget(len(key.Payloads)-1)
}

// probeTail sends an idle line's last packet again, if the viewer acknowledges
// packets but not that one. It would not miss it before the next frame, which
// for a still picture may be seconds away.
func (tx *Sender) probeTail(now mono.Time, s *stream) {
	if now < s.probeAt || tx.acks.Count == 0 || !s.video.Idle() {
		return
	}
	s.probeAt = now.Add(tailWait)
	seq, number := s.video.Tail()
	if number != 0 && tx.link.Unconfirmed(number) && tx.repairable(now, s, seq) != nil && tx.shard.batch.Repair(&s.video, seq) {
		tx.shard.repairs.Add(1)
	}
}
