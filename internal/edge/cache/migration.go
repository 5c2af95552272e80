package cache

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
)

// Place is what a backup edge is told of a stream's cursors.
type Place struct {
	After *uint32               // a timestamp that the viewer has reached; nil if the stream has not been live
	Name  media.PublicationName // of the publication that they follow; zero if that is not known

	// Seen and Heard are their last video and audio frames. They count only if the edge has stopped there.
	Seen, Heard media.Sighting
	// Last is that video frame, if the viewer has all of it and can go on without a keyframe.
	Last *FrameID `codec:",omitempty"`
	// Parked says that the edge has sent no video, and sends none until its backups have a later Place.
	Parked bool
	// Guarded says that it sends no keyframe until they have granted a renewal which it sent after that came.
	Guarded bool
	// Margin is the lease.Margin of the pact by which the backup has won the session. The backup fills it in.
	Margin time.Duration `codec:"-"`
	// Codec is that of the last keyframe that the viewer was sent, or zero.
	Codec media.Codec
	// Lacks is set if the viewer has gone without a middle frame since then. Last is nil in that case, so that release 0.7.1 waits for a keyframe.
	Lacks *Lack `codec:",omitempty"`
	// Newer takes the place of Last for a frame in a codec that release 0.7.1 lacks. An edge of that release would crash as it repaired one.
	Newer *FrameID `codec:",omitempty"`
}

// Lack is the last video frame of a viewer who lacks middle frames of its group.
type Lack struct {
	Last FrameID
	Ago  int64 // how many frames of the track before that one the latest of those is
}

// ForgetLast is for a viewer who may not have all of its last frame.
func (p *Place) ForgetLast() { p.Last, p.Lacks, p.Newer = nil, nil, nil }

// FrameID names a video frame within its publication, at every edge.
type FrameID struct {
	Slot     media.TrackID
	Position uint32
}

// Recent describes the last video frames that an edge has sent, newest first, so that its heir can repair their packets.
type Recent struct {
	// Timestamps are those of the last frame and of the frames just before it on its track, as far as all of those were sent.
	Timestamps []uint32
	// Earlier are the frames that were sent before those. Release 0.7.1 skips them, and so repairs no packet with a frame that was passed over.
	Earlier []SentFrame
}

// SentFrame is a frame's position, and the timestamp with which it was sent.
type SentFrame struct{ Position, Timestamp uint32 }

// Describe takes the last frames that the viewer was sent, and their timestamps. It leaves out those before the latest keyframe.
func (c *Cursor) Describe(frames []*media.Frame, timestamps []uint32) (r Recent) {
	if c.track == nil {
		return r
	}
	f := c.track.reaching(c.position)
	for i, sent := range frames {
		if f != nil && f.Frame == sent {
			r.Timestamps, f = append(r.Timestamps, timestamps[i]), c.track.at(f.number-1)
		} else {
			r.Earlier, f = append(r.Earlier, SentFrame{uint32(sent.Position), timestamps[i]}), nil
		}
		if sent.Key {
			break
		}
	}
	return r
}

// find returns the frames of a track that are described, as far as it has them, and their timestamps.
func (r Recent) find(track *Track, last *Frame) (frames []*media.Frame, timestamps []uint32) {
	for f, earlier := last, r.Earlier; f != nil; f = track.at(f.number - 1) {
		switch {
		case len(frames) < len(r.Timestamps):
			frames, timestamps = append(frames, f.Frame), append(timestamps, r.Timestamps[len(frames)])
		case len(earlier) > 0 && earlier[0].Position == uint32(f.Position):
			frames, timestamps, earlier = append(frames, f.Frame), append(timestamps, earlier[0].Timestamp), earlier[1:]
		case len(earlier) == 0 || !f.Disposable && !f.Middle:
			return frames, timestamps
		}
		if f.Key {
			break
		}
	}
	return frames, timestamps
}

// Followed returns the name of the publication in which the cursor has its place, or zero.
func (c *Cursor) Followed() media.PublicationName {
	if p := c.publication; p != nil && !c.unplaced && p.LiveAt() != 0 {
		return p.name
	}
	return 0
}

// Named reports whether the publication, which may be nil, has a name.
func (p *Publication) Named(name media.PublicationName) bool {
	return p != nil && p.LiveAt() != 0 && p.name == name
}

// Place returns that of the cursor and of its stream's audio, which may be nil.
func (c *Cursor) Place(audio *AudioCursor) Place {
	place, reached := Place{After: c.after, Name: c.Followed(), Parked: c.parked, Guarded: c.guarded, Codec: c.codec}, max(c.stamp, c.position)
	if c.begun {
		place.Seen = media.Sighting{Name: c.name, Timestamp: uint32(c.stamp + c.shift)}
	} else if c.lastSent != nil { // it is handed on before this edge has sent any video
		place.Name, place.Seen, place.Heard = c.migrated.Name, c.migrated.Seen, c.migrated.Heard
		place.Last, place.Lacks, place.Newer = c.migrated.Last, c.migrated.Lacks, c.migrated.Newer
	}
	if c.track != nil && !c.skipping {
		switch last := (FrameID{c.track.slot, uint32(c.position)}); {
		case c.lacked != 0:
			place.Lacks = &Lack{last, max(c.taken-c.lacked, 0)}
		case c.codec.Newer():
			place.Newer = &last
		default:
			place.Last = &last
		}
	}
	if audio != nil && audio.position != beginning {
		place.Heard = media.Sighting{Name: audio.name, Timestamp: (audio.position + c.shift).Timestamp(media.Opus)}
		if !c.begun {
			reached = max(reached, audio.position)
		}
	}
	if reached != beginning {
		place.After = new(uint32(c.recent(reached) + c.shift))
	}
	return place
}

