package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// This file keeps the streams from sending what a backup would not know of, and could repeat.

// Change says how a snapshot that the backups have differs from the sender's state.
type Change uint8

// The changes, the least first.
const (
	Unchanged Change = iota
	Changed          // they should have a new snapshot soon
	Outdated         // nothing may be sent until they have one
)

// parkAfter is longer than a migrated viewer waits for a keyframe if the sender can be asked at once.
const parkAfter = 500 * time.Millisecond

// Follower is told of changes of the publications that a viewer follows.
type Follower interface {
	Follow(now mono.Time)
	// Leave is for a publication that is over for all viewers, and Outdated for one that only this viewer has dropped.
	Leave(now mono.Time, name media.PublicationName)
	Outdated()
}

// TellPublications tells the backups of such changes. One that went on in an earlier publication
// would order frames by their time alone, and could repeat what a sender with less lag has shown.
func (tx *Sender) TellPublications(now mono.Time, backups Follower) {
	for i := range tx.streams {
		s := &tx.streams[i]
		followed := s.frames.Followed()
		switch {
		case followed == s.backedUp:
			continue
		case s.backedUp == 0:
			backups.Follow(now)
		case tx.shared.Source.Publication(s.id).Named(s.backedUp):
			backups.Outdated()
		default:
			backups.Leave(now, s.backedUp)
		}
		s.backedUp = followed
	}
}

// ParkStreams parks the streams of a viewer from another edge that have long been waiting for their first keyframe.
// Each then sends that keyframe only once the backups know of it, which takes a round trip. It reports whether some stream has yet to begin.
func (tx *Sender) ParkStreams(now mono.Time) (change Change, waiting bool) {
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.listening || s.frames.Begun() {
			continue
		}
		if waiting = true; s.frames.Unpark(now) {
			change = Outdated
		} else if now.Sub(tx.arrival.At) > parkAfter && s.frames.Park(now) {
			change = max(change, Changed)
		}
	}
	return change, waiting
}

// GuardKeyframes has a stream with rare keyframes send each only after a renewal of the lease, if that is quick.
func (tx *Sender) GuardKeyframes(renewsQuickly func() bool) (change Change) {
	for i := range tx.streams {
		if frames := &tx.streams[i].frames; frames.NeedsGuard() && renewsQuickly() {
			frames.Guard()
			change = Changed
		}
	}
	return change
}

// SetLease tells the streams when the session's lease ends, by what margin, and whether the edge seems cut off. It reports whether a keyframe waits for the next lease.
func (tx *Sender) SetLease(end mono.Time, margin time.Duration, cutOff bool) (awaitsRenewal bool) {
	for i := range tx.streams {
		frames := &tx.streams[i].frames
		frames.SetCutOff(cutOff)
		frames.SetLeaseEnd(end)
		frames.SetMargin(margin)
		awaitsRenewal = awaitsRenewal || frames.AwaitsRenewal()
	}
	return awaitsRenewal
}
