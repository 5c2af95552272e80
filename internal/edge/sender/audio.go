package sender

import (
	"encoding/binary"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/edge/egress"
	"spillway.example/spillway/internal/edge/liveness"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/media/repair"
)

// copiesFromLoss is the share of lost packets from which each audio frame gets one extra copy, and two.
// A copy stays until the loss has fallen to half of that.
var copiesFromLoss = [egress.MaxRedundancy]float64{0.005, 0.01}

// Duplicates hide the loss that they repair from the viewer's reports. With no video to measure the link by, they are kept for blindHold.
const blindHold = 2 * time.Minute

// sound is the audio of one stream that a viewer watches.
type sound struct {
	frames cache.AudioCursor
	track  egress.DownTrack
	served mono.Time      // when a packet last left
	raised mono.Time      // when it last got more copies
	resent *repair.Resent // nil until the viewer first asks for a packet again
	jumps  uint8          // as backup.Stream has them
	rests  bool           // see jumps.go
}

// gather takes the audio that is due. Muted audio is passed over, so that it is live when it is wanted again.
func (s *sound) gather(now mono.Time, batch *egress.Batch, muted bool) {
	if s.rests && !muted {
		return
	}
	for f, stamp := s.frames.Next(); f != nil; f, stamp = s.frames.Next() {
		if !muted {
			s.served = now
			batch.TakeAudio(&s.track, f, stamp)
		}
	}
}

// rate returns what the audio takes of the edge's path, with so many extra copies of each frame.
func (s *sound) rate(tariff Tariff, audio *cache.Track, copies int) overload.Rate {
	if s.track.Duplicates() {
		return tariff.Track(audio, 0).Times(float64(1 + copies))
	}
	return tariff.Payload(float64((1+copies)*audio.Rate()), float64(audio.PacketRate()))
}

// planRedundancy chooses how many extra copies of its audio the viewer is sent. The copies take at most half
// of the room that the layers leave on its link, so they never cost it a layer, and they stop if the link is congested.
func (tx *Sender) planRedundancy(now mono.Time) {
	loss, room, used := tx.link.Loss(now), tx.link.Spare()/2, 0
	pathHasRoom := !tx.shared.Decided().PathShort
	if tx.shard.inDebt() || tx.demand.lowered() > 0 && !pathHasRoom {
		room = 0 // it may be the edge's own path that loses the packets
	}
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.sound == nil || s.muted || s.frames.Publication() == nil || !s.sound.track.TakesRedundancy() {
			continue
		}
		audio, had := s.frames.Publication().Audio(), s.sound.track.Redundancy()
		copies := copiesFor(loss, had)
		if copies < had && s.sound.track.Duplicates() && now.Sub(s.sound.raised) < blindHold && tx.main().soundOnly() {
			copies = had
		}
		rate := func(copies int) overload.Rate { return s.sound.rate(tx.demand.tariff, audio, copies) }
		switch copies = min(copies, (room-used)/max(audio.Rate(), 1)); {
		case copies <= had:
		case pathHasRoom && tx.shared.BookExtra(rate(copies).Plus(rate(had).Times(-1))):
			s.sound.raised = now
		default:
			copies = had
		}
		s.sound.track.SetRedundancy(copies)
		used += copies * audio.Rate()
	}
	tx.link.UseSpare(used)
}

// copiesFor returns how many extra copies a share of lost packets calls for, on a track that has had so many.
func copiesFor(loss float64, had int) (copies int) {
	for copies < len(copiesFromLoss) && (loss >= copiesFromLoss[copies] || copies < had && loss >= copiesFromLoss[copies]/2) {
		copies++
	}
	return copies
}

// sound returns the audio that has the SSRC at the start of b, or nil.
func (tx *Sender) sound(b []byte) *sound {
	ssrc := binary.BigEndian.Uint32(b)
	for i := range tx.streams {
		if s := tx.streams[i].sound; s != nil && s.track.SSRC == ssrc {
			return s
		}
	}
	return nil
}

// repairAudio gathers the audio packets that a NACK names. Like fresh audio, they do not wait for the pacer.
func (tx *Sender) repairAudio(now mono.Time, s *sound, nacks []byte) {
	if s.resent == nil {
		s.resent = new(repair.Resent)
	}
	for seq := range tx.requested(now, nacks) {
		if tx.repairs.budget >= repairCost && !s.resent.Within(now, seq, tx.link.UnderWay()) && tx.shard.batch.RepairAudio(&s.track, seq) {
			s.resent.Note(now, seq)
			tx.spend(1)
			tx.shard.repairs.Add(1)
		}
	}
}

// OwesFeedback reports whether the viewer is late in acknowledging media.
func (tx *Sender) OwesFeedback(now mono.Time) bool {
	return tx.link.Overdue(now) && !tx.owesOnlyAudio(now)
}

// owesOnlyAudio reports whether all the viewer's senders or lines have paused, and it has acknowledged all its video.
// A viewer cannot report the loss of the last audio packet before a pause, and no edge sends that again, so its silence proves nothing.
func (tx *Sender) owesOnlyAudio(now mono.Time) bool {
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.suspended() && (s.sound == nil || s.silenced()) {
			continue
		}
		if p := s.frames.Publication(); p != nil && now.Sub(p.LiveAt()) < liveness.UnansweredDoubt {
			return false
		}
		if _, number := s.video.Tail(); number != 0 && tx.link.Unconfirmed(number) {
			return false
		}
	}
	return true
}
