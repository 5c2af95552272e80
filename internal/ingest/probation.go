package ingest

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

// Rare keyframes show only after longInterval, and converting AV1 for that changes the stream's codec, which ends viewers and HLS players.
// So a feed with only AV1 is held back until it has shown its keyframes, and then goes on air from its start in the codec that it will keep.

const (
	// longestProbation ends it for a feed that pauses, or has slides.
	longestProbation = longInterval + time.Second
	// headStart is how long the first group is on air before the rest. A node that fetches a stream begins at its latest keyframe.
	headStart = 300 * time.Millisecond
	// mostHeldBytes is longInterval at about 80 Mbit/s.
	mostHeldBytes = 32 << 20
)

// probation holds a feed's first packets. It does no I/O.
type probation struct {
	held       []feed.Packet
	bytes      int
	tracks     map[int]*keyframeWatch // of video; nil once the first group has been taken
	firstGroup int                    // how many packets came before any track's second keyframe; zero until one has
}

type keyframeWatch struct {
	survey
	keyframes int
}

// needsProbation reports whether a feed's codec on air depends on its keyframes.
func needsProbation(tracks []feed.Track, tools tools) bool {
	has := func(av1 bool) bool {
		return slices.ContainsFunc(tracks, func(t feed.Track) bool { return t.Video && (t.Codec == feed.AV1) == av1 })
	}
	return has(true) && !has(false) && tools.ladder == nil && tools.noH264 == nil && tools.cores.limit > 0
}

func newProbation(tracks []feed.Track) *probation {
	p := &probation{tracks: map[int]*keyframeWatch{}}
	for _, track := range tracks {
		if track.Video {
			p.tracks[track.ID] = new(keyframeWatch)
		}
	}
	return p
}

// hold takes the next packet, and reports whether it has now seen enough.
func (p *probation) hold(packet feed.Packet) (over bool) {
	p.held, p.bytes = append(p.held, packet), p.bytes+len(packet.Data)
	if w := p.tracks[packet.Track]; w != nil {
		if w.add(feed.AV1, packet); feed.IsEntryPoint(feed.AV1, packet.Data) {
			if w.keyframes++; w.keyframes == 2 && p.firstGroup == 0 {
				p.firstGroup = len(p.held) - 1
			}
			w.noteKeyframe()
		}
	}
	regular := p.tracks != nil
	for _, w := range p.tracks {
		regular = regular && w.keyframes > 1
	}
	return regular || len(p.rare()) > 0 || p.bytes > mostHeldBytes
}

// rare returns the tracks that are to be converted from the start: once one's keyframe is overdue, all that have had no second.
func (p *probation) rare() (tracks []int) {
	overdue := false
	for id, w := range p.tracks {
		if overdue = overdue || w.keyframeOverdue(); w.keyframes < 2 || w.keyframeOverdue() {
			tracks = append(tracks, id)
		}
	}
	if !overdue {
		return nil
	}
	return tracks
}

// takeFirstGroup returns the packets before the second keyframe, once, if the feed is to pass as it is. It goes on holding the rest.
func (p *probation) takeFirstGroup() (packets []feed.Packet) {
	if len(p.rare()) == 0 && p.firstGroup > 0 {
		packets, p.held, p.firstGroup, p.tracks = p.held[:p.firstGroup], p.held[p.firstGroup:], 0, nil
	}
	return packets
}
