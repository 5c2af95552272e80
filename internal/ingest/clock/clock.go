// Package clock puts a feed's tracks on one clock that runs on evenly, whatever the encoder's timestamps do. It does no I/O.
//
// Timestamps are believed for as long as they agree with the packets' arrival. Where they stop doing so, arrival decides:
//
//   - A packet whose timestamp does not follow from the one before is placed where it was expected. If the next confirms the jump,
//     the track gets a new offset. Tracks that make the same jump get the same offset, and so stay exactly in step (jumps.go).
//   - A track that stays late has had its clock stopped, and is moved on. A backlog that is draining is dropped instead (lag.go).
package clock

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

// Clock belongs to one feed. All its times count from the arrival of the feed's first packet.
type Clock struct {
	// Dropped hears of each packet that came too late.
	Dropped func()
	// Corrected hears by how much a track's timestamps are moved from now on.
	Corrected func(track feed.Track, by time.Duration)

	tracks []*track
	ready  []feed.Packet
}

// track is the state of one track. A packet's place is its DTS plus the offset, and its time is that plus what has been skipped.
type track struct {
	feed.Track
	started bool
	arrived time.Duration // the latest packet
	jumps
	lag

	sent    time.Duration // the DTS of the latest picture that was passed on
	showsIn time.Duration // its PTS less its DTS
	dropped bool          // a packet has been, since the latest was passed on
}

// SetTracks lists the feed's tracks. Those that it had before run on undisturbed.
func (c *Clock) SetTracks(list []feed.Track) {
	old := c.tracks
	c.tracks = nil
	for _, listed := range list {
		if i := slices.IndexFunc(old, func(t *track) bool { return t.Track == listed }); i >= 0 {
			c.tracks = append(c.tracks, old[i])
		} else {
			c.tracks = append(c.tracks, &track{Track: listed, sent: -2 * maxLead})
		}
	}
}

// Add takes a packet as it arrives. It returns the packets that may go on now, with their new timestamps, in a slice that lasts until the next call.
func (c *Clock) Add(now time.Duration, packet feed.Packet) ([]feed.Packet, error) {
	i := slices.IndexFunc(c.tracks, func(t *track) bool { return t.ID == packet.Track })
	if c.ready = c.ready[:0]; i < 0 {
		return nil, nil
	}
	t := c.tracks[i]
	if !t.started {
		c.begin(t, now, packet.DTS)
	}
	before := t.place
	c.locate(t, now, packet.DTS)
	if showsIn := packet.PTS - packet.DTS; showsIn >= -jitter && showsIn <= max(muxSpread, maxReordering*t.step) { // or else the PTS is a stray
		t.showsIn = showsIn
	}
	packet.DTS, packet.PTS = t.place, t.place+t.showsIn
	err := c.weigh(t, now, t.place-before, packet)
	t.arrived = now
	return c.ready, err
}

// others yields the tracks besides one that have begun, the latest heard first.
func (c *Clock) others(t *track) iter.Seq[*track] {
	return func(yield func(*track) bool) {
		var room [feed.MaxTracks]*track
		others := slices.DeleteFunc(append(room[:0], c.tracks...), func(other *track) bool { return other == t || !other.started })
		slices.SortFunc(others, func(a, b *track) int { return cmp.Compare(b.arrived, a.arrived) })
		slices.Values(others)(yield)
	}
}

// pass sends a packet on. A correction may have put it before the latest: audio that overlaps is left to its sink, and pictures run fast.
func (c *Clock) pass(t *track, packet feed.Packet) {
	const fastForward = 4
	shift := t.skipped
	if t.Video && packet.DTS+shift <= t.sent {
		shift = t.sent + max(min(t.step, jitter)/fastForward, time.Millisecond) - packet.DTS
	}
	packet.DTS, packet.PTS, packet.AfterLoss = packet.DTS+shift, packet.PTS+shift, packet.AfterLoss || t.dropped
	t.sent, t.dropped, c.ready = packet.DTS, false, append(c.ready, packet)
}