// MigratedCursor returns a cursor that goes on from another edge's, which sends nothing from the given time on.
// Unless that edge has handed the session over, its place is some seconds old, and it may have sent any frame until then.
func MigratedCursor(stoppedAt mono.Time, store *Store, id media.StreamID, place Place, handedOver bool) Cursor {
	if !handedOver {
		place = Place{After: place.After, Name: place.Name, Parked: place.Parked, Guarded: place.Guarded, Margin: place.Margin, Codec: place.Codec}
	}
	place.Guarded = place.Guarded && !handedOver // its stop was not the end of a lease
	c := NewCursor(stoppedAt, store, id, place.After)
	unknown := media.Sighting{Name: media.UnknownPublication}
	c.Recall(cmp.Or(place.Seen, unknown), cmp.Or(place.Heard, unknown))
	if c.migrated, c.lastSent, c.codec = &place, cmp.Or(place.Last, place.Newer), place.Codec; place.Lacks != nil {
		c.lastSent = &place.Lacks.Last
	}
	return c
}

// Continue looks for the last video frame that a handed-over cursor's last edge has sent, and takes up the layer behind it.
// It reports false while that frame may still come, and the cursor then takes nothing. Otherwise it returns the recent frames,
// newest first and with their timestamps. If it has not Begun by then, it begins at a keyframe.
func (c *Cursor) Continue(now mono.Time, recent Recent) (sent []*media.Frame, timestamps []uint32, done bool) {
	id := c.lastSent
	if id == nil || !c.placed() || c.publication == nil {
		return nil, nil, id == nil
	}
	layers := c.decodable()
	i := slices.IndexFunc(layers, func(layer *Track) bool { return layer.slot == id.Slot })
	if i < 0 || !c.continues() {
		c.lastSent = nil
		return nil, nil, true
	}
	track, position := layers[i], c.position.Nearest(id.Position)
	last := track.reaching(position)
	if last == nil && track.Running(now) {
		return nil, nil, false
	}
	if c.lastSent = nil; last == nil || last.Position != position {
		return nil, nil, true
	}
	c.track, c.target, c.next, c.name, c.doubt = track, track, last.number+1, c.seen.Name, doubtOf(last)
	c.position, c.stamp = position, (position+c.shift).Nearest(c.seen.Timestamp)-c.shift
	c.begun, c.inside, c.restamp, c.joined = true, true, false, position
	if c.taken, c.codec = last.number, last.Codec; c.migrated.Lacks != nil {
		c.lacked = max(last.number-c.migrated.Lacks.Ago, 1)
	}
	sent, timestamps = recent.find(track, last)
	return sent, timestamps, true
}

// continues reports whether the cursor has migrated into the very publication that the last edge was sending.
// In any other, it is placed like that of a viewer who has asked again.
func (c *Cursor) continues() bool {
	place, name := c.migrated, c.publication.name
	return place != nil && name != 0 && place.Name == name && cmp.Or(place.Seen.Name, name) == name
}

// backupsApart returns by how much backups may differ on when an edge stopped: a renewal's interval and some jitter, and where
// calls may be late, a late renewal. A keyframe that one asked for sooner would come too early for another, whose viewers would wait 2 s for the next.
// An origin that saves its requests waits for the last long term by itself.
func (p *Place) backupsApart(layer *Track) time.Duration {
	if p.Margin > 0 && layer.newest.Load().Publication.SavesRequests {
		return 0
	}
	return lease.RenewInterval + 30*time.Millisecond + p.Margin/3
}

// needsNoKeyframe reports whether a migrated cursor has yet to learn which keyframes it may use, or has one to begin at.
func (c *Cursor) needsNoKeyframe(now mono.Time, layer *Track) bool {
	return c.migrated != nil && !c.begun && (c.lastSent != nil || now < c.came.Add(c.migrated.backupsApart(layer)) || c.placed() && layer.keyAfter(c.position) != nil)
}

// MissedKeyframe reports whether a migrated cursor must pass over a keyframe that came as the last edge
// failed, while the sender takes no requests and its next is far off. Only the viewer knows whether it has had that one.
func (c *Cursor) MissedKeyframe() bool {
	if c.begun || c.paused || c.migrated == nil || c.migrated.Parked || c.migrated.Seen.Name != 0 || len(c.Layers()) == 0 {
		return false
	}
	layer := cmp.Or(c.target, c.Layers()[0])
	key, wait := layer.key.Load(), layer.untilKeyframe()
	if key == nil || !layer.newest.Load().Deaf || wait > 0 && wait <= answerWithin || c.came.Sub(key.arrived) >= lease.Term+c.migrated.Margin {
		return false
	}
	return key.originAt() < c.came && !c.unsent(key) || !c.unplaced && !key.Position.After(c.position)
}

// lastBefore returns a position that covers every frame which the origin may have had before a given time.
func lastBefore(at mono.Time, tracks ...*Track) media.Position {
	last := beginning
	for _, t := range tracks {
		covered := beginning
		for f := t.newest.Load(); f != nil; f = t.at(f.number - 1) {
			if covered = f.Position; f.originAt().Add(-f.Doubt) < at {
				break
			}
			covered -= media.SameInstant + 1
		}
		last = max(last, covered)
	}
	return last
}
